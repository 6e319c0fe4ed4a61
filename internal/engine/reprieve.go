package engine

import (
	"bytes"
	"slices"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
)

// A postponed command may be unable to run before refusals are final again, and by then its holds must not have expired.
// So they get a later deadline, and the waitlist keeps their own.
//
// Invariant: a hold gets its own deadline back only when every postponed command that named it has had its answer.
// A leader that cannot tell lets the reprieve run out, since a late expiry loses no payment.

// holdReprieve is how long a hold stays open after the last try of a postponed command that needs it.
const holdReprieve = 24 * time.Hour

// reprieves is the index of the waitlist's reprieves and of those who wait for them. It outlasts the pause.
type reprieves struct {
	uses     []holdUse // by the running command
	answers  []answered
	byHold   map[string]*reprieve
	waiters  map[holdWait]*holdWaiter
	byAnswer map[answer][]*holdWaiter // may list some that have gone
	ended    []*reprieve              // whose holds must be swept; may list some that are no longer so
	last     deadline                 // when the last of them runs out
}

// holdUse is a command that ends, draws on or adjusts a hold. A CAPTURE or a RELEASE has the hold's id.
type holdUse struct {
	code     command.Opcode
	id, hold []byte
}

type reprieve struct {
	slotted
	hold         string
	own, granted deadline
	waiters      int
}

// holdWait says that a part with an id, in the client's command with a hash, needs a hold.
type holdWait struct {
	id, hold string
	command  uint64
}

type holdWaiter struct {
	slotted
	holdWait
	triedAt Time // by this leader, or zero
}

// answer names either an id or a whole script.
type answer struct {
	id      string
	command uint64
}

// answered counts only once its entry closes, since that entry may yet be discarded.
type answered struct {
	answer
	at Time
}

func (p *reprieve) appendRecord(b []byte) []byte {
	return codec.AppendInt(codec.AppendInt(codec.AppendBytes(append(b, recordReprieve), p.hold), p.own), p.granted)
}

func readReprieve(r *codec.Reader) *reprieve {
	return &reprieve{hold: r.Text(), own: deadline(r.Int()), granted: deadline(r.Int())}
}

func (w *holdWaiter) appendRecord(b []byte) []byte {
	return codec.AppendUint(codec.AppendBytes(codec.AppendBytes(append(b, recordHoldWaiter), w.id), w.hold), w.command)
}

func readHoldWaiter(r *codec.Reader) *holdWaiter {
	return &holdWaiter{holdWait: holdWait{id: r.Text(), hold: r.Text(), command: r.Uint()}}
}

// reprieveHolds puts off the deadlines of the holds that the running command needs, after it has been postponed and undone.
// Holds that do not fit into most bytes are left for the next try.
func (m *machine) reprieveHolds(c *Command, since *savepoint, most int) {
	const slack = time.Hour // so that a retry seldom writes anything
	until, hash := deadline(m.holdTime().add(holdReprieve).millis()), m.secret.Hash(c.Body)
	for _, use := range m.reprieves.uses {
		if use.code == command.OpRelease || use.code != command.OpCapture && m.recall(use.id, new(decision)) {
			continue // a repeat needs nothing of the hold
		}
		p := m.awaitHold(holdWait{string(use.id), string(use.hold), hash})
		var hold decision
		if m.recall(use.hold, &hold); hold.state != stateHeld || hold.deadline == 0 || hold.deadline >= until || m.changes.charged(&since.changes) >= most/2 {
			continue
		}
		m.reprieves.last = until + deadline(slack.Milliseconds())
		if p != nil {
			renewed := *p // since a discarded entry puts the old one back
			if hold.deadline != p.granted {
				renewed.own = hold.deadline
			}
			renewed.granted = m.reprieves.last
			m.reprieves.indexReprieve(&renewed)
			m.waitlist.rewrite(&renewed)
		}
		hold.upgradeHold()
		hold.deadline = m.reprieves.last
		m.decide(use.hold, &hold)
	}
}

// awaitHold counts a command, once, among those that wait for its hold. It gives nil if the waitlist is incomplete.
func (m *machine) awaitHold(wait holdWait) *reprieve {
	r := &m.reprieves
	if m.waitlist.incomplete() {
		return nil
	}
	if r.byHold[wait.hold] == nil {
		p := &reprieve{hold: wait.hold}
		m.waitlist.add(p)
		r.indexReprieve(p)
	}
	if r.waiters[wait] == nil {
		w := &holdWaiter{holdWait: wait}
		m.waitlist.add(w)
		m.indexWaiter(w)
	}
	r.waiters[wait].triedAt = m.now
	return r.byHold[wait.hold]
}

func (r *reprieves) indexReprieve(p *reprieve) {
	if r.byHold == nil {
		r.byHold, r.waiters, r.byAnswer = map[string]*reprieve{}, map[holdWait]*holdWaiter{}, map[answer][]*holdWaiter{}
	}
	r.byHold[p.hold], r.last = p, max(r.last, p.granted)
}

