// Package expanded takes a released log entry to the records that it changes, at a log and at each store. It does no I/O.
//
// Most records follow from an entry's postings (logentry.EntryPostings), and take three times their room. So postings
// travel to a store in a folded form, which its redo log keeps as it arrived: see share.go. The store unfolds them (records.go).
//
// Invariant: whichever way an entry takes, its effects are those that logentry.DecodeEntry gives, with each block of
// postings replaced by its stored.Records.
package expanded

import (
	"fmt"
	"slices"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// MostAhead is how many entries may be expanded on other goroutines while one is applied or sent. Expanding takes about as long as applying.
const MostAhead = 2

// WorthAhead is that number for some entries, or zero if they are so small that a hand-off would cost more than it saves.
// A backlog, as after a restart, is worth it with smaller entries, since everything waits for its end and the other goroutines stay awake.
func WorthAhead(entries, bytes int) int {
	const leastBytes = 32 << 10 // some 300 payments, or 150 µs
	const backlogBytes, leastBytesInBacklog = 512 << 10, 2 << 10
	if bytes < entries*leastBytes && (bytes < backlogBytes || bytes < entries*leastBytesInBacklog) {
		return 0
	}
	return MostAhead
}

// Entry is a log's view of one entry. Goroutines may share it. The zero value has no effects.
type Entry struct {
	secret   keyhash.Secret
	times    engine.Times
	writes   uint64
	explicit []engine.Effect // those that the log carries, without the blocks
	hashes   []uint64        // of their keys

	postings logentry.EntryPostings
	count    int                  // of those
	stripes  cluster.PartitionSet // that keep them

	deriving sync.Once
	implied  impliedEffects
	failure  error // of deriving those
}

// Decode reads the data of a sequencer's entry, but not yet its postings. The result refers to the data.
func Decode(data []byte, secret keyhash.Secret) (*Entry, error) {
	logged, err := logentry.DecodeExplicit(data)
	if err != nil {
		return nil, err
	}
	e := &Entry{secret: secret, times: logged.Times, writes: logged.Writes, postings: logged.OwnPostings(), explicit: logged.Effects[:0], hashes: make([]uint64, 0, len(logged.Effects))}
	for _, effect := range logged.Effects {
		if _, isBlock := posting.ParseKey(effect.Key); !isBlock {
			e.explicit, e.hashes = append(e.explicit, effect), append(e.hashes, cluster.KeyHash(secret, effect.Key))
			continue
		}
		header, err := posting.ReadHeader(effect.Value)
		if err != nil {
			return nil, fmt.Errorf("block of postings: %w", err)
		}
		e.count, e.stripes = e.count+int(header.Count), e.stripes.Union(stripesOf(header))
	}
	return e, nil
}

// drafts are where effects are derived, before they are copied into memory of the right size. Nothing tells that
// size beforehand, and fresh memory would have to be cleared, and copied again when it turned out too small.
var drafts = sync.Pool{New: func() any { return new(impliedEffects) }}

// derive works out the implied effects, once for all who need them.
func (e *Entry) derive() (*impliedEffects, error) {
	e.deriving.Do(func() {
		l := drafts.Get().(*impliedEffects)
		l.items, l.data = l.items[:0], l.data[:0]
		e.failure = l.derive(e.postings, e.secret, cluster.AllPartitions())
		l.dropReplaced(e.explicit, e.hashes)
		e.implied = impliedEffects{items: slices.Clone(l.items), data: slices.Clone(l.data)}
		if cap(l.data)+cap(l.items)*usualBytes <= mostReusedBytes {
			drafts.Put(l)
		}
	})
	return &e.implied, e.failure
}

// ReadRecords fills in r as a log's memory takes it: without a position, the blocks and the index of statements.
func (e *Entry) ReadRecords(r *Records) error {
	implied, err := e.derive()
	if err != nil {
		return err
	}
	r.begin(&wire.Applied{Times: e.times, Writes: e.writes, Effects: e.explicit})
	r.Hashes = append(r.Hashes, e.hashes...)
	r.addImplied(implied)
	return nil
}
