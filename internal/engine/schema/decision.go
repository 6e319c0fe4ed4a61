package schema

import (
	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/overlay"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
)

// State is what became of an id. The numbers are stored: add only at the end.
type State uint8

const (
	StateUnknown State = iota // no record
	StatePosted
	StateNoFunds   // a refusal
	StateNoAccount // likewise
	StateVoided    // released before any HOLD arrived

	// Of granted holds.
	StateHeld
	StateCaptured
	StateReleased
	StateExpired

	// Refusals since format.Third.
	StateWrongAsset
	StateNoHold
	StateSettled
	StateNoOriginal
	StateBlocked
	StateExceeds
	StateNotEmpty

	// Refusals since format.Fifth.
	StateLimit
	StateCeiling

	StateCount
)

var stateNames = [StateCount]string{
	StatePosted: "posted", StateVoided: "released", StateHeld: "held", StateCaptured: "captured", StateReleased: "released", StateExpired: "expired",
}

// String is the state as LOOKUP gives it.
func (s State) String() string {
	if s.Refused() {
		return "refused"
	}
	return stateNames[s]
}

func (s State) Granted() bool { return s >= StateHeld && s <= StateExpired }

// Ended reports whether the id is a hold that was granted, and is no longer open.
func (s State) Ended() bool { return s > StateHeld && s <= StateExpired }

func (s State) Refused() bool { return s == StateNoFunds || s == StateNoAccount || s > StateExpired }

// Fingerprint stands for the arguments of a command in the record of its id, so the record
// is small however many legs there were. It is a keyed hash, or a client could craft
// two transfers that pass for one. Records thus depend on how commands with an id are packed.
type Fingerprint [12]byte

func FingerprintOf(secret keyhash.Secret, body []byte) Fingerprint {
	sum := secret.WideHash(body)
	return Fingerprint(sum[:])
}

// Decision is the record of an id. These are most of the data, so one keeps what a repeat needs,
// and otherwise only what its postings cannot tell: about 33 bytes for a transfer.
type Decision struct {
	State     State
	Arguments Fingerprint
	Result    int64 // the balance that was answered or, of a refusal, the account at fault: see the engine's refusalOf
	ForgetAt  int64 // see ForgetAt; in seconds, and zero while held

	// Of a granted hold.
	Amount   int64 // what is still held, or was when the hold ended
	Captured int64 // by CAPTURE

	Deadline logclock.Deadline // since format.Third also after the hold has ended, so that a store can take it out of its index
	From, To []byte            // the keys of the first leg's accounts, while held or if the details have them

	Details
}

// Verb is the command that decided an id. The numbers are stored.
type Verb uint8

const (
	VerbUnknown Verb = iota // the record is from before format.Third, and has no details
	VerbTransfer
	VerbPost
	VerbRefund // a POST with REFUND
	VerbHold
	VerbAdjust
	VerbAlter
	VerbRelease // of an unknown id
)

func (v Verb) HasLegs() bool { return v >= VerbTransfer && v <= VerbHold }

func (d *Details) GivesReceipt() bool {
	return d.Verb == VerbPost || d.Verb == VerbRefund || d.Verb == VerbAdjust || d.Verb == VerbAlter || d.UpTo
}

// Details is what a record has gained in format.Third, for receipts, LOOKUP and REFUND.
//
// A posted TRANSFER or POST points at the block of its postings, which are kept at least as long as its id.
// Every other record is described in place: a refusal has no posting, and a hold may outlive its first.
type Details struct {
	Verb   Verb
	Number uint64 // of its first posting, if it made one
	Block  uint64 // the number of the first posting in the block of that one, if it points there
	Time   uint64 // when it was decided; zero if only its block tells, or nothing does
	First  int64  // the amount of its first leg, or what an ADJUST left held; zero if only its block tells
	Legs   int64

	Described  bool // it has the user and the memo, and the accounts of any first leg
	User, Memo []byte

	// Of a granted hold.
	Drawn          int64  // by POSTs, counted up to the largest amount
	Capture        uint64 // the number of the posting by which CAPTURE paid it
	EndedElsewhere bool   // by a POST or an ADJUST, so no CAPTURE or RELEASE is a repeat

	// The rest is since format.Fifth.

	Ref []byte // its own or an inherited one; stored only if it is described

	// Of a granted hold.
	UpTo       bool
	CountsPaid bool        // it was granted in that format
	WhileOpen  PaidSums    // without what CAPTURE paid
	CountedOn  posting.Day // in its payer's sums, when it was granted; zero if none were kept

	// Of a posted POST.
	Hold       []byte // the key of the hold that it names, if that countsPaid
	HoldNumber uint64 // and that hold's number, since its id may be forgotten and used again
	LaterAlls  []byte // what each leg after the first has moved by ALL

	// FormerDeadline is what a hold's deadline was before the entry of the log that has moved it, so that a store
	// can take that out of its index without reading the old record. Since format.Sixth.
	FormerDeadline logclock.Deadline
}

// MostLaterAlls is how many of those amounts a record may have. It keeps the record within a block of the stores' archive.
const MostLaterAlls = 50

