package store

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/store/db"
	"holdout/internal/store/digest"
	"holdout/internal/store/idsums"
	"holdout/internal/store/pagefile"
	"holdout/internal/wire"
)

const day = 24 * time.Hour

// newLongAbsence keeps everything for 35 days, and has no checksum scan.
func newLongAbsence(t *testing.T) *absence {
	a := newAbsence(t)
	a.tuning.ChecksumScanRest = 1000 * time.Hour
	a.tuning.IDSums = idsums.Sizes{SpanIDs: 4, BatchIDs: 1000, FollowBlocks: 16}
	a.postings.Pass(35 * day)
	a.postings.Times.IDRetention, a.postings.Times.IDWindow = 35*day, 35*day
	return a
}

// sums gives a digest of the end of the history, from the saved sums or from all records.
func (s *running) sums(partitions cluster.PartitionSet, saved bool) []wire.Sums {
	s.log.Helper()
	s.await(s.log.Last())
	answer, err := s.digest(s.log.Context(), &wire.Digest{At: s.log.Last(), Partitions: partitions, SkipsSealed: saved})
	if err != nil {
		s.log.Fatal(err)
	}
	return answer.Sums
}

// saveSums has the store sum all that it has, and flush those sums.
func (a *absence) saveSums(s *running) {
	s.awaitFlushed(a.Last())
	s.sums(s.owned(), true)
	a.add(nil)
	s.awaitFlushed(a.Last())
}

// setEffects changes an entry for the stores that have yet to apply it.
func (a *absence) setEffects(index logpos.Index, effects ...engine.Effect) {
	a.Mu.Lock()
	defer a.Mu.Unlock()
	a.Entries = slices.Clone(a.Entries)
	a.Entries[index].Effects = effects
}

func (a *absence) settledNow(key []byte, command string) engine.Effect {
	return engine.Effect{Key: key, Value: storetest.LastIDEffect(a.postings.Times.Uptime, 0, command).Value}
}

// entryNow is an entry of the index in partition 0, for the newest posting.
func (a *absence) entryNow() engine.Effect {
	e := stored.Entry{Account: 1, Number: a.postings.Times.Postings, Hours: uint32(time.Duration(a.postings.Times.Uptime)/time.Hour) + 1}
	return engine.Effect{Key: e.AppendKey(nil), Value: e.AppendValue(nil)}
}

func TestSavedSumsSurviveAPowerCutAtEveryWrite(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newLongAbsence(t)
		a.postings.Accounts = 1000
		some := partitionRange(0, 8)
		disk, random := simdisk.New(), rand.New(rand.NewPCG(5, 6))
		var mu sync.Mutex
		var cuts []*vfs.MemFS
		var cutting atomic.Bool
		s := a.startOn("one/store-0", t.TempDir(), errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if cutting.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, "checkpoints") {
				mu.Lock()
				defer mu.Unlock()
				cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * (len(cuts) % 3), RNG: random}))
			}
			return nil
		})))
		for step := range 5 {
			for range 2 { // a restart puts both into the same blocks
				a.add(slices.Concat(a.postings.Effects(40, 2), []engine.Effect{a.settledNow(keyInPartitionZero(engine.NamespaceID, fmt.Sprint(a.Last(), "-")), "RELEASE hold")}))
				time.Sleep(60 * time.Millisecond)
				s.sums(some, true)
			}
			a.postings.Pass(9 * day)
			cutting.Store(step >= 2)
		}
		s.awaitFlushed(a.Last())
		cutting.Store(false)
		want := s.sums(some, false)
		s.crash()
		t.Log(len(cuts), "power cuts")
		for i, cut := range cuts {
			s = s.restartOn(cut)
			if s.awaitFlushed(a.Last()); !slices.Equal(s.sums(some, true), want) {
				t.Fatalf("the sums are wrong after cut %d", i)
			}
			s.crash()
		}
	})
}

