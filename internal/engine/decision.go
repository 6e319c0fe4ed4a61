package engine

import (
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/money"
	"holdout/internal/engine/overlay"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

// state is what became of an id. The numbers are stored: add only at the end.
type state uint8

const (
	stateUnknown state = iota // no record
	statePosted
	stateNoFunds   // a refusal
	stateNoAccount // likewise
	stateVoided    // released before any HOLD arrived

	// Of granted holds.
	stateHeld
	stateCaptured
	stateReleased
	stateExpired

	// Refusals since format.Third.
	stateWrongAsset
	stateNoHold
	stateSettled
	stateNoOriginal
	stateBlocked
	stateExceeds
	stateNotEmpty

	// Refusals since format.Fifth.
	stateLimit
	stateCeiling

	stateCount
)

// refusedStates gives the state that records each refusal.
var refusedStates = [...]state{
	money.NoAccount: stateNoAccount, money.WrongAsset: stateWrongAsset, money.NoHold: stateNoHold, money.Settled: stateSettled,
	money.NoOriginal: stateNoOriginal, money.Blocked: stateBlocked, money.Exceeds: stateExceeds, money.NoFunds: stateNoFunds,
	money.NotEmpty: stateNotEmpty, money.Limit: stateLimit, money.Ceiling: stateCeiling,
}

var stateNames = [stateCount]string{
	statePosted: "posted", stateVoided: "released", stateHeld: "held", stateCaptured: "captured", stateReleased: "released", stateExpired: "expired",
}

// String is the state as LOOKUP gives it.
func (s state) String() string {
	if s.refused() {
		return "refused"
	}
	return stateNames[s]
}

func (s state) granted() bool { return s >= stateHeld && s <= stateExpired }

// ended reports whether the id is a hold that was granted, and is no longer open.
func (s state) ended() bool { return s > stateHeld && s <= stateExpired }

func (s state) refused() bool { return s == stateNoFunds || s == stateNoAccount || s > stateExpired }

// fingerprint stands for the arguments of a command in the record of its id, so the record
// is small however many legs there were. It is a keyed hash, or a client could craft
// two transfers that pass for one. Records thus depend on how commands with an id are packed.
type fingerprint [12]byte

func fingerprintOf(secret keyhash.Secret, body []byte) fingerprint {
	sum := secret.WideHash(body)
	return fingerprint(sum[:])
}

func (m *machine) fingerprint(body []byte) fingerprint {
	if p := m.prepared; p != nil && p.body == &body[0] {
		return p.arguments
	}
	return fingerprintOf(m.secret, body)
}

// decision is the record of an id. These are most of the data, so one keeps what a repeat needs,
// and otherwise only what its postings cannot tell: about 33 bytes for a transfer.
type decision struct {
	state     state
	arguments fingerprint
	result    int64 // the balance that was answered or, of a refusal, the account at fault: see refusal
	forgetAt  int64 // see ForgetAt; in seconds, and zero while held

	// Of a granted hold.
	amount   int64 // what is still held, or was when the hold ended
	captured int64 // by CAPTURE

	deadline deadline // since format.Third also after the hold has ended, so that a store can take it out of its index
	from, to []byte   // the keys of the first leg's accounts, while held or if the details have them

	details
}

// verb is the command that decided an id. The numbers are stored.
type verb uint8

const (
	verbUnknown verb = iota // the record is from before format.Third, and has no details
	verbTransfer
	verbPost
	verbRefund // a POST with REFUND
	verbHold
	verbAdjust
	verbAlter
	verbRelease // of an unknown id
)

func (v verb) hasLegs() bool { return v >= verbTransfer && v <= verbHold }

func (d *details) givesReceipt() bool {
	return d.verb == verbPost || d.verb == verbRefund || d.verb == verbAdjust || d.verb == verbAlter || d.upTo
}

// details is what a record has gained in format.Third, for receipts, LOOKUP and REFUND.
//
// A posted TRANSFER or POST points at the block of its postings, which are kept at least as long as its id.
// Every other record is described in place: a refusal has no posting, and a hold may outlive its first.
type details struct {
	verb   verb
	number uint64 // of its first posting, if it made one
	block  uint64 // the number of the first posting in the block of that one, if it points there
	time   uint64 // when it was decided; zero if only its block tells, or nothing does
	first  int64  // the amount of its first leg, or what an ADJUST left held; zero if only its block tells
	legs   int64

	described  bool // it has the user and the memo, and the accounts of any first leg
	user, memo []byte

	// Of a granted hold.
	drawn          int64  // by POSTs, counted up to the largest amount
	capture        uint64 // the number of the posting by which CAPTURE paid it
	endedElsewhere bool   // by a POST or an ADJUST, so no CAPTURE or RELEASE is a repeat

	// The rest is since format.Fifth.

	ref []byte // its own or an inherited one; stored only if it is described

	// Of a granted hold.
	upTo       bool
	countsPaid bool        // it was granted in that format
	whileOpen  paidSums    // without what CAPTURE paid
	countedOn  posting.Day // in its payer's sums, when it was granted; zero if none were kept

	// Of a posted POST.
	hold       []byte // the key of the hold that it names, if that countsPaid
	holdNumber uint64 // and that hold's number, since its id may be forgotten and used again
	laterAlls  []byte // see payment.noteAll
}

// inherit takes the reference of a hold or an original, unless the command has its own.
func (d *details) inherit(ref []byte) {
	if len(d.ref) == 0 {
		d.ref = ref
	}
}

// detailsTag is that of the record's only tagged field. It starts with flags, which tell what follows.
const detailsTag = 1

// The bits of those flags, above the verb. The ones of a plain payment fit in one byte.
const (
	verbMask  = 7
	hasNumber = 1 << (iota + 2)
	hasBlock
	hasTime
	hasFirst
	hasLegs // their number is not 1
	isDescribed
	hasAccounts // and the hold is not open, for then they stand before the details
	hasDrawn
	hasCapture
	isEndedElsewhere
	hasDeadline // and the hold has ended, for otherwise it stands before the details
	countsPaid
	isUpTo
	hasPaid
	hasHold
	hasLaterAlls
	hasCountedOn
	hasRef
	firstUnknownFlag
)

// decodeDecision fills in d. It returns the length of the details, with their framing.
func decodeDecision(key, record []byte, d *decision) (detailBytes int) {
	if *d = (decision{}); record == nil {
		return 0
	}
	r := codec.NewReader(record)
	if d.state = state(r.Byte()); d.state == stateUnknown || d.state >= stateCount {
		r.Fail()
	}
	copy(d.arguments[:], r.Raw(uint64(len(d.arguments))))
	d.result, d.forgetAt = r.Int(), r.Int()
	if d.state.granted() {
		d.amount, d.captured = r.Int(), r.Int()
	}
	if d.state == stateHeld {
		d.deadline, d.from, d.to = deadline(r.Int()), r.Bytes(), r.Bytes()
	}
	detailBytes = r.Len()
	if field := codec.NewReader(r.SoleField(detailsTag)); field.Len() > 0 {
		d.readDetails(field)
		mustBeWhole(field, key, record)
	}
	mustBeWhole(r, key, record)
	return detailBytes
}

// accountsOfHold gives the keys of the payer and the payee if the sound record of an id is that of an open hold. It decodes no more than that takes.
func accountsOfHold(record []byte) (from, to []byte) {
	if state(record[0]) != stateHeld {
		return nil, nil
	}
	at := 1 + len(fingerprint{})
	for numbers := 5; numbers > 0; at++ { // result, forgetAt, amount, captured and deadline
		if record[at] < 0x80 {
			numbers--
		}
	}
	r := codec.NewReader(record[at:])
	return r.Bytes(), r.Bytes()
}

func decisionOf(key, record []byte) (d decision) {
	decodeDecision(key, record, &d)
	return d
}

func (d *decision) readDetails(r *codec.Reader) {
	flags := r.Uint()
	optional := func(flag, otherwise uint64) uint64 {
		if flags&flag != 0 {
			return r.Uint()
		}
		return otherwise
	}
	d.verb, d.number = verb(flags&verbMask), optional(hasNumber, 0)
	d.block, d.time = d.number-optional(hasBlock, d.number), optional(hasTime, 0)
	d.first, d.legs = int64(optional(hasFirst, 0)), int64(optional(hasLegs, 1))
	if d.described = flags&isDescribed != 0; d.described {
		d.user, d.memo = r.Bytes(), r.Bytes()
	}
	if flags&hasAccounts != 0 {
		d.from, d.to = r.Bytes(), r.Bytes()
	}
	d.drawn, d.capture, d.endedElsewhere = int64(optional(hasDrawn, 0)), optional(hasCapture, 0), flags&isEndedElsewhere != 0
	if flags&hasDeadline != 0 {
		d.deadline = deadline(r.Uint())
	}
	d.countsPaid, d.upTo = flags&countsPaid != 0, flags&isUpTo != 0
	if flags&hasPaid != 0 {
		d.whileOpen.read(r)
	}
	if flags&hasHold != 0 {
		d.hold, d.holdNumber = r.Bytes(), d.number-r.Uint()
	}
	if flags&hasLaterAlls != 0 {
		d.laterAlls = r.Bytes()
	}
	d.countedOn = posting.Day(optional(hasCountedOn, 0))
	if flags&hasRef != 0 {
		d.ref = r.Bytes()
	}
	if d.verb == verbUnknown || flags >= firstUnknownFlag || flags&hasDeadline != 0 && !d.state.ended() {
		r.Fail()
	}
}

// append also tells how many of the bytes are details.
func (d *decision) append(b []byte) (_ []byte, detailBytes int) {
	b = append(append(b, byte(d.state)), d.arguments[:]...)
	b = codec.AppendInt(codec.AppendInt(b, d.result), d.forgetAt)
	if d.state.granted() {
		b = codec.AppendInt(codec.AppendInt(b, d.amount), d.captured)
	}
	if d.state == stateHeld {
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(b, d.deadline), d.from), d.to)
	}
	if d.verb == verbUnknown {
		return b, 0
	}
	whole := codec.EndSoleField(d.appendDetails(codec.BeginSoleField(b, detailsTag)), len(b))
	return whole, len(whole) - len(b)
}