// Inherit takes the reference of a hold or an original, unless the command has its own.
func (d *Details) Inherit(ref []byte) {
	if len(d.Ref) == 0 {
		d.Ref = ref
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
	hasFormerDeadline
	firstUnknownFlag
)

// DecodeDecision fills in d. It returns the length of the details, with their framing.
func DecodeDecision(key, record []byte, d *Decision) (detailBytes int) {
	if *d = (Decision{}); record == nil {
		return 0
	}
	r := codec.NewReader(record)
	if d.State = State(r.Byte()); d.State == StateUnknown || d.State >= StateCount {
		r.Fail()
	}
	copy(d.Arguments[:], r.Raw(uint64(len(d.Arguments))))
	d.Result, d.ForgetAt = r.Int(), r.Int()
	if d.State.Granted() {
		d.Amount, d.Captured = r.Int(), r.Int()
	}
	if d.State == StateHeld {
		d.Deadline, d.From, d.To = logclock.Deadline(r.Int()), r.Bytes(), r.Bytes()
	}
	detailBytes = r.Len()
	if field := codec.NewReader(r.SoleField(detailsTag)); field.Len() > 0 {
		d.readDetails(field)
		MustBeWhole(field, key, record)
	}
	MustBeWhole(r, key, record)
	return detailBytes
}

// PayerAndPayee gives the keys of the payer and the payee if the sound record of an id is that of an open hold. It decodes no more than that takes.
func PayerAndPayee(record []byte) (from, to []byte) {
	if State(record[0]) != StateHeld {
		return nil, nil
	}
	at := 1 + len(Fingerprint{})
	for numbers := 5; numbers > 0; at++ { // result, ForgetAt, amount, captured and deadline
		if record[at] < 0x80 {
			numbers--
		}
	}
	r := codec.NewReader(record[at:])
	return r.Bytes(), r.Bytes()
}

func DecisionOf(key, record []byte) (d Decision) {
	DecodeDecision(key, record, &d)
	return d
}

func (d *Decision) readDetails(r *codec.Reader) {
	flags := r.Uint()
	optional := func(flag, otherwise uint64) uint64 {
		if flags&flag != 0 {
			return r.Uint()
		}
		return otherwise
	}
	d.Verb, d.Number = Verb(flags&verbMask), optional(hasNumber, 0)
	d.Block, d.Time = d.Number-optional(hasBlock, d.Number), optional(hasTime, 0)
	d.First, d.Legs = int64(optional(hasFirst, 0)), int64(optional(hasLegs, 1))
	if d.Described = flags&isDescribed != 0; d.Described {
		d.User, d.Memo = r.Bytes(), r.Bytes()
	}
	if flags&hasAccounts != 0 {
		d.From, d.To = r.Bytes(), r.Bytes()
	}
	d.Drawn, d.Capture, d.EndedElsewhere = int64(optional(hasDrawn, 0)), optional(hasCapture, 0), flags&isEndedElsewhere != 0
	if flags&hasDeadline != 0 {
		d.Deadline = logclock.Deadline(r.Uint())
	}
	d.CountsPaid, d.UpTo = flags&countsPaid != 0, flags&isUpTo != 0
	if flags&hasPaid != 0 {
		d.WhileOpen.read(r)
	}
	if flags&hasHold != 0 {
		d.Hold, d.HoldNumber = r.Bytes(), d.Number-r.Uint()
	}
	if flags&hasLaterAlls != 0 {
		d.LaterAlls = r.Bytes()
	}
	d.CountedOn = posting.Day(optional(hasCountedOn, 0))
	if flags&hasRef != 0 {
		d.Ref = r.Bytes()
	}
	d.FormerDeadline = logclock.Deadline(optional(hasFormerDeadline, 0))
	if d.Verb == VerbUnknown || flags >= firstUnknownFlag || flags&hasDeadline != 0 && !d.State.Ended() {
		r.Fail()
	}
}

// Append also tells how many of the bytes are details.
func (d *Decision) Append(b []byte) (_ []byte, detailBytes int) {
	b = append(append(b, byte(d.State)), d.Arguments[:]...)
	b = codec.AppendInt(codec.AppendInt(b, d.Result), d.ForgetAt)
	if d.State.Granted() {
		b = codec.AppendInt(codec.AppendInt(b, d.Amount), d.Captured)
	}
	if d.State == StateHeld {
		b = codec.AppendBytes(codec.AppendBytes(codec.AppendInt(b, d.Deadline), d.From), d.To)
	}
	if d.Verb == VerbUnknown {
		return b, 0
	}
	whole := codec.EndSoleField(d.appendDetails(codec.BeginSoleField(b, detailsTag)), len(b))
	return whole, len(whole) - len(b)
}

func (d *Decision) appendDetails(b []byte) []byte {
	when := func(present bool, flag uint64) uint64 {
		if present {
			return flag
		}
		return 0
	}
	flags := uint64(d.Verb) | when(d.Number != 0, hasNumber) | when(d.Block != 0, hasBlock) | when(d.Time != 0, hasTime) |
		when(d.First != 0, hasFirst) | when(d.Legs != 1, hasLegs) | when(d.Described, isDescribed) |
		when(d.From != nil && d.State != StateHeld, hasAccounts) | when(d.Drawn != 0, hasDrawn) |
		when(d.Capture != 0, hasCapture) | when(d.EndedElsewhere, isEndedElsewhere) | when(d.Deadline != 0 && d.State.Ended(), hasDeadline) |
		when(d.CountsPaid, countsPaid) | when(d.UpTo, isUpTo) | when(d.WhileOpen.Paid != 0, hasPaid) | when(d.Hold != nil, hasHold) | when(d.LaterAlls != nil, hasLaterAlls) |
		when(d.CountedOn != 0, hasCountedOn) | when(d.Described && len(d.Ref) > 0, hasRef) | when(d.FormerDeadline != 0, hasFormerDeadline)
	b = codec.AppendUint(b, flags)
	optional := func(b []byte, flag, n uint64) []byte {
		if flags&flag != 0 {
			return codec.AppendUint(b, n)
		}
		return b
	}
	b = optional(optional(b, hasNumber, d.Number), hasBlock, d.Number-d.Block)
	if flags < hasTime { // as for a plain payment
		return b
	}
	b = optional(optional(optional(b, hasTime, d.Time), hasFirst, uint64(d.First)), hasLegs, uint64(d.Legs))
	if d.Described {
		b = codec.AppendBytes(codec.AppendBytes(b, d.User), d.Memo)
	}
	if flags&hasAccounts != 0 {
		b = codec.AppendBytes(codec.AppendBytes(b, d.From), d.To)
	}
	b = optional(optional(optional(b, hasDrawn, uint64(d.Drawn)), hasCapture, d.Capture), hasDeadline, uint64(d.Deadline))
	if flags&hasPaid != 0 {
		b = d.WhileOpen.append(b)
	}
	if flags&hasHold != 0 {
		b = codec.AppendUint(codec.AppendBytes(b, d.Hold), d.Number-d.HoldNumber)
	}
	if flags&hasLaterAlls != 0 {
		b = codec.AppendBytes(b, d.LaterAlls)
	}
	b = optional(b, hasCountedOn, uint64(d.CountedOn))
	if flags&hasRef != 0 {
		b = codec.AppendBytes(b, d.Ref)
	}
	return optional(b, hasFormerDeadline, uint64(d.FormerDeadline))
}

// Due is the expiry of an open hold. A settled id is never swept.
func (d *Decision) Due() logclock.Time {
	if d.State == StateHeld {
		return d.Deadline.Due()
	}
	return 0
}

// ForgetAt is, for the record of a settled id, the first Times.Horizon at which it counts
// as absent, and zero for any other record of an id. Until then no effect touches
// the id. From then on a store may drop the record whenever it likes: no effect
// deletes it, and no answer depends on whether it is still there.
func ForgetAt(record []byte) logclock.Uptime {
	const head = 1 + len(Fingerprint{})
	if len(record) < head || State(record[0]) == StateHeld {
		return 0
	}
	r := codec.NewReader(record[head:])
	r.Int() // the result
	return logclock.Seconds(r.Int())
}

// SetPayment fills in the record of a posted TRANSFER or POST that the overlay keeps as typed values.
func (d *Decision) SetPayment(p *overlay.Payment) {
	*d = Decision{State: StatePosted, Arguments: p.Arguments, Result: p.Result, ForgetAt: p.ForgetAt, Details: Details{
		Verb: Verb(p.Verb), Number: p.Number, Block: p.Number - uint64(p.PlaceInBlock), Time: p.Time, First: p.First, Legs: int64(p.Legs),
	}}
}

// ChargedPaymentBytes is the length of such a record without its details.
func ChargedPaymentBytes(result, forgetAt int64) int {
	return 1 + len(Fingerprint{}) + command.IntBytes(result) + command.IntBytes(forgetAt)
}

func (d *Decision) PayeeLiesAside() bool { return d.Hold != nil && d.Described && len(d.To) == 0 }

// RestorePayee takes the payee of a POST from the record of its refunds, if its names were too long for one record. The name is empty if the record was not at hand.
func (d *Decision) RestorePayee(r *Refunds) {
	if d.PayeeLiesAside() {
		d.To = append([]byte{command.NamespaceAccount}, r.Aside[min(1, len(r.Aside)):]...)
	}
}

// Payment is, for an original, the number of the posting with which it began to pay. For any other id it is zero.
func (d *Decision) Payment() uint64 {
	if d.State == StatePosted && (d.Verb == VerbTransfer || d.Verb == VerbPost) {
		return d.Number
	}
	return d.Capture
}

// PaysOnePair reports whether an original's record tells all that it paid.
func (d *Decision) PaysOnePair() bool { return d.Described && d.Legs == 1 }

// LeastBlockWork is the least that it costs to read the postings of an original, as far as its record tells.
func (d *Decision) LeastBlockWork() int {
	const postingWork = 32
	return postingWork * int(min(d.Number-d.Block+uint64(d.Legs), command.MaxValueBytes/postingWork))
}
