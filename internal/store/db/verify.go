package db

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/sstable"

	"holdout/internal/storage/blockio"
	"holdout/internal/store/lsm"
)

// verifyReadAhead is how much of a table is read from the disk at a time. Pebble asks for one small block after another.
const verifyReadAhead = 1 << 20

func (d *DB) tables() (tables []lsm.Table) {
	if !d.users.TryRLock() {
		return nil
	}
	defer d.users.RUnlock()
	levels, err := d.pebble.SSTables()
	if d.Check(err) != nil {
		return nil
	}
	for _, info := range slices.Concat(levels...) {
		tables = append(tables, lsm.Table{Name: info.BackingSSTNum.String() + ".sst", Bytes: info.Size})
	}
	return tables
}

// verify reads a table's file from the disk, past Pebble's cache and the kernel's.
// One that a compaction has replaced since it was listed may be gone.
func (d *DB) verify(name string) error {
	if !d.users.TryRLock() {
		return nil // the name may be another database's by now
	}
	defer d.users.RUnlock()
	file, err := d.files.Open(d.files.PathJoin(d.Dir.Current(), name))
	if err == nil {
		err = d.tableFiles().ReadFile(blockio.Direct(file, verifyReadAhead), (*sstable.Reader).ValidateBlockChecksums)
	}
	if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(d.tables(), func(t lsm.Table) bool { return t.Name == name }) {
		return nil
	}
	return err
}

// verifyBesidePebble checks the files of accounts and the archives, as dataset.Archive describes.
func (d *DB) verifyBesidePebble(wanted func(name string) bool, pause func(bytes int) bool) error {
	for _, files := range d.accounts.each {
		if err := files.Verify(wanted, pause); err != nil {
			return err
		}
	}
	for _, archive := range d.archives.all {
		if err := archive.Verify(wanted, pause); err != nil {
			return err
		}
	}
	return nil
}

// VerifyFiles reads some of the files of data to their ends.
func (d *DB) VerifyFiles(ctx context.Context, suspect func(name string) bool) error {
	return d.VerifyFilesCounting(ctx, suspect, new(atomic.Uint64))
}

// VerifyFilesCounting is VerifyFiles, and adds the bytes to a counter as it reads them.
func (d *DB) VerifyFilesCounting(ctx context.Context, suspect func(name string) bool, read *atomic.Uint64) error {
	for _, t := range d.tables() {
		if ctx.Err() == nil && suspect(t.Name) {
			if err := d.verify(t.Name); err != nil {
				return Classify(err)
			}
			read.Add(t.Bytes)
		}
	}
	goOn := func(bytes int) bool {
		read.Add(uint64(bytes))
		return ctx.Err() == nil
	}
	if err := d.verifyBesidePebble(suspect, goOn); err != nil {
		return Classify(err)
	}
	return ctx.Err()
}

// VerifyAll checks every file of data against its checksums, and acts on any error.
// After each step it calls pace with the bytes that it has read, and stops if that returns false.
func (d *DB) VerifyAll(pace func(bytes int) bool) {
	for _, t := range d.tables() {
		if d.Check(d.verify(t.Name)) != nil || !pace(int(t.Bytes)) {
			break
		}
	}
	_ = d.Check(d.verifyBesidePebble(func(string) bool { return true }, pace))
}
