package votingsim

import (
	"encoding/binary"
	"time"

	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
)

const (
	// usualPace is the mean time between one entry point's requests.
	usualPace    = 200 * time.Millisecond
	requestBytes = 64
	// gatewayQueue is the backlog on its link beyond which a gateway refuses writes.
	gatewayQueue = 250 * time.Millisecond
)

// clients write and read in turn at each entry point, without waiting for
// answers. They outlive the entry point's witness. A request goes to any site
// that believes it leads, so a deposed leader gets every chance to do harm; and
// the pauses they see leave out the time a gateway needs to find a new leader.
type clients struct {
	w            *world
	history      history
	pace         time.Duration
	idle         bool
	writeBytes   int
	deadGateways quorum.HostSet
	readers      [hostSlots]reader

	// newestCall is when the most recently sent of the acknowledged writes was sent.
	newestCall time.Duration
	newestRead time.Duration // likewise, of the reads that were answered
	lastAck    time.Duration
	longestGap time.Duration
}

func (c *clients) run(entry quorum.Host, write bool) {
	c.w.after(c.pace/2+upTo(c.w.dice, c.pace), func() {
		if !c.idle && c.gateways().Has(entry) {
			c.w.each(c.w.pick(c.w.elected()), func(h *host) { c.call(entry, h, write) })
		}
		c.run(entry, !write)
	})
}

func (c *clients) call(entry quorum.Host, to *host, write bool) {
	op := c.history.call(c.w.now, entry, write)
	if !write {
		c.confirm(op)
	}
	served := false // the real gateway's streams see to it that a duplicate does nothing
	via, bytes := controlLane, requestBytes
	if l := &c.w.net.links[entry][to.id]; write && l.bitsPerSecond != 0 {
		if via, bytes = bulkLane, bytes+c.writeBytes; l.drained[via] > c.w.now+gatewayQueue {
			return
		}
	}
	c.w.net.send(entry, to.id, via, bytes, func() {
		to.input(func() {
			if !served {
				served = true
				to.site.serve(op)
			}
		})
	})
}

// acknowledge sends the answer to a write.
func (c *clients) acknowledge(from quorum.Host, op *operation, version logpos.Index) {
	c.w.net.send(from, op.client, controlLane, requestBytes, func() { c.finish(op, op.value, version) })
}

func (c *clients) finish(op *operation, value uint64, version logpos.Index) {
	if op.answered != 0 {
		return
	}
	if err := c.history.answer(c.w.now, op, value, version); err != nil {
		c.w.fail(linearizable, "%v", err)
	}
	if op.write {
		c.longestGap = c.gap()
		c.lastAck, c.newestCall = c.w.now, max(c.newestCall, op.called)
	}
}

// gap is the longest time in which no client had a write acknowledged, since resetGap.
func (c *clients) gap() time.Duration { return max(c.longestGap, c.w.now-c.lastAck) }

func (c *clients) resetGap() { c.lastAck, c.longestGap = c.w.now, 0 }

// payload is the log entry for a write of a value, padded to at least size bytes.
func payload(value uint64, size int) []byte {
	data := make([]byte, max(8, size))
	binary.BigEndian.PutUint64(data, value)
	return data
}

func valueOf(payload []byte) uint64 { return binary.BigEndian.Uint64(payload) }
