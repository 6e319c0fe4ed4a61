package load

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"holdout/internal/clock"
	"holdout/internal/sched"
)

const (
	resizeEvery = 100 * time.Millisecond
	// maxDialing bounds the connections that one pool opens at once, as it grows.
	maxDialing = 32
	// minPool is what a pool keeps however little it has to send, unless it is told a number.
	minPool = 8
	// serverConnections is how many one application server has.
	serverConnections = 100
	// spareFiles are left to the rest of the process. In a drill that has the link simulator, which keeps 1,400 open, and more while connections are made again.
	spareFiles = 2500
	// maxEvents bounds the replies, or the requests, of one round of a pool.
	maxEvents = 256
	// manyUnderWay requests bring a reply about every round.
	manyUnderWay = 64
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
//
// One goroutine does all but the dialing, and polls its connections itself, which leaves more of the cores to the cluster.
type pool struct {
	source *source
	home   int     // its gateway, while it keeps to one
	weight float64 // its part of the run's connections, while the load is even

	inputs   *inputs
	alarm    sched.Alarm
	slots    map[int]*slot // that are connected, by descriptor
	free     []use         // the longest first
	underWay []use         // the oldest first
	size     int           // of slots, with those being dialled
	server   int           // whose slot was the last to be added

	dialers sync.WaitGroup
	turns   chan struct{} // see open
	opened  chan *slot

	in, out []byte
	reply   bytes.Reader
	parser  conn
}

// slot is one connection after another.
type slot struct {
	server, moves int
	link          *link
	busy          bool
	uses          uint64 // changes whenever it is taken, freed or closed
	request       Request
	partial       []byte // of the reply
}

// use is a slot's place in a queue. It lapses when the slot's state changes.
type use struct {
	*slot
	number uint64
}

func (s *slot) nextUse() use {
	s.uses++
	return use{s, s.uses}
}

// first drops the uses that have lapsed, and gives the slot of the first that has not.
func first(queue *[]use) *slot {
	for ; len(*queue) > 0; *queue = (*queue)[1:] {
		if u := (*queue)[0]; u.number == u.uses {
			return u.slot
		}
	}
	return nil
}

func newPool(s *source, home int, weight float64) *pool {
	p := &pool{
		source: s, home: home, weight: weight, slots: map[int]*slot{}, in: make([]byte, 4<<10),
		turns: make(chan struct{}, maxDialing), opened: make(chan *slot, maxEvents),
	}
	p.parser.replies = bufio.NewReader(&p.reply)
	return p
}

func (p *pool) run(ctx context.Context) {
	p.inputs = newInputs()
	defer p.close()
	run, ready := p.source.run, make([]int, 0, maxEvents)
	var resizeAt, pause time.Duration
	for ctx.Err() == nil {
		ready = p.await(ready[:0], pause)
		for _, fd := range ready {
			p.receive(ctx, p.slots[fd])
		}
		now := run.now()
		// Replies that are already here count, however late the pool gets to them.
		for s := first(&p.underWay); s != nil && len(ready) < maxEvents && now-s.request.Sent >= run.Timeout; s = first(&p.underWay) {
			p.fail(ctx, s, os.ErrDeadlineExceeded)
		}
		if now >= resizeAt {
			resizeAt = now + resizeEvery
			p.resize(ctx)
		}
		for len(p.opened) > 0 {
			p.adopt(ctx, <-p.opened)
		}
		if pause = p.send(ctx); len(ready) >= maxEvents {
			pause = 0
		}
	}
}

// await appends the descriptors that have input. A busy pool sleeps without listening and then looks, since
// a reply that had to wake it would cost the gateway, which shares its machine, more than the reply itself.
func (p *pool) await(ready []int, pause time.Duration) []int {
	if p.source.run.virtualTime {
		time.Sleep(pause)
		pause = 0
	} else if len(p.underWay) >= manyUnderWay {
		p.alarm.Sleep(min(pause, batchEvery))
		pause = 0
	}
	return p.inputs.await(ready, int((pause+time.Millisecond-1)/time.Millisecond))
}

func (p *pool) close() {
	p.alarm.Close()
	p.dialers.Wait()
	for len(p.opened) > 0 {
		(<-p.opened).link.abort()
	}
	for _, s := range p.slots {
		s.link.abort()
	}
	p.inputs.close()
}

// send gives what is due to the free connections, and says how long there will be no more to do.
// It takes one at a time, so that what no connection can take yet is not made yet.
func (p *pool) send(ctx context.Context) time.Duration {
	for range maxEvents {
		s := first(&p.free)
		if s == nil {
			return time.Millisecond
		}
		if found, pause := p.source.collect(&s.request, p.source.run.now()); !found {
			return pause
		}
		p.source.prepare(&s.request, p.source.run.now())
		s.busy, p.underWay = true, append(p.underWay, s.nextUse())
		p.out = s.request.encode(p.out[:0], p.source.run.Prefix)
		if _, err := s.link.stream.Write(p.out); err != nil {
			p.fail(ctx, s, err)
		}
	}
	return 0
}

// receive reads what has come, which is nearly always one whole reply.
func (p *pool) receive(ctx context.Context, s *slot) {
	for {
		n, err := s.link.stream.Read(p.in)
		if n == 0 && errors.Is(err, syscall.EAGAIN) {
			return
		}
		if n == 0 || !s.busy {
			p.fail(ctx, s, cmp.Or(err, io.ErrNoProgress))
			return
		}
		text := p.in[:n]
		if len(s.partial) > 0 {
			text = append(s.partial, text...)
		}
		p.reply.Reset(text)
		p.parser.replies.Reset(&p.reply)
		switch err = s.request.decode(&p.parser); {
		case err == io.EOF:
			s.partial = bytes.Clone(text)
			continue
		case err == nil && p.parser.replies.Buffered()+p.reply.Len() > 0:
			p.fail(ctx, s, malformed(text))
		default:
			p.finish(ctx, s, err == nil)
		}
		return
	}
}

// fail ends a connection, and the attempt on it if there is one.
func (p *pool) fail(ctx context.Context, s *slot, err error) {
	s.request.Outcome, s.request.Text = outcomeOf(err), err.Error()
	p.finish(ctx, s, false)
}

func (p *pool) finish(ctx context.Context, s *slot, usable bool) {
	run, r := p.source.run, &s.request
	now, used := run.now(), s.busy
	if used {
		r.Done, usable = now, usable && !(r.Outcome >= Unavailable && run.overtime(now))
		r.source.attempted(r)
	}
	if s.busy, s.partial = false, nil; usable {
		p.free = append(p.free, s.nextUse())
		return
	}
	p.disconnect(s)
	if run.Retry != SameGateway || run.overtime(now) {
		s.moves++
	}
	p.dialers.Go(func() {
		if used || clock.Sleep(ctx, redialAfter) { // in case the gateway closes every connection at once
			p.open(ctx, s, used)
		}
	})
}

func (p *pool) disconnect(s *slot) {
	s.nextUse()
	delete(p.slots, s.link.fd)
	p.inputs.remove(s.link.fd)
	s.link.abort()
}

func (p *pool) adopt(ctx context.Context, s *slot) {
	p.slots[s.link.fd] = s
	p.finish(ctx, s, p.inputs.add(s.link.fd) == nil)
}

// resize follows the load as it moves between entry points.
func (p *pool) resize(ctx context.Context) {
	run, least := p.source.run, minPool
	if run.Connections > 0 {
		least = 1
	}
	wanted := max(int(math.Round(p.weight*run.poolConnections()*run.entryFactor(p.source.entry, run.now()))), least)
	for ; p.size < wanted; p.size++ {
		if p.size%serverConnections == 0 {
			p.server = int(run.servers.Add(1))
		}
		s := &slot{server: p.server, moves: p.home}
		if run.Retry != SameGateway {
			s.moves += p.size
		}
		p.dialers.Go(func() { p.open(ctx, s, false) })
	}
	for s := first(&p.free); s != nil && p.size > wanted; s = first(&p.free) {
		p.disconnect(s)
		p.size--
	}
}

// open dials until it succeeds. It replaces a broken connection at once, as each of many servers would.
// Otherwise it takes turns with the pool's others, so that thousands do not dial a dead gateway again and again.
func (p *pool) open(ctx context.Context, s *slot, replacing bool) {
	if !replacing || !p.try(ctx, s) {
		p.turns <- struct{}{}
		for !p.try(ctx, s) && clock.Sleep(ctx, redialAfter) {
		}
		<-p.turns
	}
}

func (p *pool) try(ctx context.Context, s *slot) bool {
	gateway := p.source.gateway(s.moves)
	gateway.server = s.server
	var err error
	if s.link, err = dialLink(ctx, gateway); err != nil {
		s.moves++
		return false
	}
	select {
	case p.opened <- s:
	case <-ctx.Done():
		s.link.abort()
	}
	return true
}
