package db

import (
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/table"
	"holdout/internal/wire"
)

// cacheable picks the records that are read again and again. An id is asked for
// once, before it exists, and streams live in the leader's overlay.
func cacheable(key []byte) bool {
	return keyspace.IsClientKey(key) || len(key) > 0 && key[0] == engine.NamespaceAccount
}

// cachedForm abridges the record of a large value, which the table would leave out. A command
// that needs only its head is charged for no more, so it must not have the whole read from the disk.
func cachedForm(key, record []byte) []byte {
	const largeValueBytes = 4 << 10
	record, _ = schema.Abridge(key, record, largeValueBytes)
	return record
}

// suffices reports whether a record from the table has its value, if that is no longer than limit.
func suffices(key, record []byte, limit int) bool {
	omitted := schema.Omitted(key, record)
	return omitted == 0 || omitted > limit
}

// updateCache must come before the entry can be read. Every site does it, read
// or not, so that any copy can take over the reads at once.
func (d *DB) updateCache(e *wire.Applied, hashes []uint64, fed cluster.PartitionSet) {
	var effects [table.PrefetchBatch]*engine.Effect
	var picked [table.PrefetchBatch]uint64
	for next := 0; next < len(hashes); {
		n := 0
		for ; next < len(hashes) && n < len(picked); next++ {
			if cacheable(e.Effects[next].Key) && fed.Has(cluster.PartitionOfHash(hashes[next])) {
				effects[n], picked[n] = &e.Effects[next], hashes[next]
				n++
			}
		}
		d.table.Prefetch(picked[:n])
		for i, effect := range effects[:n] {
			d.table.Put(effect.Key, picked[i], cachedForm(effect.Key, effect.Value), e.Position.Index)
		}
	}
}

// cached looks in the table alone.
func (v *View) cached(space *[]byte, key []byte, hash uint64) (value []byte, ok bool) {
	if !cacheable(key) {
		return nil, false
	}
	return carve(v.DB.table, space, key, hash, v.At.Index)
}

// carve cuts the value of a cacheable key from the end of space.
func carve(t *table.Table, space *[]byte, key []byte, hash uint64, at logpos.Index) (value []byte, ok bool) {
	start := len(*space)
	grown, answer := t.Get(*space, key, hash, at)
	if *space = grown; answer == table.Found {
		value = grown[start:len(grown):len(grown)]
	}
	return value, answer != table.Unknown
}

// offerToCache tells the table what the disk had for a key that is in none of the segments.
func (v *View) offerToCache(key, value []byte) {
	if value != nil && cacheable(key) {
		v.DB.table.Offer(key, cluster.KeyHash(v.DB.Secret, key), cachedForm(key, value), v.At.Index)
	}
}

// firstWarmers is how many goroutines fill the table after a start. Until it is full each read costs thirty times as much,
// and one would get little time beside the fetch workers. More than half of the cores would leave those next to none.
func firstWarmers() int { return min(max(min(runtime.NumCPU(), runtime.GOMAXPROCS(0))/2, 2), 8) }

// gentleWarming is how long a store that nobody asks warms at half speed. Just after a start it replays
// as fast as it can into an empty buffer, and the table grows. It is short,
// since a site may be given the lead ten seconds after it has caught up. A store for which clients may be waiting leaves it out.
const gentleWarming = 10 * time.Second

// warm fills the table with some of the held partitions, accounts first. It gives up on one after
// reading as many bytes as its share of the table can hold; reads then choose the rest.
func (d *DB) warm(partitions cluster.PartitionSet, held, warmers, restPerWork int) {
	var left [cluster.Partitions]int64 // above zero as long as all goes well
	var compared cluster.PartitionSet
	for p := range partitions.All() {
		left[p] = d.table.MaxBytes() / int64(held)
		if size, ok := d.compared.whole(p, d.Partitions().Incarnation[p]); ok {
			left[p] -= size
			compared.Add(p)
		}
	}
	going := func(p cluster.Partition) bool { return left[p] > 0 }
	began := d.Clock.Monotonic()
	var load int64 // of the spans that were read before, in the table
	read := func(partitions cluster.PartitionSet, spanOf func(cluster.Partition) span) {
		partitions, first := Filter(partitions, going), true
		var group errgroup.Group
		group.SetLimit(warmers)
		for p := range partitions.All() {
			rest := restPerWork
			if !d.asked.Load() && !d.replay.short.Load() && d.Clock.Monotonic()-began < gentleWarming {
				rest = max(rest, 1)
			}
			if first { // the hash is secret, so the others are about as large
				var its int64
				left[p], its = d.warmSpan(p, spanOf(p), left[p], NewPacer(d.Clock, restPerWork))
				load, first = load+its*int64(partitions.Len()), false
				d.table.Reserve(load)
				continue
			}
			group.Go(func() error {
				left[p], _ = d.warmSpan(p, spanOf(p), left[p], NewPacer(d.Clock, rest))
				return nil
			})
			if !d.asked.Load() { // one at a time: the cores are better spent on catching up
				_ = group.Wait()
			}
		}
		_ = group.Wait()
	}
	read(partitions.Without(compared), keyspace.AccountSpan)
	read(partitions, keyspace.ClientSpan)
	d.table.Filled(Filter(partitions, going))
}

// warmSpan returns how many of the bytes are left, or zero if it did not finish. It also returns how much of the table it has filled.
func (d *DB) warmSpan(p cluster.Partition, s span, bytes int64, pacer *Pacer) (left, load int64) {
	v, err := d.viewForWarming(p)
	if err != nil {
		return 0, 0
	}
	defer v.Close()
	filler := d.table.NewFiller(v.At.Index)
	if v.Has(p) && !v.warm(s, filler, &bytes, pacer) { // one that was dropped is about to be forgotten
		bytes = 0
	}
	return bytes, filler.Load()
}

// viewForWarming leaves out the buffer if it can. The table has been told of those writes, and a replay leaves millions to sort.
func (d *DB) viewForWarming(p cluster.Partition) (*View, error) {
	floor, _ := d.ReadableRange()
	if v, err := d.ViewHolding(floor.Index, Only(p)); err == nil {
		return v, nil
	}
	return d.View(Latest)
}

// warm reports whether it got to the end of the span. The walk acts on any error.
func (v *View) warm(s span, filler *table.Filler, bytesLeft *int64, pacer *Pacer) bool {
	d, goOn := v.DB, true
	defer filler.Flush()
	err := v.Walk(s, func(path []byte, record Record) bool {
		pacer.Step()
		key := keyspace.KeyOfPath(path)
		filler.Add(key, cluster.KeyHash(d.Secret, key), cachedForm(key, record.Value))
		*bytesLeft -= int64(len(key) + len(record.Value))
		goOn = *bytesLeft > 0 && d.closing.Err() == nil
		return goOn
	})
	return goOn && err == nil
}

// readers lets one goroutine wait for those who were reading when it asked,
// without ever making a reader wait.
type readers struct{ current atomic.Pointer[atomic.Int64] }

// enter gives the count from which to take one on leaving.
func (r *readers) enter() *atomic.Int64 {
	for {
		count := r.current.Load()
		if count.Add(1); r.current.Load() == count {
			return count
		}
		count.Add(-1)
	}
}

func (r *readers) outwait(giveUp <-chan struct{}) bool {
	for earlier := r.current.Swap(new(atomic.Int64)); earlier.Load() > 0; {
		select {
		case <-giveUp:
			return false
		case <-time.After(time.Millisecond):
		}
	}
	return true
}
