package gateway

import (
	"fmt"

	"holdout/internal/logpos"

	"holdout/internal/engine"
	"holdout/internal/gateway/session"
	"holdout/internal/gateway/upstream"
)

// This file is the pipeline's side of upstream.Connection. The shard's mutex is held in all of it.

// handOver gives the next request to a path, once it has passed a gate. The path then owes the windows their bytes.
func (p *pipeline) handOver(r *request, passed *gate, to path) {
	p.countUnpipelined(r)
	p.fly(r.Price, 1)
	passed.window.Add(r.Price.Bytes)
	if r.stored > 0 {
		p.shard.gates.stores.window.Add(r.Price.Bytes - int(r.stored))
		r.stored = int32(r.Price.Bytes)
	}
	to.Add(upstream.Handle{
		Connection: p, Number: p.next, Epoch: p.epoch, Write: r.Write, Large: r.Price.Bytes > ordinaryBytes, Alone: p.alone(), Merged: r.Merged,
		Window: passed.window, Bytes: int32(r.Price.Bytes), Stored: r.stored,
	})
	r.stored = 0
	p.shard.Wake()
	p.next++
}

func (p *pipeline) Call(number uint64, epoch uint32) *upstream.Call {
	if r := p.request(number, epoch); r != nil {
		return &r.Call
	}
	return nil
}

func (p *pipeline) Turns(epoch uint32) *upstream.Turns {
	if epoch != p.epoch {
		return nil
	}
	return &p.turns
}

func (p *pipeline) Resolve(t *upstream.Handle) {
	if t.Epoch != p.epoch {
		return
	}
	p.noteShown()
	if p.streamed--; t.Write {
		p.writes--
	}
	if p.streamed < 0 || p.writes < 0 {
		panic(fmt.Sprintf("gateway: resolving request %d leaves %d commands and %d writes in the stream", t.Number, p.streamed, p.writes))
	}
	p.shard.touch(p)
}

func (p *pipeline) Complete(t *upstream.Handle, reply *engine.Reply) {
	if r := p.request(t.Number, t.Epoch); r != nil {
		p.complete(r, reply)
	} else if t.Epoch == p.epoch && reply.Kind == engine.KindDeferred {
		p.deferred(nil, reply.Need())
	} else if r := p.request(t.Number, p.epoch); r != nil && reply.Kind == engine.KindDeferred {
		r.foreseen = int32(max(int(r.foreseen), reply.Need().Longest))
	}
}

func (p *pipeline) Unfinished(t *upstream.Handle) {
	p.sendAgain(p.request(t.Number, t.Epoch))
}

func (p *pipeline) GiveUp(t upstream.Handle, reason string) {
	if r := p.request(t.Number, t.Epoch); r != nil {
		p.giveUp(r, reason)
	}
}

func (p *pipeline) RetryReads(timeouts int) {
	p.timeouts += timeouts
	p.rewind()
}

func (p *pipeline) DivertReads() {
	if p.owner != nil {
		p.divertScan()
		return
	}
	p.streamUntil = max(p.streamUntil, p.next)
	p.rewind()
}

func (p *pipeline) ReadTimeouts() int { return p.timeouts }

func (p *pipeline) LastRead() logpos.Index { return p.position }

func (p *pipeline) Present() bool { return p.client == session.Present }
