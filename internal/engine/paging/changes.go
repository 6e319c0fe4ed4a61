package paging

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/command"
	"holdout/internal/engine/logclock"
)

// From format.Sixth the leader need not turn down pages that were read ahead of a write. It answers their confirmation with the
// present state of all that has been written since the oldest page, and the gateway revises its reply.
//
// Invariant: a confirmation that succeeds gives all that the exact reply needs. The commands behind it have run by then, so
// the pages cannot be read again. The leader thus defers it whenever the gateway could fall short.

// Changes is the leader's answer.
type Changes struct {
	At    logclock.Time // the confirmation's stamp
	List  []Change
	Bytes int // as they travelled
}

// Change is the state of one key, account or hold.
type Change struct {
	Key    []byte
	Exists bool
	Record []byte // of an open hold
}

// ChangesOf reports false for a malformed reply. The result refers to the reply.
func ChangesOf(reply *command.Reply) (c Changes, ok bool) {
	if reply.Kind != command.KindArray || len(reply.Items) != 2 {
		return c, false
	}
	c.At, c.Bytes = logclock.Time(reply.Items[0].Int), len(reply.Items[1].Text)
	r := codec.NewReader(reply.Items[1].Text)
	for r.Len() > 0 && r.Err() == nil {
		change := Change{Key: r.Bytes(), Exists: r.Bool(), Record: r.Bytes()}
		if len(change.Key) == 0 {
			return c, false
		}
		c.List = append(c.List, change)
	}
	return c, r.Finish() == nil
}

// Question is a confirmation that asks for changes, as the leader sees it.
type Question struct {
	mostBytes   int // that its gateway has paid for
	since       logclock.Time
	first, last uint64

	expiries command.List // of keys: see Listing.expiries

	// Of holds.
	Digest        int64
	after, lastID []byte // the page has the ids between them; without the second, all after the first
	spare         int    // so many of its holds may end before it is too short
}

// AskForChanges makes a command that is answered with Changes of up to so many bytes, or else is deferred.
func (l *Listing) AskForChanges(ofAccounts bool, mostBytes int) command.Command {
	d := command.Draft{Code: command.OpUnchanged, Flags: command.FlagChanges, Numbers: []int64{int64(mostBytes), int64(l.since)}}
	if l.payer != nil {
		d.Code, d.Names, d.Values = command.OpSameAccount, [][]byte{l.payer[1:]}, [][]byte{l.holds.After, l.holds.Last}
		d.Numbers = append(d.Numbers, l.digest, int64(l.holds.Spare))
		return d.Pack()
	}
	if ofAccounts {
		d.Flags |= command.FlagAccounts
	}
	d.Numbers = append(d.Numbers, int64(l.first), int64(l.last))
	previous := l.since.Millis()
	for _, at := range l.expiries {
		d.Numbers, previous = append(d.Numbers, at.Millis()-previous), at.Millis()
	}
	return d.Pack()
}

// QuestionOf reverses AskForChanges. The hash is that of the payer, if the question is of holds.
func QuestionOf(o command.Operation, payerHash uint64) Question {
	q := Question{mostBytes: int(o.Numbers.Number()), since: logclock.Time(o.Numbers.Number()), first: payerHash, last: payerHash, spare: math.MaxInt}
	if o.Code == command.OpUnchanged {
		q.first, q.last = uint64(o.Numbers.Number()), uint64(o.Numbers.Number())
		q.expiries = o.Numbers
		return q
	}
	q.Digest = o.Numbers.Number()
	spare := o.Numbers.Number()
	if q.after, q.lastID = o.Values.Bytes(), o.Values.Bytes(); len(q.lastID) > 0 {
		q.spare = int(spare)
	}
	return q
}

// NoChanges is the answer if the pages are known to be true.
func NoChanges(now logclock.Time) command.Reply { return changesReply(now, nil) }

func changesReply(now logclock.Time, list []byte) command.Reply {
	return command.Array(command.Integer(int64(now)), command.Bulk(list))
}

// Answer gives the Changes, or a deferral. If only their length is in the way, that is its Need.
// It calls meetEnd with each time since which the revised reply will show a key as gone.
func (r *RecentWrites) Answer(q Question, now logclock.Time, meetEnd func(logclock.Time)) command.Reply {
	if q.since < r.After {
		return command.Need{}.Deferral()
	}
	var list []byte
	var ends []logclock.Time
	listed := map[string]bool{}
	for w := range r.since(q.since, q.first, q.last) {
		key := w.key()
		if listed[string(key)] || bytes.Compare(key, q.after) <= 0 || len(q.lastID) > 0 && bytes.Compare(key, q.lastID) > 0 {
			continue
		}
		listed[string(key)] = true
		if w.EndsAt <= now {
			ends = append(ends, w.EndsAt)
		}
		list = codec.AppendBytes(codec.AppendBool(codec.AppendBytes(list, key), w.EndsAt > now), w.record())
		if len(list) > command.MostChangeBytes || len(ends) > q.spare {
			return command.Need{}.Deferral()
		}
	}
	if len(list) > q.mostBytes {
		return command.Need{Total: len(list)}.Deferral()
	}
	for _, at := range ends {
		meetEnd(at)
	}
	q.meetExpiries(now, meetEnd)
	return changesReply(now, list)
}

// meetExpiries assumes the worst if all that the question could name have passed.
func (q Question) meetExpiries(now logclock.Time, meetEnd func(logclock.Time)) {
	named, millis := q.expiries.Left, q.since.Millis()
	for q.expiries.Left > 0 {
		if millis += q.expiries.Number(); millis > now.Millis() {
			return
		}
		meetEnd(logclock.Time(millis) * logclock.Time(time.Millisecond))
	}
	if named >= mostNamedExpiries {
		meetEnd(logclock.Time(now.Millis()) * logclock.Time(time.Millisecond))
	}
}

// KeysAfter revises the listing of a SCAN or a count. It gives the number of its keys and, unless it only counts, the keys.
func (l *Listing) KeysAfter(c Changes) (count int, keys [][]byte) {
	type hashed struct {
		hash uint64
		*Change
	}
	changes := make([]hashed, len(c.List))
	for i := range c.List {
		changes[i] = hashed{l.secret.Hash(c.List[i].Key), &c.List[i]}
	}
	slices.SortFunc(changes, func(a, b hashed) int { return cmp.Compare(a.hash, b.hash) })
	take := func(key []byte) {
		if count++; l.scan != nil {
			keys = append(keys, key)
		}
	}
	takeChangesUpTo := func(hash uint64) (hasThat bool) {
		for ; len(changes) > 0 && changes[0].hash <= hash; changes = changes[1:] {
			if hasThat = changes[0].hash == hash; changes[0].Exists && l.Wants(changes[0].Key) {
				take(changes[0].Key)
			}
		}
		return hasThat
	}
	for i, row := range l.rows {
		switch {
		case takeChangesUpTo(row.hash) || row.endsAt <= c.At:
		case l.scan == nil:
			take(nil)
		default:
			take(l.Keys[i])
		}
	}
	takeChangesUpTo(math.MaxUint64)
	return count, keys
}
