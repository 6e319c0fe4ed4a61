// Package engine decides what commands mean. It does no I/O and reads no clock.
//
// All state is records under keys: client keys, accounts, ids and streams, each
// in a namespace of its own. A command goes through three steps:
//
//  1. Parse, at a gateway, checks it and packs it into a Command.
//  2. Missing lists the records that it needs and that a View lacks. The caller
//     fetches those and asks again, because a hold's record names its accounts.
//  3. An Executor, at the leader, runs it and gathers the changed records into
//     an Entry for the log. Or, if it only reads, Evaluate answers it anywhere.
//
// Stores apply an Entry's effects without understanding them, so a command runs
// once in the whole cluster, and no two sites can disagree about its outcome.
package engine

import (
	"math"
	"time"
)

// Limits on what clients may send and ask for.
const (
	MaxNameBytes  = 1 << 10  // a key, an account or an id
	MaxValueBytes = 1 << 20  // the value of a key
	MaxWeight     = 10_000   // keys or legs in a command or a transaction
	MaxBytes      = 64 << 20 // a command or a transaction in all, and likewise a reply
)

// Time is the log's time, in Unix nanoseconds. Each executed command has a
// stamp of its own, greater than all before it, so a Time also names a place in
// the history: that is what WATCH remembers.
type Time int64

// TimeOf converts a reading of a wall clock.
func TimeOf(t time.Time) Time { return Time(t.UnixNano()) }

func (t Time) add(d time.Duration) Time {
	if t > math.MaxInt64-Time(d) {
		return math.MaxInt64
	}
	return t + Time(d)
}

func (t Time) millis() int64 { return int64(t) / int64(time.Millisecond) }

// deadline is the last Unix millisecond in which a key or a hold is alive; zero
// means none. Redis accepts lifetimes that do not fit in a Time, hence the unit.
type deadline int64

// deadlineAfter is ms milliseconds after now, unless that overflows.
func deadlineAfter(now Time, ms int64) (deadline, bool) {
	return deadline(now.millis() + ms), ms <= math.MaxInt64-now.millis()
}

// due is the first Time past d, or zero if there is none.
func (d deadline) due() Time {
	if d == 0 || int64(d) >= Time(math.MaxInt64).millis() {
		return 0
	}
	return Time(d+1) * Time(time.Millisecond)
}

func (d deadline) passed(now Time) bool { return d != 0 && now.millis() > int64(d) }

// The first byte of a stored key is its namespace; the rest is a name.
const (
	NamespaceKey     = 'k' // client keys and their tombstones
	NamespaceAccount = 'a'
	NamespaceID      = 'i' // transfers and holds
	NamespaceStream  = 's'
	NamespaceReplies = 'r' // a stream's unconfirmed replies, a record for each batch
	NamespaceLayout  = 'l' // one record: see LayoutKey
)

// View is the state at one position, as far as it has been fetched.
type View interface {
	// Lookup gives the record under key, which is nil if there is none.
	// Nobody changes the bytes of a record, ever: replies refer to them.
	Lookup(key []byte) (value []byte, fetched bool)
}

// Records is a View of what was put into it. A nil value is a fetched absence.
type Records map[string][]byte

// Lookup implements View.
func (r Records) Lookup(key []byte) ([]byte, bool) {
	value, fetched := r[string(key)]
	return value, fetched
}