func (d *decision) appendDetails(b []byte) []byte {
	when := func(present bool, flag uint64) uint64 {
		if present {
			return flag
		}
		return 0
	}
	flags := uint64(d.verb) | when(d.number != 0, hasNumber) | when(d.block != 0, hasBlock) | when(d.time != 0, hasTime) |
		when(d.first != 0, hasFirst) | when(d.legs != 1, hasLegs) | when(d.described, isDescribed) |
		when(d.from != nil && d.state != stateHeld, hasAccounts) | when(d.drawn != 0, hasDrawn) |
		when(d.capture != 0, hasCapture) | when(d.endedElsewhere, isEndedElsewhere) | when(d.deadline != 0 && d.state.ended(), hasDeadline) |
		when(d.countsPaid, countsPaid) | when(d.upTo, isUpTo) | when(d.whileOpen.paid != 0, hasPaid) | when(d.hold != nil, hasHold) | when(d.laterAlls != nil, hasLaterAlls) |
		when(d.countedOn != 0, hasCountedOn) | when(d.described && len(d.ref) > 0, hasRef)
	b = codec.AppendUint(b, flags)
	optional := func(b []byte, flag, n uint64) []byte {
		if flags&flag != 0 {
			return codec.AppendUint(b, n)
		}
		return b
	}
	b = optional(optional(b, hasNumber, d.number), hasBlock, d.number-d.block)
	if flags < hasTime { // as for a plain payment
		return b
	}
	b = optional(optional(optional(b, hasTime, d.time), hasFirst, uint64(d.first)), hasLegs, uint64(d.legs))
	if d.described {
		b = codec.AppendBytes(codec.AppendBytes(b, d.user), d.memo)
	}
	if flags&hasAccounts != 0 {
		b = codec.AppendBytes(codec.AppendBytes(b, d.from), d.to)
	}
	b = optional(optional(optional(b, hasDrawn, uint64(d.drawn)), hasCapture, d.capture), hasDeadline, uint64(d.deadline))
	if flags&hasPaid != 0 {
		b = d.whileOpen.append(b)
	}
	if flags&hasHold != 0 {
		b = codec.AppendUint(codec.AppendBytes(b, d.hold), d.number-d.holdNumber)
	}
	if flags&hasLaterAlls != 0 {
		b = codec.AppendBytes(b, d.laterAlls)
	}
	b = optional(b, hasCountedOn, uint64(d.countedOn))
	if flags&hasRef != 0 {
		b = codec.AppendBytes(b, d.ref)
	}
	return b
}

