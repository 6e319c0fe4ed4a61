package db

import (
	"cmp"
	"errors"

	"holdout/internal/cluster"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/pace"
)

// Releases up to 1.3.0 kept accounts in Pebble. Such a database opens as it is: every change goes to the files, and a read
// falls through to Pebble. The database in use is then converted while it serves, a few partitions at a time. There is no way back.
//
// Invariant: the batch that deletes a partition's accounts from Pebble has the manifest that lists their image, which has
// been synced, read back and compared. A view takes Pebble first and the files second, so it never lacks both.

// Unconverted is the followed partitions that still have accounts or opening balances in Pebble.
func (d *DB) Unconverted() (left cluster.PartitionSet) {
	d.WhileOpen(func() {
		for _, files := range d.accounts.each {
			left = left.Union(d.Partitions().Followed().Without(files.Converted()))
		}
	})
	return left
}

// convertAccounts takes the next step, and reports whether there was one. It adds data for a while, so it leaves the disk's reserve alone.
func (d *DB) convertAccounts() (worked bool, err error) {
	for number, files := range d.accounts.each {
		if files.Converted() == cluster.AllPartitions() {
			continue
		}
		spanOf := func(p cluster.Partition) span { return keyspace.NamespaceSpan(p, filedKinds[number].namespace) }
		source := func(p cluster.Partition, visit func(key, value []byte) error) error {
			return d.readUnconverted(spanOf(p), visit)
		}
		var uncommitted error
		err := files.Convert(d.pacedWork(pace.NewPacer(d.closing, conversionUrgency), d.Room), source, func(install func() cluster.PartitionSet) {
			uncommitted = d.commitImages(install, spanOf)
		})
		if files.Converted() == cluster.AllPartitions() {
			d.Log.Info("has moved one kind of record from Pebble into files of its own", "kind", filedKinds[number].Name())
		}
		return true, cmp.Or(uncommitted, err)
	}
	return false, nil
}

func (d *DB) readUnconverted(s span, visit func(key, value []byte) error) (failure error) {
	it, err := d.pebble.NewIter(nil)
	if err != nil {
		return err
	}
	var encoded []byte
	err = walkPebble(it, s, func(path []byte, r Record) bool {
		encoded = r.Append(encoded[:0])
		failure = visit(path[filedHeadBytes:], encoded)
		return failure == nil
	})
	return errors.Join(failure, err, it.Close())
}

func (d *DB) commitImages(install func() cluster.PartitionSet, spanOf func(cluster.Partition) span) error {
	d.committing.Lock()
	defer d.committing.Unlock()
	defer d.deleted.Store(true)
	b := d.newBatch(0)
	b.savesAccounts = true
	return d.fillAndCommitLocked(b, false, func() error {
		for p := range install().All() {
			if err := d.deleteSpan(b, spanOf(p)); err != nil {
				return err
			}
		}
		return nil
	})
}
