package db

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/paging"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

const (
	// maxFetchedBytes has room for the values of the largest reply, in their
	// records. A single record is sent whatever its size: nobody can ask for less.
	maxFetchedBytes = engine.MaxBytes + engine.MaxBytes/16
	maxScanKeys     = 10_000
	// With more keys, the names of their holds' accounts could make an answer too large for a frame.
	maxKeysWithAccounts = 4096
	// bytesPerRead of a large value take about as long as one read of a small one.
	bytesPerRead = 32 << 10
	// usualAccountBytes is enough for the record of most accounts.
	usualAccountBytes = 16
)

// Read answers a Fetch whose index has been applied. It calls onward after every
// few keys that it had to look for on disk, and gives up if that fails.
func (d *DB) Read(f *wire.Fetch, onward func() error) (*wire.Fetched, error) {
	if !f.Heavy { // the log's own checks are among those
		d.noteAsked()
	}
	at := Latest
	if f.Exact {
		at = f.At
	}
	asksForHolds := f.Postings != nil && f.Postings.Kind == wire.StepHolds
	if asksForHolds && !d.holdsIndexed.Load() { // before the view is opened, which must have the whole index
		return nil, errHoldsNotIndexed
	}
	defer d.tableUsers.enter().Add(-1)
	v, err := d.View(at)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	if v.At.Index < f.At {
		return nil, BehindError(v.At.Index, f.At)
	}

	answer := new(answerTo(f, v.At))
	if f.Scan != nil {
		return answer, v.scan(f, answer)
	}
	if asksForHolds {
		return answer, v.readHolds(f.Postings, answer, onward)
	}
	if f.Postings != nil {
		return answer, v.readPostings(f.Postings, answer)
	}
	answer.Slots = f.Slots
	if answer.Values, err = v.lookUp(f, onward); err == nil && !f.Exact && !f.Heavy {
		err = v.addAccountsOfHolds(f, answer, onward)
	}
	if err == errTooLarge {
		return &wire.Fetched{ID: f.ID, TooLarge: true, At: v.At.Index}, nil
	}
	return answer, err
}

func (d *DB) noteAsked() {
	if !d.asked.Load() {
		d.asked.Store(true)
	}
}

// answerTo has no values yet.
func answerTo(f *wire.Fetch, at AppliedState) wire.Fetched {
	return wire.Fetched{ID: f.ID, At: at.Index, Term: at.Term, Mark: at.Mark, Times: at.Times, Present: f.Present}
}

// addAccountsOfHolds adds those that this store has. That spares the leader a
// second round trip, which matters when it has had to ask another site.
func (v *View) addAccountsOfHolds(f *wire.Fetch, answer *wire.Fetched, onward func() error) error {
	if len(f.Keys) > maxKeysWithAccounts {
		return nil
	}
	for i, value := range answer.Values {
		if !keyspace.IsID(f.Keys[i]) || !schema.Sound(f.Keys[i], value) {
			continue
		}
		for _, account := range schema.AccountsOfHold(f.Keys[i], value) {
			if v.Has(cluster.PartitionOf(v.DB.Secret, account)) {
				answer.Keys = append(answer.Keys, account)
			}
		}
	}
	accounts, err := v.lookUp(&wire.Fetch{Keys: answer.Keys}, onward)
	answer.Values = append(answer.Values, accounts...)
	return err
}

var errTooLarge = errors.New("the values pass the size limit")

// NotOwnedError says that a view lacks a partition.
func NotOwnedError(p cluster.Partition) error {
	return fmt.Errorf("the store does not own partition %d at this position", p)
}

