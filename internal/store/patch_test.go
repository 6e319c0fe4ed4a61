package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/known"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/lsm"
	"holdout/internal/store/repair"
	"holdout/internal/store/storeconf"
	"holdout/internal/wire"
)

const idBlockBytes = 4096

// idsIn lists the keys in a block of settled ids.
func idsIn(block []byte) (keys []string) {
	for block = block[:idBlockBytes-4]; len(block) > 0 && block[0] != 0; {
		keyBytes, n := binary.Uvarint(block)
		valueBytes, m := binary.Uvarint(block[n:])
		keys, block = append(keys, string(block[n+m:][:keyBytes])), block[n+m+int(keyBytes+valueBytes):]
	}
	return keys
}

// spoilIDs flips a bit in the first few blocks that it likes, and lists the ids that they had.
func spoilIDs(file []byte, count int, likes func(ids []string) bool) (lost []string) {
	for block := range slices.Chunk(file, idBlockBytes) {
		if ids := idsIn(block); count > 0 && likes(ids) {
			block[0], lost, count = block[0]^1, append(lost, ids...), count-1
		}
	}
	return lost
}

// beside likes the ids that include none of some others, but one of a partition of theirs.
func beside(others []string) func([]string) bool {
	var partitions cluster.PartitionSet
	for _, id := range others {
		partitions.Add(cluster.PartitionOf(cluster.KnownSecret, []byte(id)))
	}
	return func(ids []string) bool {
		return len(others) == 0 || !slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(others, id) }) &&
			slices.ContainsFunc(ids, func(id string) bool { return partitions.Has(cluster.PartitionOf(cluster.KnownSecret, []byte(id))) })
	}
}

// patchable is the last two copies, with a partition of many blocks, and ids that no run has yet. The
// second is ahead by writes to all of that. Only the log of one site reaches back to the first.
type patchable struct {
	lastTwo
	home
	crowd  [][]byte // in path order
	values [][]byte // that both have of those
	files  [2]map[string][]byte
	lost   []string // ids
}

// A home is a kind of record, and the suffix of the files that have it.
type home struct {
	namespace byte
	suffix    string
}

// inEachHome runs a test with a crowd of records in Pebble's tables, and with one in the files of accounts.
func inEachHome(t *testing.T, name string, test func(*testing.T, home)) {
	for _, h := range []home{{engine.NamespaceRefunds, ".sst"}, {engine.NamespaceAccount, ".sorted"}} {
		t.Run(name+", in "+h.suffix, simtest.Subtest(func(t *testing.T) { test(t, h) }))
	}
}

func newPatchable(t *testing.T, h home, reaching string) *patchable {
	c := &patchable{home: h, lastTwo: lastTwo{ledger: newLedger(t, 3000, 1<<50)}}
	c.cluster.Sites[1].Stores = c.cluster.Sites[1].Stores[:1]
	c.cluster.Sites[1].Deal()
	var crowding []engine.Effect
	for i := 0; len(c.crowd) < 100; i++ {
		if k := storetest.Key(h.namespace, 1e6+i); cluster.PartitionOf(cluster.KnownSecret, k) == 7 {
			value := make([]byte, 1000)
			for i := range value {
				value[i] = byte(c.Random.Uint32()) // so that a table has it as it is
			}
			c.crowd, c.values = append(c.crowd, k), append(c.values, value)
			crowding = append(crowding, engine.Effect{Key: k, Value: value})
		}
	}
	c.Add(crowding...)
	c.Churn(20)
	c.stores = slices.Concat(c.startSite("one"), c.startSite("two"))
	for range 2 { // so that the ids of each partition are in several blocks
		c.trade(10, 100)
		c.stores[0].awaitFlushed(c.Last())
		c.stores[1].awaitFlushed(c.Last())
	}
	for _, s := range c.stores { // so that a bad block covers only its own records
		if err := s.databases.Current().Whitebox().Pebble().Compact(t.Context(), []byte{0}, []byte{255}, false); err != nil {
			t.Fatal(err)
		}
	}
	c.trim(reaching)
	for n, s := range c.stores {
		s.awaitFlushed(c.Last())
		tables := s.databases.Current().Whitebox().Tables()
		disk := s.crash()
		c.disks, c.files[n] = append(c.disks, disk), storetest.Contents(disk, s.Dir.Current())
		maps.DeleteFunc(c.files[n], func(name string, _ []byte) bool {
			return strings.HasSuffix(name, ".sst") && !slices.ContainsFunc(tables, func(t lsm.Table) bool { return t.Name == name })
		})
		if n == 0 {
			c.Add(engine.Effect{Key: c.crowd[1]}, engine.Effect{Key: c.crowd[30], Value: c.later()}, engine.Effect{Key: c.crowd[70]})
			c.stores[1].await(c.trade(2, 250))
			c.trim(map[string]string{"one": "two", "two": "one"}[reaching])
		}
	}
	c.trade(2, 100)
	return c
}

