package lsm

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/damage"
	"holdout/internal/store/tablelist"
)

// A start compares the tables with the MANIFEST, while Pebble is open only for reading. The list of
// tables shows that a table is this database's, and this comparison shows that the MANIFEST is.

const (
	// NewestTablesCompared is how many listed tables a start reads, whatever the size of the database.
	// Another store's MANIFEST would have to agree in their first and last keys, and in the size of every table.
	NewestTablesCompared = 8
	// tablesAtOnce lets the disk work on the reads of several tables together.
	tablesAtOnce = 16
)

// ErrOtherBounds is the damage of a table that the MANIFEST describes differently.
var ErrOtherBounds = errors.New("does not begin and end where Pebble's MANIFEST says, so one of the two is another database's")

// Table is the file of one of Pebble's tables.
type Table struct {
	Name  string
	Bytes uint64
}

// Tables reads the files of a database's tables, past Pebble.
type Tables struct {
	Files   *tablelist.List
	Dir     string
	Options sstable.ReaderOptions
}

// DescribedTable is all that the MANIFEST says of a table.
type DescribedTable struct {
	Table
	pebble.TableInfo
	virtual bool // only a part of the file still counts, and the bounds are those of the part
}

// TablesOfManifest gives the newest first. Pebble's SSTables would fail as a whole if one file were missing.
func TablesOfManifest(open *pebble.DB) (tables []DescribedTable) {
	for _, level := range open.DebugCurrentVersion().Levels {
		for t := range level.All() {
			tables = append(tables, DescribedTable{Table{t.TableBacking.DiskFileNum.String() + ".sst", t.TableBacking.Size}, t.TableInfo(), t.Virtual})
		}
	}
	slices.SortFunc(tables, func(a, b DescribedTable) int { return cmp.Compare(b.FileNum, a.FileNum) })
	return tables
}

// EachTable gives the result of do for each table.
func EachTable(tables []DescribedTable, do func(rank int, t DescribedTable) error) []error {
	results := make([]error, len(tables))
	var workers sync.WaitGroup
	for worker := range min(tablesAtOnce, len(tables)) {
		workers.Go(func() {
			for rank := worker; rank < len(tables); rank += tablesAtOnce {
				results[rank] = do(rank, tables[rank])
			}
		})
	}
	workers.Wait()
	return results
}

// CompareWithManifest gives damage if a file is not the table that the MANIFEST describes, so that none
// of it may be read. A bad block in the right table is left to whoever reads it.
func (all Tables) CompareWithManifest(rank int, t DescribedTable) error {
	info, err := all.Files.Stat(all.Files.PathJoin(all.Dir, t.Name))
	switch {
	case err != nil:
		return err
	case uint64(info.Size()) != t.Bytes:
		return damage.Errorf("%s has %d bytes, and was written with %d", t.Name, info.Size(), t.Bytes)
	case rank >= NewestTablesCompared && all.Files.Has(t.Name):
		return nil
	}
	err = all.readTable(t.Name, t.compareBounds)
	if damage.Is(err) && !errors.Is(err, ErrOtherBounds) && !errors.Is(err, tablelist.ErrForeign) {
		return nil
	}
	return err
}

// compareBounds compares the first and last key, with their sequence numbers, unless a deleted range has set the bound.
func (t DescribedTable) compareBounds(reader *sstable.Reader) error {
	it, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return err
	}
	differs := func(key, bound pebble.InternalKey) bool {
		return !t.virtual && bound.Kind() != pebble.InternalKeyKindRangeDelete && (key.Trailer != bound.Trailer || !bytes.Equal(key.UserKey, bound.UserKey))
	}
	first := it.First()
	other := first != nil && differs(first.K, t.Smallest)
	err = it.Error() // the next seek would forget it
	if last := it.Last(); other || last != nil && differs(last.K, t.Largest) {
		err = damage.Errorf("%s %w", t.Name, ErrOtherBounds)
	}
	return errors.Join(err, it.Close())
}

// Adopt lists the tables that an earlier release wrote, or that a lost list had. It leaves to the next
// start a table whose ends are damaged, or else a good copy of it would be refused, and a list that finds the disk full.
func (all Tables) Adopt(tables []DescribedTable) error {
	names := map[string]bool{}
	for _, t := range tables {
		names[t.Name] = true
	}
	all.Files.Retain(names)
	unlisted := slices.DeleteFunc(tables, func(t DescribedTable) bool { return all.Files.Has(t.Name) })
	if len(unlisted) == 0 {
		return nil
	}
	err := cmp.Or(EachTable(unlisted, func(_ int, t DescribedTable) error {
		if err := all.readTable(t.Name, t.verifyEnds); err != nil {
			return err
		}
		return all.Files.Adopt(t.Name)
	})...)
	return errors.Join(err, all.Files.Save())
}

// verifyEnds checks all of a small table, and of a large one the blocks that lead to its first and last key.
func (t DescribedTable) verifyEnds(reader *sstable.Reader) error {
	if t.Bytes <= 1<<20 {
		return reader.ValidateBlockChecksums()
	}
	return t.compareBounds(reader)
}

// readTable opens a table's file, past Pebble's caches.
func (all Tables) readTable(name string, read func(*sstable.Reader) error) error {
	file, err := all.Files.Open(all.Files.PathJoin(all.Dir, name))
	if err != nil {
		return err
	}
	return all.ReadFile(file, read)
}

// ReadFile closes the file.
func (all Tables) ReadFile(file vfs.File, read func(*sstable.Reader) error) error {
	readable, err := sstable.NewSimpleReadable(checkedTable{file})
	if err != nil {
		return errors.Join(err, file.Close())
	}
	reader, err := sstable.NewReader(context.Background(), readable, all.Options)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(read(reader), reader.Close())
}
