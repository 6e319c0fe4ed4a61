package load

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"holdout/internal/clock"
)

const (
	resizeEvery = 100 * time.Millisecond
	// maxDialing bounds the connections that one pool opens at once, as it grows.
	maxDialing = 32
	// minPool is what a pool keeps however little it has to send, unless it is told a number.
	minPool = 8
	// serverConnections is how many one application server has.
	serverConnections = 100
	// spareFiles are left to the rest of the process.
	spareFiles      = 1000
	poolBufferBytes = 512
)

// pooledRuns counts the runs of this process that have pools, and so share its open files.
var pooledRuns atomic.Int64

var openFileLimit = sync.OnceValue(func() float64 {
	limit := syscall.Rlimit{Cur: 1024}
	syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // on failure, the usual limit stands
	return float64(limit.Cur)
})

// poolConnections is how many connections a run's pools have in all.
func (r *run) poolConnections() float64 {
	wanted := float64(r.Connections)
	if wanted == 0 {
		wanted = (r.WriteRate + r.ReadRate) / connectionRate
	}
	limit := openFileLimit()
	return min(wanted, max(limit-spareFiles, limit/2)/float64(max(pooledRuns.Load(), 1)))
}

// pool stands for the connection pools of some application servers. Requests wait
// in order for a free connection, and the one that has been free longest takes the next.
type pool struct {
	source *source
	home   int     // its gateway, while it keeps to one
	weight float64 // its part of the run's connections, while the load is even

	work    chan *Request // unbuffered; nil asks a connection to close
	dialing chan struct{}
	size    int // connections, open or being opened
	server  int // whose connection was the last to be added
	running sync.WaitGroup
}

var requests = sync.Pool{New: func() any { return new(Request) }}

func newPool(s *source, home int, weight float64) *pool {
	return &pool{source: s, home: home, weight: weight, work: make(chan *Request), dialing: make(chan struct{}, maxDialing)}
}

func (p *pool) run(ctx context.Context) {
	var resizing sync.WaitGroup
	resizing.Go(func() {
		for p.resize(ctx); clock.Sleep(ctx, resizeEvery); {
			p.resize(ctx)
		}
	})
	p.handOut(ctx)
	resizing.Wait()
	close(p.work)
	p.running.Wait()
}

func (p *pool) handOut(ctx context.Context) {
	for batch := make([]Request, 0, 1); ; {
		// One at a time, so that what no connection can take yet is not made yet.
		if batch = p.source.take(ctx, batch[:0], 1); len(batch) == 0 {
			return
		}
		r := requests.Get().(*Request)
		*r = batch[0]
		select { // the usual case, without the cost of watching ctx
		case p.work <- r:
			continue
		default:
		}
		select {
		case p.work <- r:
		case <-ctx.Done():
			return
		}
	}
}

// resize follows the load as it moves between entry points.
func (p *pool) resize(ctx context.Context) {
	run, least := p.source.run, minPool
	if run.Connections > 0 {
		least = 1
	}
	wanted := max(int(math.Round(p.weight*run.poolConnections()*run.entryFactor(p.source.entry, run.now()))), least)
	for ; p.size < wanted; p.size++ {
		moves := p.home
		if run.Retry != SameGateway {
			moves += p.size
		}
		if p.size%serverConnections == 0 {
			p.server = int(run.servers.Add(1))
		}
		server := p.server
		p.running.Go(func() { p.keepConnection(ctx, server, moves) })
	}
	for ; p.size > wanted; p.size-- {
		select {
		case p.work <- nil:
		default:
			return
		}
	}
}

// keepConnection is one connection after another, until the pool can do without it.
func (p *pool) keepConnection(ctx context.Context, server, moves int) {
	run := p.source.run
	for replacing := false; ctx.Err() == nil; {
		gateway := p.source.gateway(moves)
		gateway.server = server
		conn, err := p.open(ctx, gateway, replacing)
		if replacing = err == nil; replacing && !p.serve(conn) {
			return
		}
		if err != nil || run.Retry != SameGateway || run.overtime(run.now()) {
			moves++
		}
	}
}

// open replaces a broken connection at once, as each of many servers would. Otherwise it takes
// turns with the pool's others, so that thousands do not dial a dead gateway again and again.
func (p *pool) open(ctx context.Context, gateway Gateway, replacing bool) (*conn, error) {
	if replacing {
		return dial(ctx, gateway, poolBufferBytes)
	}
	p.dialing <- struct{}{}
	defer func() { <-p.dialing }()
	conn, err := dial(ctx, gateway, poolBufferBytes)
	if err != nil {
		clock.Sleep(ctx, redialAfter)
	}
	return conn, err
}

// serve sends one request after another, and reports whether the connection is to be replaced.
func (p *pool) serve(conn *conn) (replace bool) {
	defer conn.abort()
	run := p.source.run
	conn.patience = 0
	var out []byte
	for {
		r := <-p.work
		if r == nil {
			return false
		}
		now := p.source.prepare(r)
		conn.socket.SetReadDeadline(run.began.Add(now + run.Timeout)) // fails only if the write does too
		out = r.encode(out[:0], run.Prefix)
		_, err := conn.output.Write(out)
		if err == nil {
			err = r.decode(conn)
		} else {
			r.Outcome, r.Text = Lost, err.Error()
		}
		r.Done = run.now()
		moveOn := err != nil || r.Outcome >= Unavailable && run.overtime(r.Done)
		r.source.attempted(r)
		if requests.Put(r); moveOn {
			return true
		}
	}
}
