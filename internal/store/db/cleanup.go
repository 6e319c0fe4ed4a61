package db

import (
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storeconf"
)

const (
	// archiveCompactionBytesPerSecond gets through 200 GB in under four hours.
	archiveCompactionBytesPerSecond = 16 << 20
	cleanupRestPerWork              = 2
	// expiryEntriesPerBatch bounds the deletions from the due index that are held in memory.
	expiryEntriesPerBatch = 8192
)

// cleanUp works in the background after the partition state has changed. It clears stale partitions, warms the table
// for new ones, and compacts the archives. One goroutine does all three, so that none can bring back what another has
// removed.
func (d *DB) cleanUp() {
	defer close(d.cleanedUp)
	var warm cluster.PartitionSet
	warmers, warmersRest := firstWarmers(), 0
	for pause := time.Duration(0); clock.Sleep(d.closing, pause) && d.Quarantined() == nil; {
		parts := d.Partitions()
		// The buffer may have effects on a stale partition until Pebble has passed the drop.
		passed := logpos.Index(d.committed.Load())
		if ripe := Filter(parts.Stale, func(p cluster.Partition) bool { return parts.Since[p] <= passed }); ripe.Len() > 0 {
			if warm = warm.Without(ripe); d.Check(d.clear(ripe)) != nil {
				return
			}
		}
		// A rebuild warms each partition as it arrives. The site votes as soon as the last
		// has, and may have to lead at once, so the table must not be empty then.
		if cold := parts.Readable(d.Applied().Index).Without(warm); cold.Len() > 0 {
			d.warm(cold, parts.Held.Union(parts.Assigned).Len(), warmers, warmersRest)
			warm = warm.Union(cold)
		}
		if warm.Len() > 0 && !parts.Rebuilding {
			warmers, warmersRest = 1, 1 // what arrives later must not take the cores from the readers
		}
		d.warmed.Store(new(warm))
		if !d.holdsIndexed.Load() && d.Check(d.indexOlderHolds()) != nil {
			return
		}
		read, err := d.compactArchives()
		if d.Check(err) != nil {
			return
		}
		if pause = storeconf.PollEvery; read > 0 {
			pause = time.Duration(read) * time.Second / archiveCompactionBytesPerSecond
		}
	}
}

// clear removes every trace of stale partitions, after which they may arrive again.
func (d *DB) clear(partitions cluster.PartitionSet) error {
	if !d.tableUsers.outwait(d.closing.Done()) {
		return ErrClosing
	}
	d.table.Forget(partitions, NewPacer(d.Clock, cleanupRestPerWork).pause)
	if err := d.seal(); err != nil { // so that no crash leaves them held, with a part gone
		return err
	}
	for p := range partitions.All() {
		if err := d.clearExpiryEntries(p); err != nil {
			return err
		}
	}

	d.committing.Lock()
	defer d.committing.Unlock()
	b, filters := d.newBatch(0), *d.keyFilters.Load()
	for p := range partitions.All() {
		for kind := range filters {
			filters[kind][p] = nil
		}
		d.voidPostingSums(p)
		if err := d.deleteSpan(b, keyspace.WholeSpan(p)); err != nil {
			return err
		}
	}
	d.keyFilters.Store(&filters)
	for _, archive := range d.archives.all {
		archive.change(func() { archive.Drop(partitions) })
	}
	for _, files := range d.accounts.each {
		files.Drop(partitions)
	}
	if err := d.commitLocked(b, true); err != nil {
		return err
	}
	d.deleted.Store(true)
	Signal(d.accountsChanged) // files may now be mostly dead
	d.Amend(func(parts *PartitionState) { parts.Stale = parts.Stale.Without(partitions) })
	return nil
}

// clearExpiryEntries deletes a partition's entries in the index of what is due, and in that of open holds. The sweep
// would delete the former too, but only once they are due, which may be years away.
func (d *DB) clearExpiryEntries(p cluster.Partition) error {
	v, err := d.View(Latest)
	if err != nil {
		return err
	}
	defer v.Close()
	b := d.pebble.NewBatch()
	defer b.Close()
	var key []byte
	var failed error
	pacer := NewPacer(d.Clock, cleanupRestPerWork)
	err = v.Walk(keyspace.PartitionSpan(p), func(path []byte, found Record) bool {
		if pacer.Step(); found.Due != 0 {
			key = appendExpiryKey(key[:0], queueOf(path, found), found.Due, path)
			_ = b.Delete(key, nil)
		}
		if schema.IsOpenHold(keyspace.KeyOfPath(path), found.Value) {
			if key = d.appendHoldEntry(key[:0], keyspace.KeyOfPath(path), found.Value); len(key) > 0 {
				_ = b.Delete(key, nil)
			}
		}
		if b.Count() >= expiryEntriesPerBatch {
			failed = b.Commit(pebble.NoSync)
			b.Reset()
		}
		return failed == nil && d.closing.Err() == nil
	})
	if err != nil || failed != nil {
		return errors.Join(err, failed)
	}
	return b.Commit(pebble.NoSync)
}

// compactArchives does one step of each archive's compaction, and returns how many bytes it has read.
func (d *DB) compactArchives() (sum int, err error) {
	for number := range datasets {
		read, err := d.compactArchive(number)
		if err != nil {
			return 0, err
		}
		sum += read
	}
	return sum, nil
}

func (d *DB) compactArchive(number int) (int, error) {
	archive := &d.archives.each[number]
	var needed bool
	if archive.change(func() { needed = archive.NeedsCompaction(d.FreeSpace) }); !needed {
		return 0, nil
	}
	records, read, done, err := archive.Compact()
	if err != nil {
		return 0, err
	}
	d.committing.Lock()
	defer d.committing.Unlock()
	archive.milestones.forget()
	b := d.newBatch(0)
	b.archived[number] = records
	if err := d.commitLocked(b, false); err != nil {
		return 0, err
	}
	archive.change(done)
	d.unsealed.Store(true)
	return read, nil
}