// due is the expiry of an open hold. A settled id is never swept.
func (d *decision) due() Time {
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
	return seconds(r.Int())
}

func seconds(n int64) Uptime { return Uptime(n) * Uptime(time.Second) }

// recall reads an id into d, which must be zero, and reports whether it is known. It is unknown again once its retention has passed.
func (m *machine) recall(key []byte, d *decision) bool {
	record := m.read(key)
	if record == nil || IsForgotten(record, m.horizon) {
		return false
	}
	decodeDecision(key, record, d)
	return true
}

var replyEmptyID = Error("ERR the id is empty")

// isEmptyID reports whether an id is empty. Some client libraries send a missing value so, and all such
// payments would pass for repeats of the first. One that an earlier release accepted works until it is forgotten.
func (m *machine) isEmptyID(id []byte) bool {
	return len(id) == 1 && !m.recall(id, new(decision)) // the one byte is its namespace
}

// describe puts into a new record what LOOKUP shows of the running command, but for its legs.
func (m *machine) describe(d *decision, memo []byte) {
	d.described, d.time, d.user, d.memo = true, m.nextCursor().Time, m.login.User(), memo
}

// decide records an id that the running command's postings do not name, or that has none.
func (m *machine) decide(key []byte, d *decision) { m.putDecision(key, d, false) }