// harm changes a copy's first file of some kind that has the text.
func (c *patchable) harm(n int, suffix string, text []byte, change func([]byte) []byte) {
	for _, name := range slices.Sorted(maps.Keys(c.files[n])) {
		if strings.HasSuffix(name, suffix) && bytes.Contains(c.files[n][name], text) {
			storetest.Rewrite(c.T, c.disks[n], c.disks[n].PathJoin(c.stores[n].Dir.Current(), name), change)
			return
		}
	}
	c.Fatalf("no %s has the text", suffix)
}

// later is the value that only the second copy has, in a table of its own.
func (c *patchable) later() []byte {
	value := bytes.Clone(c.values[30])
	slices.Reverse(value)
	return value
}

func (c *patchable) spoilRecord(n, record int) { c.spoilValue(n, c.values[record]) }

// textOf is a part of a value that no page's checksum interrupts.
func (c *patchable) textOf(n int, value []byte) []byte {
	for _, content := range c.files[n] {
		if bytes.Contains(content, value[400:500]) {
			return value[400:500]
		}
	}
	return value[500:600]
}

func (c *patchable) spoilValue(n int, value []byte) {
	text := c.textOf(n, value)
	c.harm(n, c.suffix, text, func(b []byte) []byte { b[bytes.Index(b, text)] ^= 1; return b })
}

func (c *patchable) spoilOtherIDs(n int) {
	c.harm(n, ".records", nil, func(b []byte) []byte {
		more := spoilIDs(b, 1, beside(c.lost))
		if c.lost = append(c.lost, more...); more == nil {
			c.Fatal("no block will do")
		}
		return b
	})
}

func removed([]byte) []byte { return nil }

func (c *patchable) expectWhole() {
	c.workUntil("both serve", func() bool { return c.stores[0].Status().Serving && c.stores[1].Status().Serving })
	c.lastTwo.expectWhole()
	for _, s := range c.stores {
		if err := c.Mismatch(c.crowd, s.fetch(wire.Fetch{At: c.Last(), Keys: c.crowd})); err != nil {
			c.Fatalf("%s: %v", s.self, err)
		}
	}
}

// expectRefusal waits until the store that could be made again has given up several times.
func (c *patchable) expectRefusal(why string) {
	c.stores[0].awaitProblem(why)
	for range 2 * repair.MaxFailedSurveys {
		last := c.stores[0].progress.HeldUp()
		c.eventually("it tries again", func() bool { return c.stores[0].progress.HeldUp() != last })
	}
	for n, s := range c.stores {
		if s.expectRefusal(); s.Status().Copies > 0 {
			c.Fatalf("%s began a copy", s.self)
		}
		for name := range c.files[n] {
			if strings.HasSuffix(name, ".records") && !s.has(s.Dir.Files.PathJoin(s.Dir.Current(), name)) {
				c.Fatalf("%s has deleted %s", s.self, name)
			}
		}
	}
}

func TestCopiesThatAreDamagedInOnePartitionArePatchedTogether(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*patchable){
		"records": func(c *patchable) {
			c.spoilRecord(0, 20)
			c.spoilRecord(1, 50)
			c.spoilRecord(0, 80)
		},
		"ids that no run has": func(c *patchable) {
			c.spoilOtherIDs(0)
			c.spoilOtherIDs(1)
		},
		"records and ids": func(c *patchable) {
			c.spoilRecord(1, 20)
			c.spoilRecord(0, 50)
			c.spoilOtherIDs(1)
			c.spoilOtherIDs(0)
		},
		"a missing table and a missing file of ids": func(c *patchable) {
			c.harm(0, ".records", nil, removed)
			c.harm(1, c.suffix, c.textOf(1, c.values[50]), removed)
		},
		"a table and a file of ids that were cut short": func(c *patchable) {
			c.harm(0, ".records", nil, func(b []byte) []byte { return b[:len(b)/2] })
			c.harm(1, c.suffix, c.textOf(1, c.values[50]), func(b []byte) []byte { return b[:len(b)/2] })
		},
	} {
		for _, reaching := range []string{"one", "two"} {
			if testing.Short() && (name != "records and ids" || reaching != "one") {
				continue
			}
			inEachHome(t, fmt.Sprint(name, ", by the log of ", reaching), func(t *testing.T, h home) {
				c := newPatchable(t, h, reaching)
				harm(c)
				c.start(func(disk *vfs.MemFS) vfs.FS { return snugDisk{disk} })
				c.expectWhole()
			})
		}
	}
}

