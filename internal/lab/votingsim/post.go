package votingsim

import (
	"fmt"
	"slices"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// A kind is a set of sorts of message. One message may be of several.
type kind uint16

const (
	heartbeats kind = 1 << iota
	heartbeatReplies
	preVotes
	voteRequests
	voteReplies
	takeovers
	probes
	appends
	appendReplies
	snapshots
	// These two are about the change that was last proposed when the filter was made.
	commitNews   // tells a site that the change's entry is committed
	laterEntries // carries entries beyond the change's entry
)

const kindCount = 12

var kindsByName = map[string]kind{
	"messages":   ^kind(0),
	"heartbeats": heartbeats, "heartbeat replies": heartbeatReplies,
	"pre-votes": preVotes, "vote requests": voteRequests, "vote replies": voteReplies,
	"takeovers": takeovers, "probes": probes,
	"appends": appends, "append replies": appendReplies, "snapshots": snapshots,
	"commit notices": commitNews, "later entries": laterEntries,
}

func kindOf(m protocol.Message, change logpos.Index) kind {
	when := func(so bool, k kind) kind {
		if so {
			return k
		}
		return 0
	}
	switch body := m.Body.(type) {
	case *protocol.Heartbeat:
		return heartbeats | when(body.Commit >= change, commitNews)
	case *protocol.HeartbeatReply:
		return heartbeatReplies
	case *protocol.VoteRequest:
		return when(body.Pre, preVotes) | when(!body.Pre, voteRequests)
	case *protocol.VoteReply:
		return voteReplies
	case *protocol.TakeOver:
		return takeovers
	case *protocol.Probe:
		return probes | when(body.Applied.Index >= change, commitNews)
	case *protocol.ProbeReply:
		return probes
	case *protocol.Append:
		last := body.Prev.Index + logpos.Index(len(body.Entries))
		return appends | when(body.Commit >= change, commitNews) | when(last > change, laterEntries)
	case *protocol.AppendReply:
		return appendReplies
	case *protocol.Snapshot:
		return snapshots | when(body.At.Index >= change, commitNews)
	}
	panic(fmt.Sprintf("a message of unknown type %T", m.Body))
}

// A filter stops some messages as they are sent, and may keep them for later.
type filter struct {
	kinds    kind
	from, to quorum.HostSet
	change   logpos.Index
	holds    bool
	held     []protocol.Message
	gaps     []filter // what it has since been told to let through
}

func (w *world) addFilter(kinds kind, from, to quorum.HostSet, holds bool) {
	var sorts []string
	for name, k := range kindsByName {
		if k == kinds || k&kinds == k && kinds != ^kind(0) {
			sorts = append(sorts, name)
		}
	}
	slices.Sort(sorts)
	w.tracef("%q are stopped from %s to %s (delivers later: %v)", sorts, names(from), names(to), holds)
	w.filters = append(w.filters, &filter{kinds: kinds, from: from, to: to, change: w.judge.proposed.Index, holds: holds})
}

func (w *world) lose(kinds kind, from, to quorum.HostSet) { w.addFilter(kinds, from, to, false) }

func (w *world) holdBack(kinds kind, from, to quorum.HostSet) { w.addFilter(kinds, from, to, true) }

func (w *world) dropFilters() {
	filters := w.filters
	w.filters = nil
	for _, f := range filters {
		for _, m := range f.held {
			w.post(m)
		}
	}
}

func (f *filter) stops(m protocol.Message) bool {
	if !f.from.Has(m.From.Host()) || !f.to.Has(m.To) || kindOf(m, f.change)&f.kinds == 0 || f.spares(m) {
		return false
	}
	if f.holds && len(f.held) < maxUnread {
		f.held = append(f.held, m)
	}
	return true
}

// post sends one of the core's messages.
func (w *world) post(m protocol.Message) {
	for _, f := range w.filters {
		if f.stops(m) {
			return
		}
	}
	from, via, bytes := m.From.Host(), controlLane, 0
	if h := w.hosts[from]; h.lie != nil {
		if m.Body = h.lie(h, m.To, m.Body); m.Body == nil {
			return
		}
	}
	if w.lacksEvidence {
		m.Body = withoutEvidence(m.Body)
	}
	if m.Bulk() {
		via = bulkLane
	}
	if w.encodes {
		m = must(protocol.DecodeMessage(m.Append(nil)))
	}
	if w.net.links[from][m.To].bitsPerSecond != 0 {
		w.scratch = m.Append(w.scratch[:0])
		bytes = len(w.scratch)
	}
	era := w.layout().era.Number
	w.net.send(from, m.To, via, bytes, func() {
		if w.layout().era.Number == era {
			w.hosts[m.To].receive(m)
		}
	})
}

// receive is input for a message. It makes a closure only for one that must wait, since messages are most of a run's work.
func (h *host) receive(m protocol.Message) {
	if h.paused {
		h.input(func() { h.read(m) })
	} else if h.process != nil {
		h.read(m)
		h.output()
	}
}

func (h *host) read(m protocol.Message) {
	if h.w.Messages {
		h.w.tracef("    %s to %v: %s", placeNames[m.From.Host()], h, describeMessage(m))
	}
	if hb, ok := m.Body.(*protocol.Heartbeat); ok {
		h.markers[m.From.Host()] = hb.Marker
	}
	if h.site != nil {
		h.site.heard[m.From.Host()] = h.w.now
	}
	h.process.Receive(h.now(), m)
}

func describeMessage(m protocol.Message) string {
	if a, ok := m.Body.(*protocol.Append); ok {
		return fmt.Sprintf("Append term %d, %d entries after %v, commit %d", a.Term, len(a.Entries), a.Prev, a.Commit)
	}
	return fmt.Sprintf("%T%+v", m.Body, m.Body)[len("*voting."):]
}

func describeWrite(w protocol.Write) string {
	text := fmt.Sprintf("term %d, vote for %s, commit %d", w.State.Term, names(quorum.Hosts(w.State.Vote.Host())&allSites), w.State.Commit)
	if w.Reset != (logpos.Position{}) {
		text += fmt.Sprintf(", a new log after %v", w.Reset)
	}
	if n := len(w.Entries); n > 0 {
		text += fmt.Sprintf(", entries %v to %v", positionOf(w.Entries[0]), positionOf(w.Entries[n-1]))
	}
	return text
}

// withoutEvidence takes the released position out of a message to or from a witness. One old disk must be withstood without it.
func withoutEvidence(body protocol.Body) protocol.Body {
	switch b := body.(type) {
	case *protocol.Heartbeat:
		bare := *b
		bare.Bulletin.Released = logpos.Position{}
		return &bare
	case *protocol.ProbeReply:
		return &protocol.ProbeReply{Sent: b.Sent, Disk: b.Disk}
	}
	return body
}
