package db

import (
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

// FuzzFiles overwrites, or cuts short, any one file of a database. It must then be
// refused as damaged, or be right as of the position that it names.
func FuzzFiles(f *testing.F) {
	h, image := storetest.NewHistory(), vfs.NewCrashableMem()
	for range 3 {
		d, err := openOnly(f, image)
		if err != nil {
			f.Fatal(err)
		}
		for h.Churn(5); d.Applied().Index < h.Last() && err == nil; {
			err = d.Apply(f.Context(), &h.All()[d.Applied().Index+1])
		}
		if err = errors.Join(err, d.Close(true)); err != nil {
			f.Fatal(err)
		}
	}
	names, _ := image.List("/data")
	slices.Sort(names)
	for n := range names {
		f.Add(uint(n), uint(40), []byte{0xff}, false)
		f.Add(uint(n), uint(300), []byte{}, true)
	}
	f.Fuzz(func(t *testing.T, file, at uint, noise []byte, cut bool) {
		files := image.CrashClone(vfs.CrashCloneCfg{})
		storetest.Rewrite(t, files, "/data/"+names[file%uint(len(names))], func(b []byte) []byte {
			at %= uint(len(b) + 1)
			if cut {
				return append(b[:at], noise...)
			}
			copy(b[at:], noise)
			return b
		})
		d, err := openOnly(t, files)
		if err == nil {
			defer d.Close(false)
			var answer *wire.Fetched
			if answer, err = d.Read(&wire.Fetch{Keys: storetest.Universe}, storetest.GoOn); err == nil {
				err = h.Mismatch(storetest.Universe, answer)
			}
		}
		if err != nil && !errors.Is(err, ErrDamaged) {
			t.Fatal(err)
		}
	})
}

// openOnly opens a database that owns every partition, without a server around it.
func openOnly(t testing.TB, files vfs.FS) (*DB, error) {
	return openWithClock(t, files, simtest.Clock())
}

func openWithClock(t testing.TB, files vfs.FS, c clock.Clock) (*DB, error) {
	owned := cluster.Loopback([]string{"one"}, nil, 1, 1).PartitionsOf("one/store-0")
	return Open(storeconf.Environment{
		Secret: cluster.KnownSecret,
		Dir:    storedir.Dir{Files: files, Root: "/"}, Budget: storeconf.DivideMemory(storeconf.MinMemoryBytes), Tuning: storeconf.DefaultTuning,
		Clock: c, Log: slog.New(slog.DiscardHandler), Stop: func(err error) { t.Error(err) },
	}, AppliedState{}, HoldingAll(0, owned))
}

// FuzzOwnRecords gives any bytes to the decoders of what a store keeps about itself.
// FuzzFiles cannot reach them, as Pebble's checksums come first.
func FuzzOwnRecords(f *testing.F) {
	f.Add(HoldingAll(3, cluster.AllPartitions()).append(nil))
	f.Add(AppliedState{Times: engine.Times{Time: -1}, Writes: 1}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		keyspace.DecodeRecord(data)
		mvcc.ReadAppliedState(codec.NewReader(data))
		in := codec.NewReader(data)
		if parts := readPartitionState(in); in.Finish() == nil && !reflect.DeepEqual(readPartitionState(codec.NewReader(parts.append(nil))), parts) {
			t.Fatalf("%+v did not survive a second trip", parts)
		}
	})
}

func TestNothingToInheritIsNoFault(t *testing.T) {
	files := vfs.NewMem()
	d, err := openOnly(t, files)
	if err != nil {
		t.Fatal(err)
	}
	if err := d.Close(true); err != nil {
		t.Fatal(err)
	}
	if _, err := Inherit(d.Environment, d.Dir.Subdirectory("heir"), Heir{}); err != ErrNothingToInherit {
		t.Errorf("it gave %v", err)
	}
}
