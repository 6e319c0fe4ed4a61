package statements

import (
	"math"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
	"holdout/internal/store/damage"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// Snapshot is the archive at one moment. It keeps files open until it is closed.
type Snapshot struct{ version *pagefile.Version[runs] }

// Close lets go of the snapshot.
func (s Snapshot) Close() { s.version.Release() }

// End is above every block that Walk gives, or zero if the snapshot is empty.
func (s Snapshot) End() uint64 { return s.version.State.end() }

// Find finds nothing. No process asks for an entry by its key.
func (s Snapshot) Find([]dataset.Query, engine.Times) error { return nil }

// blockOf numbers the dataset's blocks by account, so that a walk can go on from the same place whatever has been merged meanwhile.
func blockOf(account uint64) uint64 { return account >> 1 }

// Walk visits each entry of a partition once, in the order of the accounts.
func (s Snapshot) Walk(p cluster.Partition, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	return s.WalkRecent(p, engine.Times{}, first, end, visit)
}

// WalkRecent leaves out the runs that have no entry from after the position, and nearly all older entries of the others: see recency.
func (s Snapshot) WalkRecent(p cluster.Partition, after engine.Times, first, end uint64, visit func(block uint64, key, value []byte) bool) error {
	return s.WalkOn(p, after, first, end, nil, visit)
}

// WalkOn reads no page that has only entries which were visited.
func (s Snapshot) WalkOn(p cluster.Partition, after engine.Times, first, end uint64, visited []byte, visit func(block uint64, key, value []byte) bool) error {
	span := accountSpan{firstOf(max(p.FirstHash(), first<<1)), min(lastHash(p), end<<1-1)}
	if first >= end {
		return nil
	}
	if last, ok := stored.ParseEntryKey(visited); ok && blockOf(last.Account) == first && last.Number > 0 && cluster.PartitionOfHash(last.Account) == p {
		span.from = stored.Entry{Account: last.Account, Number: last.Number - 1}
	}
	var cursors []*cursor
	for _, r := range s.version.State {
		if !r.void.Has(p) && r.top.Number > after.Postings {
			c, fences, err := r.cursorOver(span)
			if err != nil {
				return err
			}
			if r.low.Number <= after.Postings {
				c.recent = &recency{after.Postings, fences}
			}
			cursors = append(cursors, c)
		}
	}
	return walk(cursors, visit)
}

func lastHash(p cluster.Partition) uint64 { return (p + 1).FirstHash() - 1 }

// firstOf is the place at which an account's entries begin.
func firstOf(account uint64) stored.Entry {
	return stored.Entry{Account: account, Number: math.MaxUint64}
}

func (r *run) cursorOver(span accountSpan) (*cursor, []fence, error) {
	fences, err := r.fences()
	page, last := pageOf(fences, span.from), pageOf(fences, stored.Entry{Account: span.through})
	return &cursor{run: r.runData, page: page, end: last + 1, accounts: &span}, fences, err
}

func walk(cursors []*cursor, visit func(block uint64, key, value []byte) bool) error {
	var key, value []byte
	return interleave(cursors, func(entries []stored.Entry) bool {
		for _, e := range entries {
			key, value = e.AppendKey(key[:0]), e.AppendValue(value[:0])
			if !visit(blockOf(e.Account), key, value) {
				return false
			}
		}
		return true
	})
}

// WalkPastDamage knows from the fences which accounts a bad page had.
func (s Snapshot) WalkPastDamage(p cluster.Partition, visit func(key, value []byte) bool) (dataset.Losses, error) {
	from, through := p.FirstHash(), lastHash(p)
	var cursors []*cursor
	var lost []uint64
	unknown := false
	for _, r := range s.version.State {
		if r.void.Has(p) {
			continue
		}
		c, fences, err := r.cursorOver(accountSpan{firstOf(from), through})
		if damage.Is(err) {
			unknown = true
			continue
		} else if err != nil {
			return dataset.Losses{Unknown: true}, err
		}
		c.skipped = func(page int64) {
			low, high := from, through
			if page > 0 {
				low = max(low, fences[page-1].account)
			}
			if page < int64(len(fences)) {
				high = min(high, fences[page].account)
			}
			for group := low / stored.GroupAccounts; group <= high/stored.GroupAccounts; group++ {
				lost = append(lost, group*stored.GroupAccounts)
			}
		}
		cursors = append(cursors, c)
	}
	err := walk(cursors, func(_ uint64, key, value []byte) bool {
		goOn := visit(key, value)
		unknown = unknown || !goOn
		return goOn
	})
	if unknown || err != nil {
		return dataset.Losses{Unknown: true}, err
	}
	slices.Sort(lost)
	return dataset.Lost(slices.Compact(lost)), nil
}

// announcedRuns is how many runs' pages the disk is asked for at once. An account with many postings needs only the first few.
const announcedRuns = 32

// Before gives up to limit numbers of postings that may stand in an account's statement as of one position
// in the log. They are the highest below a number, in falling order. The caller must have the account's partition.
func (s Snapshot) Before(buffered dataset.Buffered, at engine.Times, account, number uint64, limit int) ([]uint64, error) {
	number = min(number, at.Postings+1)
	if limit == 0 || number <= 1 {
		return nil, nil
	}
	p, horizon := cluster.PartitionOfHash(account), time.Duration(at.PostingHorizon())
	var found []uint64
	for key, value := range buffered(p, stored.Entry{Account: account}.AppendKey(nil), stored.Entry{Account: account, Number: number}.AppendKey(nil), number) {
		e, _ := stored.ParseEntry(key, value)
		if len(found) == limit || e.Lapses() <= horizon {
			break
		}
		found = append(found, e.Number)
	}

	from := stored.Entry{Account: account, Number: number - 1}
	candidates := slices.DeleteFunc(slices.Clone(s.version.State), func(r *run) bool { return !r.mayHave(account) || r.low.Number >= number })
	f := finders.Get().(*finder)
	defer finders.Put(f)
	for i, r := range candidates {
		if len(found) == limit && found[limit-1] >= r.top.Number {
			break // and the later runs have only lower numbers
		}
		if i%announcedRuns == 1 {
			announce(candidates[i:min(i+announcedRuns, len(candidates))], from)
		}
		fences, err := r.fences()
		if err != nil {
			return nil, err
		}
		had := len(found)
		for page, last := pageOf(fences, from), pageOf(fences, stored.Entry{Account: account}); page <= last && len(found)-had < limit; page++ {
			entries, err := f.entriesOf(account, r, page)
			if err != nil {
				return nil, err
			}
			for _, e := range entries {
				if e.Number < number && e.Lapses() > horizon && len(found)-had < limit {
					found = append(found, e.Number)
				}
			}
		}
		if len(found) > had {
			slices.Sort(found)
			slices.Reverse(found)
			found = slices.Compact(found)
			found = found[:min(len(found), limit)]
		}
	}
	return found, nil
}

// From is Before for the lowest numbers from a given one on, in rising order. Their postings may have lapsed.
// It reads little more of a run than it could take, however many postings the account has.
func (s Snapshot) From(buffered dataset.Buffered, at engine.Times, account, from uint64, limit int) ([]uint64, error) {
	if limit == 0 {
		return nil, nil
	}
	var found []uint64
	end := at.Postings + 1 // of the numbers that may yet be among them
	keepLowest := func() {
		slices.Sort(found)
		if found = slices.Compact(found); len(found) >= limit {
			found, end = found[:limit], found[limit-1]
		}
	}
	// An account's entries are in falling order, so those that are wanted end at this place.
	place := stored.Entry{Account: account, Number: from}
	candidates := slices.DeleteFunc(slices.Clone(s.version.State), func(r *run) bool { return !r.mayHave(account) || r.top.Number < from })
	slices.Reverse(candidates) // the oldest runs come first, and rule out the others
	f := finders.Get().(*finder)
	defer finders.Put(f)
	for i, r := range candidates {
		if r.low.Number >= end {
			continue
		}
		if i%announcedRuns == 1 {
			announce(candidates[i:min(i+announcedRuns, len(candidates))], place)
		}
		fences, err := r.fences()
		if err != nil {
			return nil, err
		}
		had := len(found)
		for page, last := pageOf(fences, place), pageOf(fences, stored.Entry{Account: account, Number: end}); page >= last && len(found)-had < limit; page-- {
			entries, err := f.entriesOf(account, r, page)
			if err != nil {
				return nil, err
			}
			for _, e := range slices.Backward(entries) {
				if from <= e.Number && e.Number < end && len(found)-had < limit {
					found = append(found, e.Number)
				}
			}
		}
		if len(found) > had {
			keepLowest()
		}
	}
	if from < end {
		for key, value := range buffered(cluster.PartitionOfHash(account), place.AppendKey(nil), stored.Entry{Account: account, Number: end}.AppendKey(nil), end) {
			e, _ := stored.ParseEntry(key, value)
			found = append(found, e.Number)
		}
		keepLowest()
	}
	return found, nil
}

func announce(some runs, from stored.Entry) {
	for _, r := range some {
		if fences, err := r.fences(); err == nil && !r.isInMemory() { // the read will report the error
			r.Announce(r.First+pageOf(fences, from), 1)
		}
	}
}
