package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/checkpoint"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storedir"
)

var corruptions = flag.Int("corruptions", 40, "how many damaged databases to compare with their history")

// harmAtRandom spoils one of some files, and says how. Those that it puts in the wrong place are of another size.
func harmAtRandom(random *rand.Rand, files map[string][]byte) string {
	kind := []string{".sst", ".sst", ".sst", ".sorted", ".sorted", ".records", ".index", ".hashes", db.ManifestPrefix, storedir.ReceiptFile}[random.IntN(10)]
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(files)), func(name string) bool {
		return !strings.Contains(name, kind) || len(files[name]) == 0
	})
	if len(names) == 0 {
		return "nothing"
	}
	name, other := names[random.IntN(len(names))], names[random.IntN(len(names))]
	b := bytes.Clone(files[name])
	at := random.IntN(len(b))
	switch how := random.IntN(6); {
	case how == 0:
		delete(files, name)
		return name + " removed"
	case how == 1:
		files[name] = b[:at]
		return fmt.Sprint(name, " cut at ", at)
	case how == 2:
		clear(b[at&^511 : min(len(b), at&^511+512)])
		files[name] = b
		return fmt.Sprint(name, " zeroed at ", at)
	case how == 3 && kind == ".sst" && len(files[other]) != len(b):
		files[name] = files[other]
		return name + " replaced by " + other
	}
	b[at] ^= 1 << random.IntN(8)
	files[name] = b
	return fmt.Sprint(name, " flipped at ", at)
}

type pathRecord struct {
	path []byte
	db.Record
}

// exactRecords is the records of each partition at an index, in path order.
type exactRecords [cluster.Partitions][]pathRecord

func exactAt(h *storetest.History, at logpos.Index) *exactRecords {
	exact := new(exactRecords)
	for key, value := range h.StateAt(at) {
		if hash := cluster.KnownSecret.Hash([]byte(key)); value != nil {
			p := cluster.PartitionOfHash(hash)
			exact[p] = append(exact[p], pathRecord{keyspace.AppendPath(nil, []byte(key), hash), db.Record{Value: value}})
		}
	}
	for _, records := range exact {
		slices.SortFunc(records, func(a, b pathRecord) int { return bytes.Compare(a.path, b.path) })
	}
	return exact
}

// misreads says how what a patch would take from a view differs from the records that its partition had.
func misreads(v *db.View, p cluster.Partition, all []pathRecord) error {
	settled := map[string][]byte{}
	losses, err := v.Archive(db.SettledIDs).WalkPastDamage(p, func(key, value []byte) bool { settled[string(key)] = bytes.Clone(value); return true })
	if err != nil {
		return err
	}
	var want []pathRecord
	for _, c := range all {
		key := keyspace.KeyOfPath(c.path)
		if got, read := settled[string(key)]; !db.IsSettled(key, c.Value) {
			want = append(want, c)
		} else if delete(settled, string(key)); read && !bytes.Equal(got, c.Value) || !read && !losses.MayHave(cluster.KnownSecret.Hash(key)) {
			return fmt.Errorf("the id %q is %x, and not among the losses", key, got)
		}
	}
	if len(settled) > 0 {
		return fmt.Errorf("it has %d ids too many", len(settled))
	}
	for rest := keyspace.PartitionSpan(p); ; {
		var wrong error
		err := v.Walk(rest, func(path []byte, r db.Record) bool {
			if len(want) == 0 || !bytes.Equal(path, want[0].path) || !bytes.Equal(r.Value, want[0].Value) {
				wrong = fmt.Errorf("%q is stale, was deleted, or comes after a gap", keyspace.KeyOfPath(path))
				return false
			}
			want = want[1:]
			return true
		})
		switch {
		case wrong != nil || len(want) == 0:
			return wrong
		case err == nil:
			return fmt.Errorf("%q is missing", keyspace.KeyOfPath(want[0].path))
		}
		rest.Low, want = append(bytes.Clone(want[0].path), 0), want[1:] // another copy has that one
	}
}

// The tables hide each other's records, with newer values and with deletions.
func TestADamagedDatabaseReadsExactlyOrNotAtAll(t *testing.T) {
	simtest.Run(t, testADamagedDatabaseReadsExactlyOrNotAtAll)
}

func testADamagedDatabaseReadsExactlyOrNotAtAll(t *testing.T) {
	l := newLedger(t, 3000, 1<<50)
	s := l.start("one/store-0")
	for round := range 5 {
		l.trade(5, 100)
		if s.awaitFlushed(l.Churn(10)); round == 1 {
			if err := s.databases.Current().Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil {
				t.Fatal(err)
			}
		}
	}
	sound, exact := storetest.Contents(s.crash(), s.Dir.Current()), map[logpos.Index]*exactRecords{}
	env, refused := s.Environment, 0
	env.Log, env.Stop = slog.New(slog.DiscardHandler), func(err error) { t.Error(err) }
	count := *corruptions
	if testing.Short() {
		count /= 4
	}
	for seed := range count {
		random, files := rand.New(rand.NewPCG(uint64(seed), 0)), maps.Clone(sound)
		var harmed []string
		for range 1 + random.IntN(3) {
			harmed = append(harmed, harmAtRandom(random, files))
		}
		env.Dir.Files = storetest.DiskWith(t, s.Dir.Current(), files)
		d, err := checkpoint.OpenDB(env, db.AppliedState{}, db.HoldingAll(0, cluster.PartitionSet{}))
		if err != nil {
			if d, err = db.OpenCorrupt(env); err != nil {
				continue
			}
			refused++
		}
		v, err := d.View(db.Latest)
		if err != nil {
			t.Fatal(harmed, err)
		}
		if exact[v.At.Index] == nil {
			exact[v.At.Index] = exactAt(l.History, v.At.Index)
		}
		for _, p := range random.Perm(cluster.Partitions)[:16] {
			if p := cluster.Partition(p); err == nil && v.Has(p) {
				err = misreads(v, p, exact[v.At.Index][p])
			}
		}
		v.Close()
		if err = errors.Join(err, d.Close(false)); err != nil {
			t.Errorf("seed %d, with %q, at index %d: %v", seed, harmed, v.At.Index, err)
		}
	}
	if t.Logf("%d of %d were read as corrupt databases", refused, count); refused == 0 {
		t.Error("none was")
	}
}
