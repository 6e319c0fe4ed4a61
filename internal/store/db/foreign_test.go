package db

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/store/tablelist"
)

// namesake is a closed database, whose files have the same names and sizes as another's.
type namesake struct {
	*testing.T
	env    storeconf.Environment
	files  map[string][]byte
	newest string // of its tables, which has the account
	path   []byte // of the account
}

// newNamesake surrounds the account with so many bytes on each side, which are the same in every namesake.
func newNamesake(t *testing.T, account int, balance string, padding int) namesake {
	k := storetest.Key(engine.NamespaceAccount, account)
	n, disk := namesake{T: t, path: keyspace.AppendPath(nil, k, cluster.KnownSecret.Hash(k))}, vfs.NewMem()
	d, err := openOnly(t, disk)
	n.must(err)
	b, noise := d.newBatch(0), rand.NewChaCha8([32]byte{})
	b.set(n.path, Record{Value: []byte(balance)}.Append(nil)) // in Pebble, as before a conversion
	for i := range padding >> 10 {
		value := make([]byte, 1<<10)
		noise.Read(value)
		b.set([]byte{keyspace.RecordTag - 1, byte(i)}, value)
		b.set([]byte{keyspace.RecordTag + 1, byte(i)}, value)
	}
	n.must(errors.Join(d.commit(b, true), d.pebble.Flush()))
	for _, table := range d.tables() {
		n.newest = max(n.newest, table.Name)
	}
	n.must(errors.Join(d.initialize(AppliedState{}, d.Partitions()), d.Close(true))) // so that a corrupt database can do without that table
	n.env, n.files = d.Environment, storetest.Contents(disk, "/data")
	return n
}

// namesakes gives two databases whose tables all have the same sizes. That can take
// another try, because the nonce is compressed with the other properties.
func namesakes(t *testing.T, otherAccount, padding int) (own, other namesake) {
	for range 100 {
		own, other = newNamesake(t, 1, "balance 100", padding), newNamesake(t, otherAccount, "balance 900", padding)
		if !slices.ContainsFunc(slices.Collect(maps.Keys(own.files)), func(name string) bool {
			return strings.HasSuffix(name, ".sst") && len(own.files[name]) != len(other.files[name])
		}) {
			return own, other
		}
	}
	t.Fatal("the tables always differ in size")
	return own, other
}

func (n namesake) must(err error) {
	if n.Helper(); err != nil {
		n.Fatal(err)
	}
}

// with gives the database with other contents in one file, or without that file.
func (n namesake) with(name string, content []byte) namesake {
	if n.Helper(); content != nil && strings.HasSuffix(name, ".sst") && len(content) != len(n.files[name]) {
		n.Fatal("the tables differ in size, which was always noticed")
	}
	n.files = maps.Clone(n.files)
	if n.files[name] = content; content == nil {
		delete(n.files, name)
	}
	return n
}

// started gives the database after a start.
func (n namesake) started() namesake {
	disk := storetest.DiskWith(n.T, "/data", n.files)
	d, err := openOnly(n, disk)
	n.must(err)
	n.must(d.Close(false))
	n.files = storetest.Contents(disk, "/data")
	return n
}

// reads gives the account's record as the database has it, or else as its corrupt copy would give it to a peer.
func (n namesake) reads() string {
	n.env.Dir.Files = storetest.DiskWith(n.T, "/data", n.files)
	d, err := Open(n.env, AppliedState{}, HoldingAll(0, cluster.PartitionSet{}))
	if errors.Is(err, ErrDamaged) {
		d, err = OpenCorrupt(n.env)
	}
	if errors.Is(err, ErrDamaged) {
		return "refused"
	}
	n.must(err)
	defer d.Close(false)
	value, closer, err := d.pebble.Get(n.path)
	if errors.Is(err, pebble.ErrNotFound) {
		return "absent"
	} else if errors.Is(d.Check(err), ErrDamaged) {
		return "refused"
	}
	n.must(err)
	defer closer.Close()
	return string(value[1:])
}

func (n namesake) expect(what, want string) {
	n.Helper()
	if got := n.reads(); got != want {
		n.Errorf("with %s, the account is %q, not %q", what, got, want)
	}
}

// Pebble's MANIFEST knows a table by its number and its size alone.
func TestAnotherStoresTableOfTheSameSizeIsNotBelieved(t *testing.T) {
	t.Parallel()
	for _, padding := range []int{0, 100 << 10} { // with which only the nonce tells the ends apart
		own, other := namesakes(t, 1, padding)
		theirs := other.files[other.newest]
		own.expect("its own files", "balance 100")
		own.with(own.newest, theirs).expect("the other's table", "refused")

		upgraded := own.with(tablelist.FileName, nil).started() // an earlier release leaves no list
		upgraded.expect("tables that were not listed", "balance 100")
		upgraded.with(own.newest, theirs).expect("the other's table for one that was not listed", "refused")
	}
}

