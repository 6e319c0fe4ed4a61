package votingsim

import (
	"fmt"
	"time"

	"holdout/internal/lab/votingsim/hostclock"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/voting/quorum"
)

// maxUnread bounds the inputs that wait for a paused process, as a socket would.
const maxUnread = 1024

// A process is what a site's node and a witness have in common.
type process interface {
	Receive(now voting.Time, m protocol.Message)
	Synced(now voting.Time, seq uint64)
	VouchForDisk(start uint64) error
	Attest(round uint64) protocol.Attestation
}

// A host is one machine. Its clock and disk outlast its processes.
type host struct {
	lie     lie                        // nil unless its key is stolen
	markers [hostSlots]logpos.Position // that each site last asked it to record

	w       *world
	id      quorum.Host
	clock   hostclock.Clock
	wildTil time.Duration // until when a lease may rest on an error of that clock
	disk    disk
	// lost holds what the disk had each time it was rolled back or emptied.
	lost    []image
	swapped bool // that has happened since it was last clean

	process process // nil while the host is down
	starts  int
	stolen  float64 // the share of its time that its own host takes
	paused  bool
	pauses  []pause // the last few
	unread  []func()

	site    *site // the process, if this is a site
	witness *voting.Witness
	stores  stores
}

func newHost(w *world, id quorum.Host) *host {
	h := &host{w: w, id: id, disk: disk{slowest: usualSync}}
	h.clock = hostclock.New(0, upTo(w.dice, 1000*time.Second))
	if allSites.Has(id) {
		h.disk.apply(voting.Genesis(w.config(id)))
		h.disk.stored = h.disk.base.Index
	} else {
		h.disk.witness = voting.WitnessGenesis(id)
	}
	return h
}

func (h *host) String() string { return placeNames[h.id] }

func (h *host) now() voting.Time { return h.clock.Read(h.w.now) }

// runs reports whether the process of that start is still alive.
func (h *host) runs(start int) bool { return h.process != nil && h.starts == start }

// term is the term that the host believes it leads, or 0.
func (h *host) term() logpos.Term {
	if h.site == nil {
		return 0
	}
	return h.site.leads
}

// input gives the process one input, as soon as it is not paused, and carries
// out the work that it hands back.
func (h *host) input(give func()) {
	switch {
	case h.process == nil:
	case !h.paused:
		if h.witness != nil {
			h.witness.SetStarvation(h.starvation())
		}
		give()
		h.output()
	case len(h.unread) < maxUnread:
		h.unread = append(h.unread, give)
	}
}

func (h *host) output() {
	if h.site != nil {
		h.site.output()
		return
	}
	out := h.witness.Output()
	for _, write := range out.Writes {
		if h.w.Messages {
			h.w.tracef("    %v writes %+v", h, write.State)
		}
		h.write(write.Seq, func() {
			h.w.judge.noteWitnessSync(h.disk.witness, write.State)
			h.disk.witness = write.State
		})
	}
	h.emit(out.Messages, out.Events)
}

func (h *host) emit(messages []protocol.Message, events []voting.Event) {
	for _, e := range events {
		h.w.said = append(h.w.said, saying{h.id, e.Text})
		h.w.tracef("  %v: %s", h, e.Text)
	}
	for _, m := range messages {
		h.w.post(m)
	}
}

func (h *host) suspect() bool {
	switch {
	case h.site != nil:
		return h.site.node.Status(h.now()).Suspect
	case h.witness != nil:
		return h.witness.Status().Suspect
	}
	return true
}

// self is the ID of the disk that the host has now.
func (h *host) self() protocol.ID { return max(h.disk.state.Self, h.disk.witness.Self) }

// hasSynced reports whether an entry ever reached the host's disk. A leader
// cannot know that the disk has since been taken away.
func (h *host) hasSynced(p logpos.Position) bool {
	for i := range h.lost {
		if h.lost[i].holds(p) {
			return true
		}
	}
	return h.disk.holds(p)
}

func (h *host) describe() string {
	d := &h.disk
	text := fmt.Sprintf("term %d, marker %v", d.witness.Term, d.witness.Marker)
	if allSites.Has(h.id) {
		text = fmt.Sprintf("term %d, log from %v to %v, commit %d, stores flushed to %d, %v",
			d.state.Term, d.base, d.Last(), d.state.Commit, d.stored, seatingOf(d.state.Members))
	}
	if h.process == nil {
		return text + "; down"
	}
	if h.suspect() {
		text += "; suspect"
	}
	if h.site != nil {
		status := h.site.node.Status(h.now())
		text += fmt.Sprintf("; leading %v, released %v, refusal %q, sites %v",
			status.Leading, status.Released, status.Refusal, status.Sites)
	}
	return text
}

func (h *host) set() quorum.HostSet { return quorum.Hosts(h.id) }