func TestAReturnFindsAWrongOrMissingIDAmongTheSavedSums(t *testing.T) {
	for _, age := range []time.Duration{35*day - 10*time.Second, 20 * day, 0} {
		for _, fault := range []string{"missing", "wrong"} {
			t.Run(fmt.Sprint(fault, " after ", age), simtest.Subtest(func(t *testing.T) {
				a := newLongAbsence(t)
				neighbour := func(name string) {
					a.add([]engine.Effect{a.settledNow(keyInPartitionZero(engine.NamespaceID, name), "RELEASE hold")})
				}
				a.trade(3, 1)
				neighbour("lapsed")
				a.postings.Pass(20 * time.Second)
				key := keyInPartitionZero(engine.NamespaceID, "paid")
				right, wrong := a.settledNow(key, "TRANSFER paid nobody else 1"), a.settledNow(key, "TRANSFER paid nobody else 2")
				if a.add(nil); fault == "wrong" {
					a.setEffects(a.Last(), wrong)
				}
				spoiled := a.Last()
				a.postings.Pass(age / 2)
				neighbour("later")
				a.postings.Pass(age/2 + time.Second)
				neighbour("last")
				a.away = a.startSite("one")[0]
				a.saveSums(a.away)
				disk := a.away.crash()

				a.setEffects(spoiled, right)
				a.trade(2, 1)
				a.sources = a.startSite("two")
				a.saveSums(a.sources[0])
				got, want := a.comeBack(disk).sums(db.Only(0), true)[0][wire.SettledIDs], a.sources[0].sums(db.Only(0), false)[0][wire.SettledIDs]
				if fault == "wrong" { // it keeps its own too, for the scrub to judge
					want.Add((&idsums.Hasher{Secret: cluster.KnownSecret}).Hash(wrong.Key, wrong.Value, 0))
				}
				if got != want {
					t.Fatalf("it serves with the ids %v, and not %v", got, want)
				}
			}))
		}
	}
}

func TestTheSumsOfALaterPositionDoNotChangeThoseOfAnOpenView(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newLongAbsence(t)
		settle := func(name string, pause time.Duration) {
			a.postings.Pass(pause)
			a.add(slices.Concat(a.postings.Effects(1, 1), []engine.Effect{a.entryNow(), a.settledNow(keyInPartitionZero(engine.NamespaceID, name), "RELEASE hold")}))
		}
		settle("first", 0)
		a.postings.Pass(day)
		a.add(nil)
		s := a.start("one/store-0")
		s.awaitFlushed(a.Last())
		want := s.sums(db.Only(0), false)[0]
		v, err := s.databases.Current().View(a.Last())
		if err != nil {
			t.Fatal(err)
		}
		defer v.Close()
		for i, pause := range []time.Duration{time.Hour, 36 * day} { // the second deletes the files that the view has
			settle(fmt.Sprint("later", i), pause)
			a.saveSums(s)
			a.saveSums(s)
			if got, err := digest.FromSavedSums(v.ThrottledScan(t.Context(), 0), 0); got != want || err != nil {
				t.Errorf("after %v its digest is %v, and not %v: %v", pause, got, want, err)
			}
			if first, err := v.FirstBlockAfter(db.SettledIDs, 0, engine.Times{Uptime: 1}, t.Context().Err); first != 0 || err != nil {
				t.Errorf("after %v a copy from it begins at block %d: %v", pause, first, err)
			}
		}
	})
}

// The store has saved the sums of a partition that lacks an old entry of the index, and is then sent that entry.
func TestACopyVoidsTheSavedSumsOfThePostingsThatItTouches(t *testing.T) {
	begin := func(t *testing.T, store cluster.Process) (*absence, *running) {
		a := newLongAbsence(t)
		a.trade(5, 1)
		missed := []engine.Effect{a.entryNow(), a.settledNow(keyInPartitionZero(engine.NamespaceID, "paid"), "RELEASE hold")}
		a.add(nil)
		spoiled := a.Last()
		a.trade(5, 1)
		s := a.start(store)
		a.saveSums(s)
		a.setEffects(spoiled, missed...)
		return a, s
	}
	t.Run("a return", simtest.Subtest(func(t *testing.T) {
		a, s := begin(t, "one/store-0")
		a.away, a.disk = s, s.crash()
		a.trade(2, 1)
		a.sources = a.startSite("two")
		s = a.comeBack(a.disk)
		s.await(a.Last())
		if saved, _ := s.savedPostingSums(1); saved == nil {
			t.Error("the sums of a partition that got only later postings are gone")
		}
		a.expectEqual(s)
	}))
	t.Run("a move there and back", simtest.Subtest(func(t *testing.T) {
		a, s := begin(t, "two/store-0")
		whole, neighbour := a.start("one/store-0"), a.start("two/store-1")
		whole.await(a.Last())
		all := s.owned()
		a.place(s.self, all.Without(db.Only(0)), s, neighbour, whole)
		s.awaitPlaced()
		a.place(s.self, all, s, neighbour, whole)
		if s.awaitPlaced(); !slices.Equal(s.sums(all, true), whole.sums(all, false)) {
			t.Fatal("the sums of the copy that was dropped still count")
		}
	}))
}

