package engine

import (
	"bytes"
	"slices"
	"time"

	"holdout/internal/engine/command"
)

// A postponed command may be unable to run before refusals are final again, and by then its holds must not have expired.
// So they get a later deadline. That is in the log, and outlasts a failover.
//
// Invariant: a hold gets its own deadline back only when every postponed command that named it has had its answer.
// Only the leader that granted the reprieve can tell that. Any other lets it run out, since a late expiry loses no payment.

// holdReprieve is how long a hold stays open after the last try of a postponed command that needs it.
const holdReprieve = 24 * time.Hour

// reprieves is what a leader knows of the deadlines that it has put off. It outlasts the pause, and is not in the log.
type reprieves struct {
	uses   []holdUse // by the running command
	byHold map[string]*reprieve
	byID   map[string][]*reprieve // those for which each unanswered command waits
	last   deadline               // when the last of them runs out
	bytes  int                    // that have been added; past maxPostponedBytes nothing is kept, so every reprieve stands
}

// holdUse is a command that ends, draws on or adjusts a hold. A CAPTURE or a RELEASE has the hold's id.
type holdUse struct {
	code     command.Opcode
	id, hold []byte
}

type reprieve struct {
	own, granted deadline
	waiting      int // commands
}

// note is called for each command that runs while expiry is paused or a reprieve is known.
func (r *reprieves) note(o command.Operation) {
	switch o.Code {
	case command.OpCapture, command.OpRelease:
		id := o.Keys.Bytes()
		r.uses = append(r.uses, holdUse{o.Code, id, id})
	case command.OpPostHold, command.OpAdjust:
		r.uses = append(r.uses, holdUse{o.Code, o.Keys.Bytes(), o.Keys.Bytes()})
	}
}

// await counts a command, once, among those that wait for its hold.
func (r *reprieves) await(use holdUse) *reprieve {
	const entryBytes = 128
	if r.bytes > maxPostponedBytes {
		r.byHold, r.byID = nil, nil
		return new(reprieve)
	}
	if r.byHold == nil {
		r.byHold, r.byID = map[string]*reprieve{}, map[string][]*reprieve{}
	}
	p := r.byHold[string(use.hold)]
	if p == nil {
		p = new(reprieve)
		r.byHold[string(use.hold)] = p
	}
	if id := string(use.id); !slices.Contains(r.byID[id], p) {
		r.byID[id], r.bytes = append(r.byID[id], p), r.bytes+entryBytes+len(id)+len(use.hold)
		p.waiting++
	}
	return p
}

// reprieveHolds puts off the deadlines of the holds that the running command needs, after it has been postponed and undone.
// Holds that do not fit into most bytes are left for the next try.
func (m *machine) reprieveHolds(since *savepoint, most int) {
	const slack = time.Hour // so that a retry seldom writes anything
	until := deadline(m.holdTime().add(holdReprieve).millis())
	for _, use := range m.reprieves.uses {
		if use.code == command.OpRelease || use.code != command.OpCapture && m.recall(use.id, new(decision)) {
			continue // a repeat needs nothing of the hold
		}
		p := m.reprieves.await(use)
		m.reprieves.last = until + deadline(slack.Milliseconds())
		var hold decision
		if m.recall(use.hold, &hold); hold.state == stateHeld && hold.deadline != 0 && hold.deadline < until && m.changes.charged(&since.changes) < most/2 {
			if hold.deadline != p.granted {
				p.own = hold.deadline
			}
			hold.upgradeHold()
			hold.deadline, p.granted = m.reprieves.last, m.reprieves.last
			m.decide(use.hold, &hold)
		}
	}
}

// endReprieves follows a command that was not undone. Each of its holds for which nothing waits any more gets its own deadline back.
func (x *Executor) endReprieves(since *savepoint, reply *Reply) {
	r := &x.reprieves
	failed := reply.Kind == KindError && !bytes.Equal(reply.Text, replyCaptureBlocked.Text) // as a script can, which undoes its CAPTURE
	for _, use := range r.uses {
		if waitedFor := r.byID[string(use.id)]; waitedFor != nil && x.recall(use.id, new(decision)) && !(failed && bytes.Equal(use.id, use.hold)) {
			for _, p := range waitedFor {
				p.waiting--
			}
			delete(r.byID, string(use.id))
		}
	}
	for _, use := range r.uses {
		if p := r.byHold[string(use.hold)]; p != nil && p.waiting == 0 && x.changes.charged(&since.changes)+reply.EncodedSize() < MaxLogBytes/2 {
			x.restoreDeadline(use.hold, p)
		}
	}
	if r.last.passed(x.holdTime()) && !x.expiryPaused {
		*r = reprieves{}
	}
}

// restoreDeadline leaves alone a deadline that an ADJUST has set since.
func (x *Executor) restoreDeadline(id []byte, p *reprieve) {
	var hold decision
	if x.recall(id, &hold); hold.state == stateHeld && hold.deadline == p.granted && p.granted != 0 {
		var before savepoint
		x.save(&before)
		hold.deadline = p.own
		if x.decide(id, &hold); x.noRoom != "" || x.bound.why != "" && x.Size() > x.bound.bytes {
			x.rollBack(&before)
			return
		}
	}
	delete(x.reprieves.byHold, string(id))
}
