package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
)

const (
	// pipelineDepth is the most requests that a pipelining connection has under way.
	pipelineDepth = 1 << 14
	// maxBatch bounds the requests of one system call.
	maxBatch = 512
	// maxBatchesUnderWay lets batches leave for seconds on end without an answer.
	maxBatchesUnderWay = 1 << 13
	redialAfter        = 100 * time.Millisecond
)

// batches are reused, so that a steady load makes almost no garbage.
var batches = sync.Pool{New: func() any { return new([]Request) }}

// pipeliner is one connection after another, each with many requests under way.
type pipeliner struct {
	source *source
	moves  int // from gateway to gateway
}

func (c *pipeliner) run(ctx context.Context) {
	r := c.source.run
	for ; ctx.Err() == nil; clock.Sleep(ctx, redialAfter) {
		conn, err := dial(ctx, c.source.gateway(c.moves), 64<<10)
		if err == nil {
			c.converse(ctx, conn)
		}
		if err != nil || r.Retry != SameGateway || r.overtime(r.now()) {
			c.moves++
		}
	}
}

// conversation is the state that a connection's sender and receiver share.
type conversation struct {
	*pipeliner
	conn     *conn
	sent     chan *[]Request // in the order of their replies
	underWay atomic.Int64
	room     chan struct{} // signalled when underWay falls

	// The rest is the receiver's alone.
	owed      []*[]Request // the batches taken from sent whose replies have not all come
	answered  int          // requests of the first of those
	abandoned int          // how many of those batches, from the first, have timed out
}

// converse returns when ctx has ended or the connection has failed.
// Each request that it took has been handed back with an outcome by then.
func (c *pipeliner) converse(ctx context.Context, conn *conn) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer conn.close()
	v := &conversation{pipeliner: c, conn: conn, sent: make(chan *[]Request, maxBatchesUnderWay), room: make(chan struct{}, 1)}
	var receiver sync.WaitGroup
	receiver.Go(func() { v.receive(cancel) })
	v.send(ctx)
	close(v.sent)
	receiver.Wait()
}

func (v *conversation) send(ctx context.Context) {
	var out []byte
	for ctx.Err() == nil {
		room := pipelineDepth - int(v.underWay.Load())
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
		full, taken := len(*batch) == limit, v.source.run.now()
		out = out[:0]
		v.source.run.ledger.prefetch(*batch)
		for n := range *batch {
			v.source.prepare(&(*batch)[n], taken)
			out = (*batch)[n].encode(out, v.source.run.Prefix)
		}
		v.underWay.Add(int64(len(*batch)))
		v.sent <- batch
		if _, err := v.conn.output.Write(out); err != nil {
			return
		}
		if !full {
			time.Sleep(taken + batchEvery - v.source.run.now())
		}
	}
}

func (v *conversation) receive(stopSending func()) {
	run, broken := v.source.run, false
	if run.Multiplex {
		v.conn.whileWaiting = v.abandonOverdue
	}
	for v.awaitBatch() {
		batch := v.owed[0]
		for v.answered = 0; v.answered < len(*batch); v.answered++ {
			r := &(*batch)[v.answered]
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
			if v.answered == 0 { // the other replies have usually come with the first
				run.ledger.prefetch(*batch)
			}
			if v.abandoned == 0 {
				r.source.attempted(r)
			}
		}
		v.owed, v.abandoned = v.owed[1:], max(v.abandoned-1, 0)
		v.underWay.Add(-int64(len(*batch)))
		batches.Put(batch)
		select {
		case v.room <- struct{}{}:
		default:
		}
	}
}

// awaitBatch waits until some reply is owed. It reports false once none ever will be.
func (v *conversation) awaitBatch() bool {
	if len(v.owed) == 0 {
		if batch, open := <-v.sent; open {
			v.owed = append(v.owed, batch)
		}
	}
	return len(v.owed) > 0
}

// abandonOverdue hands back each request that has timed out, to be sent again. It keeps its
// place in the pipeline, because the gateway will still answer it, and that reply is thrown away.
func (v *conversation) abandonOverdue() {
	for len(v.sent) > 0 {
		v.owed = append(v.owed, <-v.sent)
	}
	run := v.source.run
	for now := run.now(); v.abandoned < len(v.owed); v.abandoned++ {
		unanswered := *v.owed[v.abandoned]
		if v.abandoned == 0 {
			unanswered = unanswered[v.answered:]
		}
		if now-unanswered[len(unanswered)-1].Sent < run.Timeout {
			return
		}
		for _, r := range unanswered {
			r.Outcome, r.Text, r.Done = TimedOut, "", now
			r.source.attempted(&r)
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
