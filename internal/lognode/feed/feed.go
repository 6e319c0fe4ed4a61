package feed

import (
	"slices"
	"time"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

const (
	// Window is the number of unanswered Applies. It is small so that, under
	// load, entries pile up behind it and travel together.
	Window = 4
	// MaxApplyBytes bounds the log that is read for one Apply. It is eight full entries, so a store that catches up
	// pays little for each message, and a full Window still takes little memory.
	MaxApplyBytes = 2 << 20
	// resendAfter is how long a store may make no progress before it is sent the same again.
	resendAfter = 300 * time.Millisecond
	// redundantVoters is how many sites must vote before a full store may give up its checkpoints. The site is then two losses away from being the last.
	redundantVoters = 3
	// KeepAlive is the longest that a store goes without hearing the log's base. An idle store so learns soon that it must copy from its peers.
	KeepAlive = 100 * time.Millisecond
)

// Log is a log that can name its entries in full.
type Log interface {
	protocol.Log
	Marked(logpos.Position) logpos.Position
	Lineage() logpos.Lineage
}

// feed decides what to send one store of the own site. It reads the log, and
// does no other I/O.
//
// Invariant: a store is sent only released entries, and only right after a
// position that it shares with the log, in term and mark as well as index.
type feed struct {
	log      Log
	decoded  *Decoded
	repaired logpos.Position // see cluster.Store.Repaired
	format   format.Version  // the active one

	report     wire.Report
	heard      bool
	sent       logpos.Position
	unanswered []logpos.Index // the end of each Apply under way
	probing    bool           // the last try timed out: send one Apply at a time
	waitingAt  voting.Time    // since when progress has been due
	spokeAt    voting.Time
}

// observe takes the store's latest report, which may be one seen before.
func (f *feed) observe(now voting.Time, r wire.Report) {
	old, first := f.report, !f.heard
	f.report, f.heard = r, true
	if r.Feed.Without(old.Feed).Len() > 0 {
		f.rewind() // it may have turned down what was cut to fewer partitions
	}
	if !first && r.Start == old.Start && r.Applied == old.Applied {
		return
	}
	f.probing, f.waitingAt = false, now
	f.unanswered = slices.DeleteFunc(f.unanswered, func(end logpos.Index) bool { return end <= r.Applied.Index })
	if r.Start != old.Start || r.Applied.Index <= old.Applied.Index || len(f.unanswered) == 0 {
		f.rewind()
	}
}

func (f *feed) rewind() { f.sent, f.unanswered = f.report.Applied, nil }

// next returns the Apply to send now, or nil.
func (f *feed) next(now voting.Time, released logpos.Index) (*wire.Apply, error) {
	if len(f.unanswered) > 0 && now-f.waitingAt > resendAfter {
		f.rewind()
		f.probing = true
	}
	apply := &wire.Apply{Base: f.log.Base().Index, Partitions: f.report.Feed}
	if f.report.Needs < f.repaired.Index {
		apply.Repaired = f.repaired.Index
	}
	if f.heard && f.report.Feed.Len() == 0 && f.report.Applied.Index == 0 {
		// A store that was just added has no use for the past. Told that it is
		// gone, it begins where its peers are, and spares the log reading it all.
		apply.Base = max(apply.Base, released)
	} else if f.report.Needs > 1 && f.mayPredateRepair(released) {
		// Told that the entries are gone, it copies everything from peers, or else begins again from the first entry.
		// A damaged database reports no flush, and is not judged until it has been mended.
		apply.Base, apply.TrueBase = f.repaired.Index, apply.Base
	} else if prev, known := f.logAt(f.sent.Index, released); f.heard && known && !f.contradicts(prev) {
		apply.Prev = prev // if the store is of a history that a recovery gave up, this is how it finds out
		if f.leadsTo(prev, f.report.Previous) {
			apply.Passed = f.report.Previous
		}
		if err := f.fill(now, apply, released); err != nil {
			return nil, err
		}
	}
	if len(apply.Entries) == 0 && now-f.spokeAt < KeepAlive {
		return nil, nil
	}
	f.spokeAt = now
	return apply, nil
}

// mayPredateRepair reports whether the store's database has neither reached its last repair nor begun after it. If it
// has any entry, it is an image of the disk from before. An empty one gets none until it has taken note of the repair.
// A repair that a forced recovery or a restore has undone is not in the log, and does not count.
func (f *feed) mayPredateRepair(released logpos.Index) bool {
	if f.report.Applied.Index >= f.repaired.Index || f.report.BegunAfter == f.repaired.Index {
		return false
	}
	at, known := f.logAt(f.repaired.Index, released)
	return known && at == f.repaired
}

// leadsTo reports whether the log came through an earlier position on its way to one of its own. It knows even if that is trimmed.
func (f *feed) leadsTo(own, earlier logpos.Position) bool {
	return earlier.Mark != 0 && logpos.History{End: own, Terms: f.log.Lineage()}.Compare(earlier) == logpos.Contained
}

// contradicts reports that the store has applied another entry than the log's, in the log's own era. It may then have
// the only copy of writes that the log has lost, so it is told nothing that would make it start over.
func (f *feed) contradicts(prev logpos.Position) bool {
	return f.sent.Index != 0 && f.sent != prev && f.sent.Term.Era() == f.log.Last().Term.Era()
}

// logAt is the log's position at a store's index, if that is released and not trimmed.
func (f *feed) logAt(i, released logpos.Index) (logpos.Position, bool) {
	if !wire.Reaches(i, f.log.Base().Index) {
		return logpos.Position{}, false
	}
	i = max(i, 1)
	term, err := f.log.Term(i)
	return f.log.Marked(logpos.Position{Term: term, Index: i}), err == nil && i <= released
}

// fill adds to an Apply the entries that are due, if the window has room.
func (f *feed) fill(now voting.Time, apply *wire.Apply, released logpos.Index) error {
	full := len(f.unanswered) >= Window || f.probing && len(f.unanswered) > 0
	shared := f.sent.Index == 0 || f.sent == apply.Prev
	if full || !shared || apply.Prev.Index == released || f.mayPredateRepair(released) {
		return nil
	}
	entries, err := f.log.Entries(apply.Prev.Index+1, released+1, MaxApplyBytes)
	if protocol.IsTrimmed(err) {
		return nil
	} else if err != nil {
		return wal.StopError("read", err)
	}
	if apply.Entries, err = f.decoded.cutAll(entries, apply.Partitions, f.format); err != nil {
		return err
	}
	for i := range apply.Entries {
		applied := &apply.Entries[i]
		applied.Position = f.log.Marked(applied.Position)
		f.sent = applied.Position
	}
	if len(f.unanswered) == 0 {
		f.waitingAt = now
	}
	f.unanswered = append(f.unanswered, f.sent.Index)
	return nil
}

// Diverged reports whether a store has applied an entry that the log's released part contradicts.
func Diverged(log Log, released logpos.Index, applied logpos.Position) bool {
	if applied.Index == 0 || applied.Index > released {
		return false
	}
	term, err := log.Term(applied.Index)
	return err == nil && log.Marked(logpos.Position{Term: term, Index: applied.Index}) != applied
}
