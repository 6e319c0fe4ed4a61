package votingsim

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// An image is all that is durable on one host's disk. It is the protocol.Log of
// a site. Entries are never overwritten in place, so a plain copy of an image
// is a backup.
type image struct {
	base    logpos.Position
	entries []*pb.Entry
	state   protocol.State
	stored  logpos.Index // what the site's stores have flushed

	witness protocol.WitnessState
}

// backup returns a copy that neither side's appends can disturb.
func (m *image) backup() image {
	c := *m
	c.entries = slices.Clip(c.entries)
	return c
}

func (m *image) apply(w protocol.Write) {
	if w.Reset != (logpos.Position{}) {
		m.base, m.entries = w.Reset, nil
	}
	if len(w.Entries) > 0 {
		first, last := logpos.Index(w.Entries[0].GetIndex()), m.Last()
		if first <= m.base.Index || first > last.Index+1 {
			panic(fmt.Sprintf("a write starts at %d, but the log runs from %v to %v", first, m.base, last))
		}
		if first <= last.Index {
			m.entries = slices.Clip(m.entries[:first-m.base.Index-1])
		}
		m.entries = append(m.entries, w.Entries...)
	}
	m.state = w.State
}

func (m *image) trim(upTo logpos.Index) {
	if upTo > m.base.Index {
		m.base, m.entries = m.state.Lineage.Marked(positionOf(m.entry(upTo))), m.entries[upTo-m.base.Index:]
	}
}

// entry returns the entry at i, or nil.
func (m *image) entry(i logpos.Index) *pb.Entry {
	if i <= m.base.Index || i > m.base.Index+logpos.Index(len(m.entries)) {
		return nil
	}
	return m.entries[i-m.base.Index-1]
}

// holds reports whether the log has a committed entry, or has left it to the stores.
func (m *image) holds(p logpos.Position) bool {
	term, err := m.Term(p.Index)
	return p.Index < m.base.Index || err == nil && m.state.Lineage.Marked(logpos.Position{Term: term, Index: p.Index}) == p
}

// whole reports whether the stores and the log meet, so that no write is missing between them.
func (m *image) whole() bool { return m.stored >= m.base.Index }

func (m *image) Base() logpos.Position { return m.base }

func (m *image) Last() logpos.Position {
	if len(m.entries) == 0 {
		return m.base
	}
	return m.state.Lineage.Marked(positionOf(m.entries[len(m.entries)-1]))
}

func (m *image) Term(i logpos.Index) (logpos.Term, error) {
	switch e := m.entry(i); {
	case e != nil:
		return logpos.Term(e.GetTerm()), nil
	case i == m.base.Index:
		return m.base.Term, nil
	case i < m.base.Index:
		return 0, raft.ErrCompacted
	}
	return 0, raft.ErrUnavailable
}

func (m *image) Entries(lo, hi logpos.Index, maxBytes uint64) ([]*pb.Entry, error) {
	if lo <= m.base.Index {
		return nil, raft.ErrCompacted
	}
	if hi > m.Last().Index+1 {
		return nil, raft.ErrUnavailable
	}
	entries := m.entries[lo-m.base.Index-1 : hi-m.base.Index-1]
	var bytes uint64
	for i, e := range entries {
		if bytes += uint64(len(e.Data)) + entryHeaderBytes; bytes > maxBytes && i > 0 {
			return entries[:i:i], nil
		}
	}
	return slices.Clip(entries), nil
}

const entryHeaderBytes = 16

func positionOf(e *pb.Entry) logpos.Position {
	return logpos.Position{Term: logpos.Term(e.GetTerm()), Index: logpos.Index(e.GetIndex())}
}

// usualSync is the longest that a healthy disk takes to sync.
const usualSync = 4 * time.Millisecond

// A disk syncs one batch of writes at a time.
type disk struct {
	image
	slowest time.Duration // a sync takes from half of this to all of it
	stalled bool
	syncing bool
	pending []pendingWrite
}

// A pendingWrite has been asked for, and is not yet known to be durable.
type pendingWrite struct {
	seq  uint64
	land func()
}

// write queues a change to the host's disk.
func (h *host) write(seq uint64, land func()) {
	h.disk.pending = append(h.disk.pending, pendingWrite{seq, land})
	h.sync()
}

// sync makes the pending writes durable after a while, and tells the process a
// moment later: so its log sometimes shows more than it knows to be synced.
func (h *host) sync() {
	d := &h.disk
	if d.syncing || d.stalled || len(d.pending) == 0 {
		return
	}
	d.syncing = true
	start, batch := h.starts, len(d.pending)
	h.w.after(d.slowest/2+upTo(h.w.dice, d.slowest/2), func() {
		if !h.runs(start) {
			return
		}
		if d.syncing = false; d.stalled {
			return
		}
		seq := d.pending[batch-1].seq
		d.land(batch)
		h.sync()
		h.w.after(syncNotice, func() {
			if h.runs(start) {
				h.input(func() { h.process.Synced(h.now(), seq) })
			}
		})
	})
}

const syncNotice = 50 * time.Microsecond

// land makes the first n pending writes durable.
func (d *disk) land(n int) {
	for _, p := range d.pending[:n] {
		p.land()
	}
	d.pending = slices.Delete(d.pending, 0, n)
}

// losePower keeps the first n pending writes, and loses the rest.
func (d *disk) losePower(n int) {
	d.land(n)
	d.pending, d.syncing = nil, false
}