// An earlier release leaves no list, so the first start has nothing to compare the table with.
func TestATableThatWasExchangedBeforeTheUpgradeIsNotBelieved(t *testing.T) {
	t.Parallel()
	own, other := namesakes(t, 1, 0)
	var seen error
	if own.with(tablelist.FileName, nil).with(own.newest, other.files[other.newest]).reads() == "balance 900" {
		seen = errors.New("it reads the other's record")
	}
	known.Limit(t, "wrong-file-put-back", "the other's record", seen)
}

// The other's MANIFEST says that no table has the account.
func TestAnotherStoresManifestIsNotBelieved(t *testing.T) {
	t.Parallel()
	own, other := namesakes(t, 2, 0)
	mixed := own
	for _, name := range storedir.WithPrefix(slices.Collect(maps.Keys(own.files)), ManifestPrefix) {
		mixed = mixed.with(name, other.files[name])
	}
	mixed.expect("the other's MANIFEST", "refused")
	own.with(own.newest, other.files[other.newest]).with(tablelist.FileName, nil).expect("a table of other keys, and no list", "refused")
}

func TestAWrongListOfTablesCostsNoData(t *testing.T) {
	t.Parallel()
	own, other := namesakes(t, 1, 0)
	own.with(tablelist.FileName, other.files[tablelist.FileName]).expect("the other's list", "refused")
	for at := range own.files[tablelist.FileName] {
		flipped := bytes.Clone(own.files[tablelist.FileName])
		flipped[at] ^= 1
		own.with(tablelist.FileName, flipped).expect("a damaged list", "balance 100")
	}
}

func TestATableWithABadBlockAtOneEndIsStillTheStoresOwn(t *testing.T) {
	t.Parallel()
	own := newNamesake(t, 1, "balance 100", 100<<10)
	good := own.files[own.newest]
	flipped := bytes.Clone(good)
	flipped[10<<10] ^= 1
	own.with(own.newest, flipped).expect("a bad block that does not have it", "balance 100")
	own.with(own.newest, flipped).with(tablelist.FileName, nil).started().with(own.newest, good).
		expect("a good copy of a table that was damaged when it was first seen", "balance 100")
}

func TestAStartReadsOnlyTheNewestTables(t *testing.T) {
	t.Parallel()
	var opened atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".sst") {
			opened.Add(1)
		}
		return nil
	}))
	d, err := openOnly(t, disk)
	if err != nil {
		t.Fatal(err)
	}
	d.pebbleFS.Barred.Store(true)
	for range 3 * lsm.NewestTablesCompared {
		err = errors.Join(err, d.initialize(AppliedState{}, d.Partitions()))
	}
	if err := errors.Join(err, d.Close(false)); err != nil {
		t.Fatal(err)
	}
	opened.Store(0)
	d.corrupt = true // so that Pebble itself opens none
	if err := d.openPebble(); err != nil {
		t.Fatal(err)
	}
	defer d.pebble.Close()
	if tables := len(lsm.TablesOfManifest(d.pebble)); tables < 3*lsm.NewestTablesCompared || opened.Load() != lsm.NewestTablesCompared {
		t.Errorf("it opened %d of %d tables", opened.Load(), tables)
	}
}

// A table that the list lacked would be taken on trust, and one that it described wrongly would condemn a healthy store.
func TestEveryTableIsListedWheneverThePowerFails(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	disk := simdisk.New()
	d, err := openOnly(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if storetest.IsSync(op) {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(len(cuts)), 0))}))
		}
		return nil
	})))
	n := namesake{T: t}
	n.must(err)
	for round := range byte(12) {
		b := d.newBatch(0)
		b.set([]byte{keyspace.RecordTag, round, keyspace.PlainKind}, []byte{0})
		if round%3 == 1 { // a deleted range sets one bound of the table, or both
			n.must(errors.Join(b.pebble.DeleteRange([]byte{keyspace.ExpiryTag}, []byte{keyspace.ExpiryTag, 9}, nil), b.pebble.DeleteRange([]byte{keyspace.RecordTag, round - round%2}, []byte{keyspace.RecordTag, 99}, nil)))
		}
		if n.must(errors.Join(d.commit(b, true), d.pebble.Flush())); round%4 == 3 {
			n.must(d.pebble.Compact(t.Context(), []byte{0}, []byte{255}, false))
		}
	}
	n.must(d.Close(false))
	checked := 0
	for i, left := range cuts {
		env := d.Environment
		env.Dir.Files = left
		if corrupt, err := OpenCorrupt(env); err == nil { // which lists nothing, and needs a first flush
			for _, table := range lsm.TablesOfManifest(corrupt.pebble) {
				if checked++; !corrupt.files.Has(table.Name) || corrupt.verify(table.Name) != nil {
					t.Errorf("after sync %d, %s is not listed as it is", i, table.Name)
				}
			}
			n.must(corrupt.Close(false))
			again, err := openOnly(t, left)
			n.must(err)
			n.must(again.Close(false))
		} else if checked > 20 {
			t.Errorf("after sync %d: %v", i, err)
		}
	}
	if checked < 100 {
		t.Errorf("only %d tables were checked", checked)
	}
}