// lookUp reads keys, and gives up once their values pass maxFetchedBytes.
func (v *View) lookUp(f *wire.Fetch, onward func() error) ([][]byte, error) {
	type miss struct {
		path []byte
		slot int
	}
	var blocks []blockMiss
	keys := f.Keys
	values, size := make([][]byte, len(keys)), 0
	var misses []miss
	var paths []byte
	var searches [DatasetCount]archiveSearch
	space := make([]byte, 0, usualAccountBytes*len(keys))
	for i, hash := range hashAhead(v.DB.Secret, len(keys), func(i int) []byte { return keys[i] }, v.prefetch) {
		key := keys[i]
		if p := cluster.PartitionOfHash(hash); !v.Has(p) {
			return nil, NotOwnedError(p)
		}
		if value, ok := v.cached(&space, key, hash); ok && suffices(key, value, f.Limit(i)) {
			values[i], size = value, size+len(value)
			continue
		}
		if isBlockQuery(key) {
			blocks = append(blocks, blockMiss{key, i})
			continue
		}
		start := len(paths)
		paths = keyspace.AppendPath(paths, key, hash)
		if r, ok := v.buffered.Find(paths[start:], hash); ok {
			values[i], _ = schema.Abridge(key, r.Value, f.Limit(i))
			size += len(values[i])
			continue
		}
		if number, ok := datasetOfKey(key); ok {
			searches[number].add(key, hash, i, len(keys))
		}
		if v.mayHaveStored(paths[start:], hash) {
			misses = append(misses, miss{paths[start:], i})
		}
	}

	tooLarge := func() bool { return size > maxFetchedBytes && len(keys) > 1 }
	slices.SortFunc(misses, func(a, b miss) int { return bytes.Compare(a.path, b.path) })
	reads := 0 // of blocks, in this step
	for _, m := range misses {
		if reads >= recordsPerStep {
			if err := onward(); err != nil {
				return nil, err
			}
			reads = 0
		}
		r, err := v.stored(m.path)
		if err != nil {
			return nil, err
		}
		reads += 1 + len(r.Value)/bytesPerRead
		value, _ := schema.Abridge(keys[m.slot], r.Value, f.Limit(m.slot))
		if size += len(value); tooLarge() {
			break
		}
		values[m.slot] = bytes.Clone(value)
		v.offerToCache(keys[m.slot], r.Value)
	}
	if len(blocks) > 0 && !tooLarge() {
		if err := v.findBlocks(blocks, values, func(bytes int) bool { size += bytes; return !tooLarge() }, onward); err != nil {
			return nil, err
		}
	}
	if tooLarge() {
		return nil, errTooLarge
	}
	return values, v.findArchived(&searches, values, onward)
}

// scan lists client keys in hash order. It runs on through the store's later
// partitions, so that a SCAN of a small database takes a round trip for each
// store and not for each partition. Next becomes a cursor, so keys that share
// one go into the same answer.
func (v *View) scan(f *wire.Fetch, answer *wire.Fetched) error {
	s := f.Scan
	if p := cluster.PartitionOfHash(s.From); !v.Has(p) {
		return NotOwnedError(p)
	}
	if s.Accounts {
		return v.scanAccounts(s, answer)
	}
	limit, size, full := min(max(s.Limit, 1), maxScanKeys), 0, false
	var lastHash uint64
	visit := func(path []byte, r Record) bool {
		key := keyspace.KeyOfPath(path)
		hash := cluster.KeyHash(v.DB.Secret, key)
		if full = (len(answer.Keys) >= limit || size >= paging.MaxPageBytes) && (hash^lastHash)>>wire.ScanSlackBits != 0; full {
			answer.Next = hash
			return false
		}
		answer.Keys = append(answer.Keys, bytes.Clone(key))
		value, _ := schema.Abridge(key, r.Value, f.Limit(0))
		answer.Values = append(answer.Values, bytes.Clone(value))
		lastHash, size = hash, size+len(key)+len(r.Value)
		return true
	}
	for from := s.From; ; from = answer.Next {
		answer.Next = (cluster.PartitionOfHash(from) + 1).FirstHash() // wraps to 0 after the last
		if err := v.Walk(keyspace.ScanSpan(from), visit); err != nil {
			return err
		}
		if full || answer.Next == 0 || !v.Has(cluster.PartitionOfHash(answer.Next)) {
			return nil
		}
	}
}

// A store counts as stalled if one step of a read takes too long, and writes are refused if no other store can stand in.
// So a step must be short even on a disk that is out of operations a second.
const (
	// recordsPerStep is for accounts and keys, each of which may need the disk.
	recordsPerStep = 4
	// ReadsPerStep is for the archives and the indexes, where filters or shared blocks spare most of the reads.
	ReadsPerStep = 256
)