func (m *machine) indexWaiter(w *holdWaiter) {
	const entryBytes = 256
	r := &m.reprieves
	r.waiters[w.holdWait] = w
	r.byHold[w.hold].waiters++
	for _, a := range []answer{{id: w.id}, {command: w.command}} {
		r.byAnswer[a] = append(r.byAnswer[a], w)
	}
	m.waitlist.bytes += entryBytes + len(w.id) + len(w.hold)
}

func (m *machine) indexReprieves(all []*reprieve, waiters []*holdWaiter) {
	r := &m.reprieves
	*r = reprieves{answers: r.answers}
	for _, p := range all {
		p.waiters = 0
		r.indexReprieve(p)
	}
	for _, w := range waiters {
		if r.byHold[w.hold] == nil || r.waiters[w.holdWait] != nil { // its removal had yet to be written
			m.waitlist.remove(w)
		} else {
			m.indexWaiter(w)
		}
	}
	if !m.waitlist.incomplete() {
		r.ended = all
	}
}

// noteAnswers follows a command that was not undone.
func (m *machine) noteAnswers(c *Command, since *savepoint, reply *Reply) {
	failed := reply.Kind == KindError && !bytes.Equal(reply.Text, replyCaptureBlocked.Text) // as a script can, which undoes its CAPTURE
	for _, use := range m.reprieves.uses {
		if !(failed && bytes.Equal(use.id, use.hold)) && m.recall(use.id, new(decision)) {
			m.noteAnswer(answer{id: string(use.id)})
		}
	}
	// A script may have taken another branch. One that moves no money during the pause may only be refusing for now.
	if m.meter.scripts && !failed && (!m.expiryPaused || m.lastPosting != since.lastPosting) {
		m.noteAnswer(answer{command: m.secret.Hash(c.Body)})
	}
}

func (m *machine) noteAnswer(a answer) {
	const entryBytes = 64
	r, w := &m.reprieves, &m.waitlist
	if w.unread > 0 {
		w.bytes += entryBytes + len(a.id)
	}
	if !w.incomplete() && (w.unread > 0 || r.byAnswer[a] != nil) {
		r.answers = append(r.answers, answered{a, m.now})
	}
}

// note is called for each command that runs while a waitlist is kept.
func (r *reprieves) note(o command.Operation) {
	switch o.Code {
	case command.OpCapture, command.OpRelease:
		id := o.Keys.Bytes()
		r.uses = append(r.uses, holdUse{o.Code, id, id})
	case command.OpPostHold, command.OpAdjust:
		r.uses = append(r.uses, holdUse{o.Code, o.Keys.Bytes(), o.Keys.Bytes()})
	}
}

// endReprieves is called when an entry closes. It ends those for which nothing waits any more.
func (m *machine) endReprieves() {
	r, list := &m.reprieves, &m.waitlist
	if list.unread > 0 {
		return
	}
	for _, a := range r.answers {
		r.dismiss(a, list)
	}
	r.answers = nil
	if !m.expiryPaused && (list.bytes > 0 || r.byHold != nil) && (list.incomplete() || r.last == 0 || r.last.passed(m.holdTime())) {
		removeAll[*holdWaiter](list)
		removeAll[*reprieve](list)
		*r, list.bytes = reprieves{}, 0
	}
}

func (r *reprieves) dismiss(a answered, list *waitlist) {
	waiters := r.byAnswer[a.answer]
	delete(r.byAnswer, a.answer)
	for _, w := range waiters {
		switch p := r.byHold[w.hold]; {
		case r.waiters[w.holdWait] != w:
		case w.triedAt > a.at:
			r.byAnswer[a.answer] = append(r.byAnswer[a.answer], w)
		default:
			delete(r.waiters, w.holdWait)
			list.remove(w)
			if p.waiters--; p.waiters == 0 {
				r.ended = append(r.ended, p)
			}
		}
	}
}

func (r *reprieves) hasEnded(p *reprieve) bool { return p.waiters == 0 && r.byHold[p.hold] == p }

// ending reports that some hold may be about to get back a deadline that has passed.
func (r *reprieves) ending() bool {
	return len(r.answers) > 0 || slices.ContainsFunc(r.ended, r.hasEnded)
}

func (r *reprieves) endedHolds(limit int) (holds [][]byte) {
	r.ended = slices.DeleteFunc(r.ended, func(p *reprieve) bool { return !r.hasEnded(p) })
	for _, p := range r.ended[:min(limit, len(r.ended))] {
		holds = append(holds, []byte(p.hold))
	}
	return holds
}

// restoreDeadline acts on a nominee if it is a hold whose reprieve has ended. It leaves alone a deadline that an ADJUST has set since.
func (m *machine) restoreDeadline(key []byte) {
	p := m.reprieves.byHold[string(key)]
	if p == nil || p.waiters > 0 {
		return
	}
	var hold decision
	if m.recall(key, &hold); hold.state == stateHeld && hold.deadline == p.granted && p.granted != 0 && !m.waitlist.incomplete() {
		hold.deadline = p.own
		m.decide(key, &hold)
	}
	delete(m.reprieves.byHold, p.hold)
	m.waitlist.remove(p)
}
