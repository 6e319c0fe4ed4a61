// Package overlay holds the latest writes of a leader, which the stores may not have yet. It does no I/O.
//
// An Overlay is a queue of versions, with a Directory of their keys. Each write appends a version, the latest versions can be
// taken back, and the oldest are dropped in bulk, without a search. All writes of a cluster pass through the one goroutine that uses it.
// So an account, a payment or a hold is a typed value inside its version. To write one takes no encoding, no allocation and no pointer.
//
// journal/executor-pipeline.md has the reasons and the measurements.
package overlay

import (
	"unsafe"

	"holdout/internal/posting"
)

// Key stands for a key by two hashes with independent secrets, as in the log's resident tables.
// The chance that a key agrees in both with any of a million others is under 10^-22.
type Key struct {
	Keyed uint64 // by the cluster's secret
	Hash  uint32 // by the secret of the process
	Link  Link   // zero until the Directory has been asked
}

// KeyOf takes the hashes of a key. The goroutines that link batches seldom come upon one that is private, so the executor links those without waiting for them.
func KeyOf(keyed, hash uint64, private bool) Key {
	if private {
		return Key{Keyed: keyed, Hash: uint32(hash) &^ publicBit}
	}
	return Key{Keyed: keyed, Hash: uint32(hash) | publicBit}
}

// Position numbers the versions from 1. Zero is none.
type Position uint64

// Kind tells what a version holds.
type Kind uint8

// The kinds of version.
const (
	KindRecord Kind = iota
	KindAccount
	KindPayment
	KindHold  // it has a Record too
	KindBlock // a KindRecord whose value has yet to be set: see Complete
)

// Account is the record of an account that a posting has changed.
type Account struct {
	posting.Balances
	Terms     posting.Terms
	Posting   uint64 // the number of that posting
	HasLimits bool   // see Overlay.LimitsAt
}

// Payment is the record of the id of a posted TRANSFER or POST. Package engine gives the fields their meaning.
type Payment struct {
	Arguments               [12]byte
	Legs                    uint32
	Result, ForgetAt, First int64
	Number, Time            uint64
	PlaceInBlock            uint32
	Verb                    uint8
}

// Hold is what depends on the order in the record of a hold. The version's Record has the rest. Package schema gives the fields their meaning.
type Hold struct {
	Result, Deadline, ForgetAt int64
	Number, Time, Capture      uint64
	CountedOn                  posting.Day
	Bytes                      int32 // the caller's
}

// Record is any other write. Its bytes must never change.
type Record struct {
	Key, Value []byte // a nil value deletes the key
	Due        int64
	Free       int32 // the caller's
	Implied    bool  // likewise
}

// Version is one write. A pointer to it is valid until it is dropped or taken back.
type Version struct {
	link   Link
	back   uint32 // the distance to the version that it has replaced, or zero
	record uint16 // its place in the records of its segment, if it has one
	Kind   Kind
	// Replaced tells that the key has a later version. The caller sets it where it wants to know, and TakeBack clears it.
	Replaced bool
	body     [8]uint64
}

// Each typed value fits the body.
var _ [unsafe.Sizeof(Version{}.body) - max(unsafe.Sizeof(Account{}), unsafe.Sizeof(Payment{}), unsafe.Sizeof(Hold{}))]byte

// Account is for a version of KindAccount.
func (v *Version) Account() *Account { return (*Account)(unsafe.Pointer(&v.body)) }

// Payment is for a version of KindPayment.
func (v *Version) Payment() *Payment { return (*Payment)(unsafe.Pointer(&v.body)) }

// Hold is for a version of KindHold.
func (v *Version) Hold() *Hold { return (*Hold)(unsafe.Pointer(&v.body)) }

func (v *Version) hasRecord() bool { return v.Kind == KindRecord || v.Kind >= KindHold }

const (
	segmentVersions = 256
	// spareSegments are kept for later versions. Under a steady load they come free as fast as they are needed, but in bursts.
	spareSegments = 1024

	// What a link takes in the Directory, what a version takes, and what a Record takes on top of that beside its bytes.
	linkBytes    = 48
	versionBytes = int(unsafe.Sizeof(Version{}))
	recordBytes  = int(unsafe.Sizeof(Record{}))
)

type segment struct {
	versions *[segmentVersions]Version
	records  []Record
	// limits lies beside versions, and is nil until an account needs it. Within them it would make every version half as large again.
	limits *[segmentVersions]posting.Limits
}

// Overlay finds the latest version of a key. The zero value is empty.
type Overlay struct {
	segments     []segment
	firstSegment Position // the number of segments[0]
	spare        []segment
	dropped      Position // the versions up to this one are gone
	last         Position
	written      int
	tail         *[segmentVersions]Version // those of the segment that has the last position, or nil if that is not known

	heads     [1 << (32 - entryBits)][]Position // of the latest version, by link. Those that are dropped count as zero
	directory *Directory
	held      []heldLease // in rising order
	expired   Lease       // all lower leases have
}

// Last is the position of the latest version, which may have been dropped.
func (o *Overlay) Last() Position { return o.last }

// Len counts the versions that have not been dropped.
func (o *Overlay) Len() int { return int(o.last - o.dropped) }