func TestWhatMayBeLostInBothCopiesIsNotPatchedOver(t *testing.T) {
	t.Parallel()
	const records, ids = "can read some records of partition", "may be lost in every copy"
	for name, test := range map[string]struct {
		harm    func(*patchable)
		refusal string
	}{
		"one record": {func(c *patchable) {
			c.spoilRecord(0, 50)
			c.spoilRecord(1, 50)
		}, records},
		"one id": {func(c *patchable) {
			c.spoilOtherIDs(0)
			c.harm(1, ".records", []byte(c.lost[0]), func(b []byte) []byte {
				spoilIDs(b, 1, func(ids []string) bool { return slices.Contains(ids, c.lost[0]) })
				return b
			})
		}, ids},
		"ids of which nothing is known": {func(c *patchable) {
			c.spoilOtherIDs(0)
			c.spoilOtherIDs(1)
			c.harm(1, ".hashes", nil, removed)
		}, ids},
	} {
		if testing.Short() && name != "one id" {
			continue
		}
		inEachHome(t, name, func(t *testing.T, h home) {
			c := newPatchable(t, h, "one")
			test.harm(c)
			c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
			c.expectRefusal(test.refusal)
		})
		// The rig turns reconstruction off, which a real store cannot do. These harms spare the checkpoints.
		inEachHome(t, name+", but a checkpoint has it", func(t *testing.T, h home) {
			c := newPatchable(t, h, "one")
			c.tuning.ReconstructAfter = storeconf.DefaultTuning.ReconstructAfter
			test.harm(c)
			c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
			c.expectWhole()
		})
	}
}

// Every record and every id is intact on one disk or the other, but the stores cannot show that.
func TestCopiesThatHaveEverythingBetweenThemButCannotShowIt(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*patchable){
		"an old table, and a new one over the same keys": func(c *patchable) {
			c.spoilRecord(0, 30)
			c.spoilValue(1, c.later())
		},
		"other ids, and the list of one's hashes": func(c *patchable) {
			c.spoilOtherIDs(0)
			c.spoilOtherIDs(1)
			c.harm(1, ".hashes", nil, removed)
		},
		"a table, and the MANIFEST": func(c *patchable) {
			c.spoilRecord(0, 20)
			for name := range c.files[1] {
				if strings.HasPrefix(name, db.ManifestPrefix) {
					c.harm(1, name, nil, func(b []byte) []byte { return b[:10] })
				}
			}
		},
	} {
		if testing.Short() && name != "a table, and the MANIFEST" {
			continue
		}
		inEachHome(t, name, func(t *testing.T, h home) {
			c := newPatchable(t, h, "one")
			harm(c)
			c.start(func(disk *vfs.MemFS) vfs.FS { return disk })
			s, attempts, last := c.stores[0], 0, errors.New("none yet")
			c.eventually("a copy begins, or is given up many times", func() bool {
				if trouble := s.progress.HeldUp(); trouble != last && c.haveReadThrough() {
					attempts, last = attempts+1, trouble
				}
				return attempts > repair.MaxFailedSurveys || s.Status().Copies > 0
			})
			seen := errors.New("neither serves")
			if s.Status().Copies > 0 {
				c.expectWhole()
				seen = nil
			} else {
				s.expectRefusal()
				c.stores[1].expectRefusal()
			}
			if h.suffix != ".sorted" || !strings.HasPrefix(name, "an old table") {
				known.Bug(t, "two-damaged-copies", "neither serves", seen)
			} else if seen != nil { // a run of accounts says after which index it was written, so the patch can do without it
				t.Error(seen)
			}
		})
	}
}

// haveReadThrough reports whether every copy that opens at all has found out what it can offer.
func (c *patchable) haveReadThrough() bool {
	return !slices.ContainsFunc(c.stores, func(s *running) bool {
		d := cmp.Or(s.databases.Current(), s.databases.OpenPrevious())
		return s.progress.HeldUp() == nil || d != nil && d.Salvaged() == nil
	})
}
