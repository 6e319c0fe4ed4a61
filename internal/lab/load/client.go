package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pipelineDepth is the most requests that a pipelining connection has under way.
	pipelineDepth = 1 << 14
	// batchEvery spaces a busy connection's system calls, unless it is behind. It
	// adds to the waits, but a call for every request or two would take the cores
	// from the cluster.
	batchEvery = 500 * time.Microsecond
	// maxBatchesUnderWay lets batches leave for seconds on end without an answer.
	maxBatchesUnderWay = 1 << 13
	redialAfter        = 100 * time.Millisecond
)

// batches are reused, so that a steady load makes almost no garbage.
var batches = sync.Pool{New: func() any { return new([]Request) }}

// client is one connection after another, fed by a source.
//
// During the run it keeps to its own entry point, so that each one's figures are
// its own. In overtime it tries the others, since any can tell an id's outcome.
type client struct {
	source *source
	depth  int
	hops   int // how far it has moved on from its own gateway
}

func (c *client) run(ctx context.Context) {
	r := c.source.run
	for ctx.Err() == nil {
		gateway := r.Gateways[(c.source.gateway+c.hops)%len(r.Gateways)]
		if conn, err := dial(ctx, gateway, min(4<<10*c.depth, 64<<10)); err == nil {
			c.converse(ctx, conn)
		}
		if c.source.done() {
			return
		}
		if r.overtime(r.now()) {
			c.hops++
		}
		time.Sleep(redialAfter)
	}
}

// conversation is the state that a connection's sender and receiver share.
type conversation struct {
	*client
	conn     *conn
	sent     chan *[]Request // in the order of their replies
	underWay atomic.Int64
	room     chan struct{} // signalled when underWay falls
}

// converse returns when the source has finished or the connection has failed.
// Each request that it took has been handed back with an outcome by then.
func (c *client) converse(ctx context.Context, conn *conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.close()
	v := &conversation{client: c, conn: conn, sent: make(chan *[]Request, min(c.depth, maxBatchesUnderWay)), room: make(chan struct{}, 1)}
	var receiver sync.WaitGroup
	receiver.Go(func() { v.receive(cancel) })
	v.send(ctx)
	close(v.sent)
	receiver.Wait()
}

func (v *conversation) send(ctx context.Context) {
	var out []byte
	for ctx.Err() == nil {
		room := v.depth - int(v.underWay.Load())
		if room == 0 {
			select {
			case <-v.room:
			case <-ctx.Done():
			}
			continue
		}
		batch, limit := batches.Get().(*[]Request), min(room, maxBatch)
		if *batch = v.source.take(ctx, (*batch)[:0], limit); len(*batch) == 0 {
			return
		}
		full, taken := len(*batch) == limit, (*batch)[0].Sent
		out = out[:0]
		for n := range *batch {
			out = (*batch)[n].encode(out, v.source.run.Prefix)
		}
		v.underWay.Add(int64(len(*batch)))
		v.sent <- batch
		if _, err := v.conn.socket.Write(out); err != nil {
			return
		}
		if !full {
			time.Sleep(taken + batchEvery - v.source.run.now())
		}
	}
}

func (v *conversation) receive(stopSending func()) {
	run, broken := v.source.run, false
	for batch := range v.sent {
		for n := range *batch {
			r := &(*batch)[n]
			if broken {
				r.Outcome, r.Text, r.Done = Lost, "", run.now()
			} else if broken = !v.receiveOne(r); broken {
				stopSending()
				v.conn.close()
			} else if r.Outcome >= Unavailable && run.overtime(r.Done) {
				// Move on to another gateway, but take the replies that are owed:
				// or a request that keeps failing would starve those behind it.
				stopSending()
			}
			v.source.attempted(r)
		}
		v.underWay.Add(-int64(len(*batch)))
		batches.Put(batch)
		select {
		case v.room <- struct{}{}:
		default:
		}
	}
}

// receiveOne reports whether the connection is still of use.
func (v *conversation) receiveOne(r *Request) bool {
	run := v.source.run
	err := r.decode(v.conn)
	r.Done = max(v.conn.arrival.Sub(run.began), r.Sent)
	return err == nil
}