func (s *running) savedPostingSums(p cluster.Partition) ([]byte, error) {
	v, err := s.databases.Current().View(db.Latest)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	return v.PostingSums(p)
}

// forge changes a bit of some text in a file of pages, and keeps the page's checksum right.
func forge(t *testing.T, s *running, prefix, text string, pageBytes int) {
	disk, dir := s.Dir.Files, s.Dir.Current()
	for name, content := range storetest.Contents(disk, dir) {
		at := bytes.Index(content, []byte(text))
		if at < 0 || !strings.HasPrefix(name, prefix) {
			continue
		}
		start := at / pageBytes * pageBytes
		body, checksum := content[start:][:pageBytes-pagefile.ChecksumBytes], content[start+pageBytes-pagefile.ChecksumBytes:]
		table := crc32.MakeTable(crc32.Castagnoli)
		before := crc32.Checksum(body, table)
		content[at+len(text)-1] ^= 1
		binary.LittleEndian.PutUint32(checksum, binary.LittleEndian.Uint32(checksum)^before^crc32.Checksum(body, table)) // a CRC is linear
		file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = file.WriteAt(content[start:][:pageBytes], int64(start))
			err = errors.Join(err, file.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
		return
	}
	t.Fatalf("no file of %s has %q", prefix, text)
}

func TestARecordThatChangesAfterItWasSummedIsFound(t *testing.T) {
	for _, kind := range []string{"ids-", "postings-"} {
		for _, by := range []string{"the rotation", "a whole reading"} {
			t.Run(kind+by, simtest.Subtest(func(t *testing.T) {
				a := newLongAbsence(t)
				if by == "the rotation" {
					a.tuning.ChecksumScanRest, a.tuning.RereadEvery = time.Second, 5*time.Second
				}
				a.trade(3, 1)
				id := a.settledNow(keyInPartitionZero(engine.NamespaceID, "paid"), "RELEASE hold")
				a.add([]engine.Effect{id})
				a.postings.Pass(day)
				a.trade(3, 1)
				s := a.start("one/store-0")
				a.saveSums(s)
				right := s.sums(s.owned(), true)
				if kind == "ids-" {
					forge(t, s, kind, string(id.Key)+string(id.Value[:4]), 4096)
				} else {
					forge(t, s, kind, "customer-0", pagefile.PageBytes)
				}
				if !slices.Equal(s.sums(s.owned(), true), right) {
					t.Fatal("the digest has read an old record again")
				}
				if by == "a whole reading" && slices.Equal(s.sums(s.owned(), false), right) {
					t.Fatal("it has relied on the saved sums")
				} else if by == "the rotation" {
					a.postings.Pass(a.tuning.RereadEvery)
					a.add(nil)
					time.Sleep(10 * time.Second)
				}
				if got := s.sums(s.owned(), true); slices.Equal(got, right) || !slices.Equal(got, s.sums(s.owned(), false)) {
					t.Fatal("the saved sums still hide the change")
				}
			}))
		}
	}
}

// readCounter counts the bytes that are read from some files. It may also call a function before each read.
type readCounter struct {
	vfs.FS
	counts  func(name string) bool
	bytes   atomic.Int64
	checked atomic.Int64 // those of a check against the checksums, which bytes leaves out
	onRead  atomic.Pointer[func()]
}

type countedFile struct {
	vfs.File
	counter *readCounter
	bytes   *atomic.Int64
}

func (c *readCounter) Unwrap() vfs.FS { return c.FS }

func (c *readCounter) wrap(path string, bytes *atomic.Int64, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !c.counts(c.PathBase(path)) {
		return file, err
	}
	return countedFile{file, c, bytes}, nil
}

func (c *readCounter) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(path, options...)
	if len(options) == 0 && strings.HasPrefix(c.PathBase(path), "ids-") { // only an archive asks for random reads
		return c.wrap(path, &c.checked, file, err)
	}
	return c.wrap(path, &c.bytes, file, err)
}

