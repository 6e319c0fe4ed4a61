package engine

import (
	"encoding/binary"
	"fmt"
	"strconv"
	"time"

	"holdout/internal/codec"
)

// state is what became of an id. The numbers are stored: add only at the end.
type state uint8

const (
	stateUnknown state = iota // no record
	statePosted
	stateNoFunds   // a refused transfer or hold
	stateNoAccount // likewise
	stateVoided    // released before any HOLD arrived
	stateHeld      // this state and those below are of granted holds
	stateCaptured
	stateReleased
	stateExpired
)

// stateNames are as LOOKUP gives them.
var stateNames = [...]string{
	statePosted: "posted", stateNoFunds: "refused", stateNoAccount: "refused", stateVoided: "released",
	stateHeld: "held", stateCaptured: "captured", stateReleased: "released", stateExpired: "expired",
}

func (s state) granted() bool { return s >= stateHeld }

// fingerprint stands for the arguments of a transfer or a hold in the record of its id,
// so the record is small however many legs there were. It is a keyed hash, or a client
// could craft two transfers that pass for one. Records thus depend on how these two are packed.
type fingerprint [12]byte

func (m *machine) fingerprint(c Command) fingerprint {
	sum := m.secret.WideHash(c.body)
	return fingerprint(sum[:])
}

// decision is the record of an id. These are most of the data, so it keeps
// only what a repeat needs: about 21 bytes for a transfer.
type decision struct {
	state     state
	arguments fingerprint
	result    int64 // the balance that was answered or, of a refusal, the account at fault: see refusal
	forgetAt  int64 // see ForgetAt; in seconds, and zero while held

	// Of a granted hold.
	amount   int64
	captured int64

	// While held.
	deadline deadline
	from, to []byte // the accounts' keys
}

func decodeDecision(key, record []byte) (d decision) {
	if record == nil {
		return d
	}
	r := codec.NewReader(record)
	if d.state = state(r.Byte()); d.state == stateUnknown || d.state > stateExpired {
		r.Fail()
	}
	for i := range d.arguments {
		d.arguments[i] = r.Byte()
	}
	d.result, d.forgetAt = r.Int(), r.Int()
	if d.state.granted() {
		d.amount, d.captured = r.Int(), r.Int()
	}
	if d.state == stateHeld {
		d.deadline, d.from, d.to = deadline(r.Int()), r.Bytes(), r.Bytes()
	}
	mustBeWhole(r, key, record)
	return d
}

func (d decision) append(b []byte) []byte {
	b = append(append(b, byte(d.state)), d.arguments[:]...)
	b = codec.AppendInt(codec.AppendInt(b, d.result), d.forgetAt)
	if d.state.granted() {
		b = codec.AppendInt(codec.AppendInt(b, d.amount), d.captured)
	}
	if d.state == stateHeld {
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(b, d.deadline), d.from), d.to)
	}
	return b
}

// due is the expiry of an open hold. A settled id is never swept.
func (d decision) due() Time {
	if d.state == stateHeld {
		return d.deadline.due()
	}
	return 0
}

// ForgetAt is, for the record of a settled id, the first Times.Horizon at which it counts
// as absent, and zero for any other record of an id. Until then no effect touches
// the id. From then on a store may drop the record whenever it likes: no effect
// deletes it, and no answer depends on whether it is still there.
func ForgetAt(record []byte) Uptime {
	const head = 1 + len(fingerprint{})
	if len(record) < head || state(record[0]) == stateHeld {
		return 0
	}
	r := codec.NewReader(record[head:])
	r.Int() // the result
	return Uptime(r.Int()) * Uptime(time.Second)
}

// decision reads an id, which is unknown again once its retention has passed.
func (m *machine) decision(key []byte) decision {
	d := decodeDecision(key, m.read(key))
	if d.state != stateHeld && Uptime(d.forgetAt)*Uptime(time.Second) <= m.horizon {
		return decision{}
	}
	return d
}

var replyEmptyID = Error("ERR the id is empty")

// lacksID reports whether a command's id, which is its first key, is empty. Some client libraries send a missing value so,
// and all such payments would pass for repeats of the first. One that an earlier release accepted works until it is forgotten.
func (m *machine) lacksID(keys list) bool {
	id := keys.bytes()
	return len(id) == 1 && m.decision(id).state == stateUnknown // the one byte is its namespace
}

// decide records an id. Unless it is now held, its retention starts.
func (m *machine) decide(key []byte, d decision) {
	if d.state != stateHeld {
		d.forgetAt = m.forgetAt()
	}
	var space [16 * binary.MaxVarintLen64]byte
	m.write(key, d.append(space[:0]), nil, d.due())
}

var replyIDConflict = Error("IDCONFLICT the id was used with other arguments")

func (s state) refused() bool { return s == stateNoFunds || s == stateNoAccount }

// outcome is the reply to the TRANSFER or HOLD that decided the id, and named these accounts.
func (d decision) outcome(accounts list) Reply {
	if d.state.refused() {
		return d.refusal(accounts)
	}
	return Integer(d.result)
}

// refusal names the leg and the account. The record keeps only the account's place among
// those of the command, counted from zero, since a repeat brings the same names again.
func (d decision) refusal(accounts list) Reply {
	const shownBytes = 128
	name := accounts.bytes()
	for i := d.result; i > 0 && accounts.left > 0; i-- {
		name = accounts.bytes()
	}
	name = name[1:min(len(name), 1+shownBytes)]
	format := "NOFUNDS leg %d: account %q lacks the amount"
	if d.state == stateNoAccount {
		format = "NOACCOUNT leg %d: account %q is unknown"
	}
	return Reply{Kind: KindError, Text: fmt.Appendf(nil, format, d.refusedLeg(), name)}
}

// refusedLeg counts from one.
func (d decision) refusedLeg() int64 { return d.result/2 + 1 }

// repeat answers a TRANSFER or HOLD whose id is already decided.
func (d decision) repeat(arguments fingerprint, accounts list) Reply {
	if d.state == stateVoided || d.arguments != arguments {
		return replyIDConflict
	}
	return d.outcome(accounts)
}

// describe answers LOOKUP. All values are strings, as in a Redis hash.
func (d decision) describe() Reply {
	if d.state == stateUnknown {
		return Nil()
	}
	var pairs []Reply
	field := func(name, value string) { pairs = append(pairs, Bulk([]byte(name)), Bulk([]byte(value))) }
	field("state", stateNames[d.state])
	if d.state.granted() {
		field("amount", strconv.FormatInt(d.amount, 10))
	}
	switch d.state {
	case stateNoFunds:
		field("reason", "NOFUNDS")
	case stateNoAccount:
		field("reason", "NOACCOUNT")
	case stateVoided:
		field("hold", "none")
	case stateCaptured:
		field("captured", strconv.FormatInt(d.captured, 10))
	case stateHeld:
		pairs = append(pairs, Bulk([]byte("from")), Bulk(d.from[1:]), Bulk([]byte("to")), Bulk(d.to[1:])) // names may be long, so they are not copied
	}
	if d.state.refused() {
		field("leg", strconv.FormatInt(d.refusedLeg(), 10))
	}
	return Map(pairs...)
}
