package votingsim

import (
	"slices"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

const (
	attestationBytes = 16
	// readDeadline is when a client gives up on a read that no quorum has confirmed.
	readDeadline = 10 * time.Second
)

// A reader is the part of an entry point's gateway that confirms reads: each has a round
// of its own, and its answer is given to the client once a quorum has confirmed that round.
type reader struct {
	era     uint64
	rounds  uint64
	quorum  voting.ReadQuorum
	fetched []fetched
}

// fetched is a leader's answer to a read.
type fetched struct {
	op     *operation
	term   logpos.Term
	record fact
}

// confirm sends a read's round to every host.
func (c *clients) confirm(op *operation) {
	r, era := &c.readers[op.client], c.w.layout().era.Number
	if r.era != era {
		*r = reader{era: era, rounds: r.rounds}
	}
	r.rounds++
	op.round, op.fence = r.rounds, c.w.judge.served
	c.w.each(allHosts, func(h *host) {
		c.w.net.send(op.client, h.id, controlLane, attestationBytes, func() {
			h.input(func() {
				a := h.process.Attest(op.round)
				c.w.net.send(h.id, op.client, controlLane, attestationBytes, func() {
					if r.era == era {
						r.quorum.Add(a)
						c.finishReads(r)
					}
				})
			})
		})
	})
}

// fetch sends a leader's answer to the entry point.
func (c *clients) fetch(from quorum.Host, f fetched) {
	c.w.net.send(from, f.op.client, controlLane, requestBytes, func() {
		r := &c.readers[f.op.client]
		r.fetched = append(r.fetched, f)
		c.finishReads(r)
	})
}

func (c *clients) finishReads(r *reader) {
	r.fetched = slices.DeleteFunc(r.fetched, func(f fetched) bool {
		if r.quorum.Confirmed(f.term) < f.op.round {
			return c.w.now-f.op.called > readDeadline
		}
		c.w.judge.checkRead(f)
		c.finish(f.op, f.record.value, f.record.version)
		c.newestRead = max(c.newestRead, f.op.called)
		return true
	})
}
