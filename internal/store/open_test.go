package store

import (
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/simtest"
	"holdout/internal/wire"
)

// FuzzFiles overwrites, or cuts short, any one file of a database. It must then be
// refused as damaged, or be right as of the position that it names.
func FuzzFiles(f *testing.F) {
	h, image := newHistory(), vfs.NewCrashableMem()
	for range 3 {
		r, err := openOnly(f, image)
		if err != nil {
			f.Fatal(err)
		}
		for h.churn(5); r.applied().Index < h.last() && err == nil; {
			err = r.apply(f.Context(), &h.all()[r.applied().Index+1])
		}
		if err = errors.Join(err, r.close(true)); err != nil {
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
		rewrite(t, files, "/data/"+names[file%uint(len(names))], func(b []byte) []byte {
			at %= uint(len(b) + 1)
			if cut {
				return append(b[:at], noise...)
			}
			copy(b[at:], noise)
			return b
		})
		r, err := openOnly(t, files)
		if err == nil {
			defer r.close(false)
			var answer *wire.Fetched
			if answer, err = r.read(&wire.Fetch{Keys: universe}, goOn); err == nil {
				err = h.mismatch(universe, answer)
			}
		}
		if err != nil && !errors.Is(err, errDamaged) {
			t.Fatal(err)
		}
	})
}

// openOnly opens a database that owns every partition, without a server around it.
func openOnly(t testing.TB, files vfs.FS) (*replica, error) {
	owned := cluster.Loopback([]string{"one"}, nil, 1, 1).PartitionsOf("one/store-0")
	return openReplica(environment{
		secret: cluster.KnownSecret,
		shelf:  shelf{files: files, root: "/"}, budget: divide(minMemoryBytes), tuning: defaultTuning,
		clock: simtest.Clock(), log: slog.New(slog.DiscardHandler), stop: func(err error) { t.Error(err) },
	}, mark{}, holdingAll(0, owned))
}

// FuzzOwnRecords gives any bytes to the decoders of what a store keeps about itself.
// FuzzFiles cannot reach them, as Pebble's checksums come first.
func FuzzOwnRecords(f *testing.F) {
	f.Add(holdingAll(3, cluster.AllPartitions()).append(nil))
	f.Add(mark{Times: engine.Times{Time: -1}, writes: 1}.append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		decodeRecord(data)
		readMark(codec.NewReader(data))
		in := codec.NewReader(data)
		if h := readHoldings(in); in.Finish() == nil && !reflect.DeepEqual(readHoldings(codec.NewReader(h.append(nil))), h) {
			t.Fatalf("%+v did not survive a second trip", h)
		}
	})
}