// putDecision starts the retention of an id, unless it is now held. It returns the record, which is valid until the next write.
func (m *machine) putDecision(key []byte, d *decision, implied bool) []byte {
	if d.state != stateHeld {
		d.forgetAt = m.forgetAt()
	}
	var detailBytes int
	m.record, detailBytes = d.append(m.record[:0])
	if d.state.refused() { // details are free only as a part of what a posting costs, and a refusal makes none
		detailBytes = 0
	}
	m.store(key, m.record, d.due(), note{implied: implied, free: int32(detailBytes)})
	return m.record
}

// putPayment is putDecision for a posted TRANSFER or POST that points at its block.
func (m *machine) putPayment(key []byte, d *decision) {
	d.forgetAt = m.forgetAt()
	size := chargedPaymentBytes(d.result, d.forgetAt)
	m.meter.copied += len(key) + size + typedFreeBytes
	p := m.changes.putTyped(m.hashesOf(key), overlay.KindPayment, len(key), size).Payment()
	p.Arguments = d.arguments
	p.Legs, p.Verb, p.Result, p.ForgetAt, p.First = uint32(d.legs), uint8(d.verb), d.result, d.forgetAt, d.first
	p.Number, p.Time, p.PlaceInBlock = d.number, d.time, uint32(d.number-d.block)
}

// setPayment reverses putPayment.
func (d *decision) setPayment(p *overlay.Payment) {
	*d = decision{state: statePosted, arguments: p.Arguments, result: p.Result, forgetAt: p.ForgetAt, details: details{
		verb: verb(p.Verb), number: p.Number, block: p.Number - uint64(p.PlaceInBlock), time: p.Time, first: p.First, legs: int64(p.Legs),
	}}
}

// chargedPaymentBytes is the length of such a record without its details.
func chargedPaymentBytes(result, forgetAt int64) int {
	return 1 + len(fingerprint{}) + command.IntBytes(result) + command.IntBytes(forgetAt)
}
