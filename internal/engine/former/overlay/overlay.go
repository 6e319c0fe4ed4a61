// Package overlay holds the latest writes of a leader, which the stores may not have yet. It does no I/O.
//
// An Overlay is a queue of versions with an index by key. Each write appends a version, the latest versions can be
// taken back, and the oldest are dropped in bulk, without a search. All writes of a cluster pass through the one goroutine that uses it.
// So an account or a payment is a typed value inside its version. To write one takes no encoding, no allocation and no pointer.
//
// journal/executor-pipeline.md has the reasons and the measurements.
package overlay

import (
	"unsafe"

	present "holdout/internal/engine/overlay"
	"holdout/internal/posting"
)

// Key stands for a key by two hashes with independent secrets, as in the log's resident tables.
// The chance that a key agrees in both with any of a million others is 10^-23.
type Key struct {
	Keyed uint64 // by the cluster's secret
	Hash  uint32 // by the secret of the process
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
)

// Account is the record of an account that a posting has changed.
type Account struct {
	posting.Balances
	Terms     posting.Terms
	Posting   uint64 // the number of that posting
	HasLimits bool   // see Overlay.LimitsAt
}

// Payment is the record of the id of a posted TRANSFER or POST. Package engine gives the fields their meaning.
type Payment = present.Payment

// Record is any other write. Its bytes must never change.
type Record struct {
	Key, Value []byte // a nil value deletes the key
	Due        int64
	Free       int32 // the caller's
	Implied    bool  // likewise
}

// Version is one write. A pointer to it is valid until it is dropped or taken back.
type Version struct {
	keyed    uint64
	hash     uint32
	back     uint32 // the distance to the version that it has replaced, or zero
	body     Payment
	Kind     Kind
	replaced bool
}

// An Account takes the place of the Payment.
var _ [unsafe.Sizeof(Payment{}) - unsafe.Sizeof(Account{})]byte

// Account is for a version of KindAccount.
func (v *Version) Account() *Account { return (*Account)(unsafe.Pointer(&v.body)) }

// Payment is for a version of KindPayment.
func (v *Version) Payment() *Payment { return &v.body }

// Replaced reports whether the key has a later version.
func (v *Version) Replaced() bool { return v.replaced }

const (
	segmentVersions = 256
	// spareSegments are kept for later versions. Under a steady load they come free as fast as they are needed, but in bursts.
	spareSegments = 1024

	// What a version takes with its part of the index, and what a Record takes on top of that beside its bytes.
	versionBytes = int(unsafe.Sizeof(Version{})) + 32
	recordBytes  = int(unsafe.Sizeof(Record{}))
)

type segment struct {
	versions *[segmentVersions]Version
	records  []Record // a version of KindRecord has an index into these as its body's Number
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
	index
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

// RecordAt is for a version of KindRecord. The pointer is valid until the next append.
func (o *Overlay) RecordAt(at Position) *Record {
	return &o.segmentOf(at).records[o.At(at).body.Number]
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
	s.limits[o.last%segmentVersions], o.written = *l, o.written+int(unsafe.Sizeof(*l))
}

// Before gives the version that another has replaced, or zero if the overlay has none.
func (o *Overlay) Before(at Position) Position {
	if back := Position(o.At(at).back); back != 0 && at-back > o.dropped {
		return at - back
	}
	return 0
}

// Append adds a version, all of whose Account or Payment the caller must then fill in. latest must be what Find gives for the key.
func (o *Overlay) Append(key Key, latest Position, kind Kind) *Version {
	if o.Len() >= len(o.lines)*mostPerLine {
		o.rebuild(max(leastLines, 2*len(o.lines)), o.dropped+1)
	}
	if o.last++; int(o.last/segmentVersions-o.firstSegment) == len(o.segments) {
		o.addSegment()
	}
	v := o.At(o.last)
	v.keyed, v.hash, v.back, v.Kind, v.replaced = key.Keyed, key.Hash, 0, kind, false
	if latest != 0 {
		v.back, o.At(latest).replaced = uint32(o.last-latest), true
	}
	o.replace(key.Hash, latest, o.last)
	return v
}

// AppendRecord adds a version of KindRecord. The result is as that of RecordAt.
func (o *Overlay) AppendRecord(key Key, latest Position, name, value []byte) *Record {
	v := o.Append(key, latest, KindRecord)
	s := o.segmentOf(o.last)
	v.body.Number, s.records = uint64(len(s.records)), append(s.records, Record{})
	r := &s.records[len(s.records)-1]
	r.Key, r.Value, o.written = name, value, o.written+recordBytes+len(name)+len(value)
	return r
}

func (o *Overlay) addSegment() {
	if n := len(o.spare) - 1; n >= 0 {
		clear(o.spare[n].versions[:]) // this brings them into the cache without reading them, where the writes would miss one by one
		o.segments, o.spare[n], o.spare = append(o.segments, o.spare[n]), segment{}, o.spare[:n]
	} else {
		o.segments = append(o.segments, segment{versions: new([segmentVersions]Version)})
	}
}

// Release frees the value of a record that has been replaced for good, and takes it out of Written.
func (o *Overlay) Release(at Position) {
	r := o.RecordAt(at)
	o.written, r.Value = o.written-len(r.Value), nil
}

// TakeBack removes the versions after a position, so that Find gives the earlier ones again.
func (o *Overlay) TakeBack(after Position) {
	for ; o.last > after; o.last-- {
		v, before := o.At(o.last), o.Before(o.last)
		if o.replace(v.hash, o.last, before); before != 0 {
			o.At(before).replaced = false
		}
		if s := o.segmentOf(o.last); v.Kind == KindRecord {
			s.records[v.body.Number], s.records = Record{}, s.records[:v.body.Number] // it stays in Written, since it may share its memory with others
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
		if o.At(at).Kind == KindRecord {
			*o.RecordAt(at) = Record{} // it may be large, and the rest of its segment may stay for long
		}
	}
	o.dropped = upTo
	o.raiseFloor(upTo+1, o.Len())
}