// Written is the memory that all versions so far have taken, including those that have been dropped.
func (o *Overlay) Written() int { return o.written + int(o.last)*versionBytes }

func (o *Overlay) segmentOf(at Position) *segment {
	return &o.segments[at/segmentVersions-o.firstSegment]
}

// At gives a version that has not been dropped.
func (o *Overlay) At(at Position) *Version { return &o.segmentOf(at).versions[at%segmentVersions] }

// RecordAt is for a version that has a Record. The pointer is valid until the next append.
func (o *Overlay) RecordAt(at Position) *Record {
	return &o.segmentOf(at).records[o.At(at).record]
}

// LimitsAt is for a version of KindAccount that HasLimits.
func (o *Overlay) LimitsAt(at Position) *posting.Limits {
	return &o.segmentOf(at).limits[at%segmentVersions]
}

// SetLimits is for the latest version, which must be of KindAccount, and have HasLimits set.
func (o *Overlay) SetLimits(l *posting.Limits) {
	s := o.segmentOf(o.last)
	if s.limits == nil {
		s.limits = new([segmentVersions]posting.Limits)
	}
	s.limits[o.last%segmentVersions] = *l
	o.written += int(unsafe.Sizeof(*l))
}

// Before gives the version that another has replaced, or zero if the overlay has none.
func (o *Overlay) Before(at Position) Position {
	if back := Position(o.At(at).back); back != 0 && at-back > o.dropped {
		return at - back
	}
	return 0
}

// Append adds a version, all of whose typed value the caller must then fill in. It also gives the version that it replaces, or zero.
// The link must be from LinkOf, or of the lease that is held.
func (o *Overlay) Append(link Link, kind Kind) (v *Version, replaced Position) {
	head := o.head(link)
	if *head > o.dropped {
		replaced = *head
	}
	if o.last++; o.last%segmentVersions == 0 || o.tail == nil {
		o.enterSegment()
	}
	v = &o.tail[o.last%segmentVersions]
	v.link, v.back, v.Kind, v.Replaced, *head = link, 0, kind, false, o.last
	if replaced != 0 {
		v.back = uint32(o.last - replaced)
	}
	return v, replaced
}

// SetRecord is for the latest version, which must be of a kind that has a Record. The result is as that of RecordAt.
func (o *Overlay) SetRecord(name, value []byte) *Record {
	s := o.segmentOf(o.last)
	s.versions[o.last%segmentVersions].record, s.records = uint16(len(s.records)), append(s.records, Record{})
	r := &s.records[len(s.records)-1]
	r.Key, r.Value, o.written = name, value, o.written+recordBytes+len(name)+len(value)
	return r
}

func (o *Overlay) enterSegment() {
	if int(o.last/segmentVersions-o.firstSegment) == len(o.segments) {
		o.addSegment()
	}
	o.tail = o.segmentOf(o.last).versions
}

func (o *Overlay) addSegment() {
	if n := len(o.spare) - 1; n >= 0 {
		clear(o.spare[n].versions[:]) // this brings them into the cache without reading them, where the writes would miss one by one
		if limits := o.spare[n].limits; limits != nil {
			clear(limits[:])
		}
		o.segments, o.spare[n], o.spare = append(o.segments, o.spare[n]), segment{}, o.spare[:n]
	} else {
		o.segments = append(o.segments, segment{versions: new([segmentVersions]Version)})
	}
}

// Complete makes a version of KindBlock one of KindRecord.
func (o *Overlay) Complete(at Position, value []byte) {
	o.At(at).Kind, o.RecordAt(at).Value = KindRecord, value
}

// Expect counts as written the bytes of a value that has yet to be set.
func (o *Overlay) Expect(bytes int) { o.written += bytes }

// Release frees the value of a record that has been replaced for good, and takes it out of Written.
func (o *Overlay) Release(at Position) {
	r := o.RecordAt(at)
	o.written, r.Value = o.written-len(r.Value), nil
}

// TakeBack removes the versions after a position, so that Find gives the earlier ones again.
func (o *Overlay) TakeBack(after Position) {
	for ; o.last > after; o.last-- {
		v, before := o.At(o.last), o.Before(o.last)
		if *o.head(v.link), o.tail = before, nil; before != 0 {
			o.At(before).Replaced = false
		}
		if s := o.segmentOf(o.last); v.hasRecord() {
			s.records[v.record], s.records = Record{}, s.records[:v.record] // it stays in Written, since it may share its memory with others
		}
	}
}

// Drop forgets the versions up to a position.
func (o *Overlay) Drop(upTo Position) {
	if upTo <= o.dropped {
		return
	}
	for ; o.firstSegment < upTo/segmentVersions; o.firstSegment++ {
		if s := o.segments[0]; len(o.spare) < spareSegments {
			clear(s.records)
			o.spare = append(o.spare, segment{s.versions, s.records[:0], s.limits})
		}
		o.segments[0], o.segments = segment{}, o.segments[1:]
	}
	for at := max(o.dropped+1, o.firstSegment*segmentVersions); at <= upTo; at++ {
		if o.At(at).hasRecord() {
			*o.RecordAt(at) = Record{} // it may be large, and the rest of its segment may stay for long
		}
	}
	o.dropped = upTo
	o.expireLeases()
}