func (c *readCounter) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := c.FS.Create(path, category)
	return c.wrap(path, &c.bytes, file, err)
}

func (f countedFile) ReadAt(b []byte, offset int64) (int, error) {
	f.bytes.Add(int64(len(b)))
	if onRead := f.counter.onRead.Load(); onRead != nil {
		(*onRead)()
	}
	return f.File.ReadAt(b, offset)
}

// Each digest is given up before it can have read everything, as when the leader changes. The store then loses its power.
func TestADigestIsFinishedByAttemptsThatAreEachTooShort(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		const entries = 120_000
		a := newLongAbsence(t)
		for range 12 {
			var effects []engine.Effect
			for range entries / 12 {
				a.postings.Times.Postings++
				e := stored.Entry{Account: a.Random.Uint64() >> 8, Number: a.postings.Times.Postings, Hours: 36 * 24}
				effects = append(effects, engine.Effect{Key: e.AppendKey(nil), Value: e.AppendValue(nil)})
			}
			a.add(effects)
		}
		isIndex := func(name string) bool { return strings.HasPrefix(name, "statements-") }
		disk := &readCounter{FS: simdisk.New(), counts: isIndex}
		s := a.startOn("one/store-0", t.TempDir(), disk)
		s.awaitFlushed(a.Last())
		time.Sleep(time.Second) // for the merges
		before := disk.bytes.Load()
		want := s.sums(db.Only(0), false)
		whole := disk.bytes.Load() - before

		for attempts := 1; ; attempts++ {
			ctx, cancel := context.WithCancel(t.Context())
			limit := disk.bytes.Load() + whole*3/4
			disk.onRead.Store(new(func() {
				if disk.bytes.Load() > limit {
					cancel()
				}
			}))
			answer, err := s.digest(ctx, &wire.Digest{At: a.Last(), Partitions: db.Only(0), SkipsSealed: true})
			cancel()
			if err == nil && attempts > 1 && slices.Equal(answer.Sums, want) {
				return
			} else if !errors.Is(err, context.Canceled) || attempts == 8 {
				t.Fatalf("attempt %d ends with %v, and %v", attempts, answer, err)
			}
			a.add(nil)
			disk = &readCounter{FS: simdisk.Wrap(s.crashAfterFlush()), counts: isIndex}
			s = s.restartOn(disk)
			s.await(a.Last())
		}
	})
}

func TestAQuestionInterruptsTheRotation(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newLongAbsence(t)
		a.tuning.ChecksumScanRest, a.tuning.IDSums = 10*time.Second, idsums.Sizes{SpanIDs: 100, BatchIDs: 1, FollowBlocks: 100} // so it reads once for each partition
		a.trade(100, 1)
		disk := &readCounter{FS: simdisk.New(), counts: func(name string) bool { return strings.HasPrefix(name, "ids-") }}
		s := a.startOn("one/store-0", t.TempDir(), disk)
		a.saveSums(s)
		var reads atomic.Int64
		disk.onRead.Store(new(func() { reads.Add(1); time.Sleep(10 * time.Millisecond) }))
		a.eventually("the rotation begins", func() bool { return reads.Load() > 10 }) // the checksum scan takes fewer
		before := reads.Load()
		v, err := s.databases.Current().View(db.Latest)
		if err != nil {
			t.Fatal(err)
		}
		defer v.Close()
		if _, err := v.FirstBlockAfter(db.SettledIDs, 0, engine.Times{Uptime: 1}, t.Context().Err); err != nil || reads.Load() > before+2 {
			t.Fatalf("it was answered after %d more reads: %v", reads.Load()-before, err)
		}
	})
}
