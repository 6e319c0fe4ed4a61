package store

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/transfer"
	"holdout/internal/wire"
)

// ledger adds to a history what transfers and holds do to their ids.
type ledger struct {
	*rig
	retention time.Duration
	keys      [][]byte
	now       map[string][]byte
}

func newLedger(t *testing.T, ids int, retention time.Duration) *ledger {
	l := &ledger{rig: newRig(t), retention: retention, now: map[string][]byte{}}
	for i := range ids {
		l.keys = append(l.keys, storetest.Key(engine.NamespaceID, i))
	}
	return l
}

// effect is what the commands leave under an id, in the next entry.
func (l *ledger) effect(key []byte, commands ...string) engine.Effect {
	open := []string{fmt.Sprint("OPEN a ", 100+l.Random.IntN(1e6)), "OPEN b 0"}
	e := storetest.LastIDEffect(storetest.UptimeAt(l.Last()+1), l.retention, append(open, commands...)...)
	e.Key, l.now[string(key)] = key, e.Value
	return e
}

// counted is a record as the engine sees it at a time.
func counted(value []byte, now engine.Uptime) []byte {
	if at := schema.ForgetAt(value); at != 0 && at <= now {
		return nil
	}
	return value
}

// trade adds entries in which free ids are posted or held, and open holds settle.
func (l *ledger) trade(entries, each int) logpos.Index {
	for range entries {
		var effects []engine.Effect
		for i, from := 0, l.Random.IntN(len(l.keys)); i < each; i++ {
			key := l.keys[(from+i)%len(l.keys)]
			switch value := counted(l.now[string(key)], storetest.UptimeAt(l.Last())); {
			case value == nil && l.Random.IntN(3) > 0:
				effects = append(effects, l.effect(key, "TRANSFER t a b 1"))
			case value == nil:
				effects = append(effects, l.effect(key, "HOLD h a b 1"))
			case schema.ForgetAt(value) == 0:
				effects = append(effects, l.effect(key, "HOLD h a b 1", "CAPTURE h"))
			}
		}
		l.Add(effects...)
	}
	return l.Last()
}

// differs says how a store's ids differ from the history at the index of its answer.
func (l *ledger) differs(s *running, f wire.Fetch) error {
	f.Keys = slices.DeleteFunc(slices.Clone(l.keys), func(key []byte) bool { return !s.owned().Has(cluster.PartitionOf(cluster.KnownSecret, key)) })
	answer := s.fetch(f)
	if answer.Failure != "" {
		return fmt.Errorf("refused: %s", answer.Failure)
	}
	state := l.StateAt(answer.At)
	for i, key := range f.Keys {
		if got, want := counted(answer.Values[i], answer.Uptime), counted(state[string(key)], answer.Uptime); !bytes.Equal(got, want) {
			return fmt.Errorf("%q at index %d is %x, want %x", key, answer.At, got, want)
		}
	}
	return nil
}

func (l *ledger) expect(s *running) {
	l.Helper()
	s.await(l.Last())
	if err := l.differs(s, wire.Fetch{}); err != nil {
		l.Fatalf("%s: %v", s.self, err)
	}
}

func (s *running) idsInPebble() (n int) {
	for p := range s.owned().All() {
		it, _ := s.databases.Current().Whitebox().Pebble().NewIter(&pebble.IterOptions{LowerBound: keyspace.IDSpan(p).Low, UpperBound: keyspace.IDSpan(p).High})
		for it.First(); it.Valid(); it.Next() {
			n++
		}
		it.Close()
	}
	return n
}

// Ids are held, settled, forgotten and used again, in the window and on disk.
// It runs on the real clock, so that reads and crashes can come in the middle of a write or a flush.
func TestIDsAreExactAtEveryPositionAndAfterEveryCrash(t *testing.T) {
	l := newLedger(t, 4000, time.Millisecond) // forgotten at the log's next full second
	s, exact := l.start("one/store-0"), 0
	for round := range 12 {
		s.await(l.trade(200, 10))
		for _, back := range []logpos.Index{0, 1, 30, 190} {
			err := l.differs(s, wire.Fetch{At: l.Last() - back, Exact: true})
			if err == nil {
				exact++
			} else if !strings.Contains(err.Error(), "can read from index") {
				t.Fatal(err)
			}
		}
		if round%2 == 0 {
			s.awaitFlushed(l.Last() - 100)
		}
		l.eventually("the window is empty", func() bool { floor, _ := s.databases.Current().ReadableRange(); return floor.Index == l.Last() })
		l.expect(s)

		flushed := s.Status().Flushed
		s.log.silent.Store(true) // so that it stays where the crash leaves it
		s = s.restartOn(s.crash())
		if err := l.differs(s, wire.Fetch{}); err != nil || s.Status().Applied.Index < flushed {
			t.Fatalf("flushed to %d, and now at %v: %v", flushed, s.Status().Applied, err)
		}
		s.log.silent.Store(false)
	}
	if exact < 12 {
		t.Fatalf("only %d exact reads were answered", exact)
	}
}

// The window holds entries past the id's retention when the id leaves it.
func TestAnIDIsKeptForThePositionsThatCanStillBeRead(t *testing.T) {
	simtest.Run(t, testAnIDIsKeptForThePositionsThatCanStillBeRead)
}

func testAnIDIsKeptForThePositionsThatCanStillBeRead(t *testing.T) {
	l := newLedger(t, 1, time.Millisecond)
	r := l.openOn("one/store-0", t.TempDir(), vfs.NewMem())
	defer l.run(r)
	d := r.databases.Current()
	d.Whitebox().StopWriter()
	posted := l.Add(l.effect(l.keys[0], "TRANSFER t a b 1"))
	for range 2000 {
		l.Add()
	}
	for i, e := range l.All()[db.Genesis:] {
		d.Whitebox().AddToBuffer(time.Duration(i/2)*time.Hour, &e) // two entries to a layer
	}
	if err := d.Whitebox().WriteOldest(); err != nil {
		t.Fatal(err)
	}
	for at, found := range map[logpos.Index]bool{posted: true, l.Last(): false} {
		answer, err := d.Read(&wire.Fetch{At: at, Exact: true, Keys: l.keys}, storetest.GoOn)
		if err != nil || (answer.Values[0] != nil) != found {
			t.Fatalf("at index %d: %+v, %v", at, answer, err)
		}
	}
}

func TestOnlyOpenHoldsAreInPebbleAndForgottenIDsLeaveTheDisk(t *testing.T) {
	simtest.Run(t, testOnlyOpenHoldsAreInPebbleAndForgottenIDsLeaveTheDisk)
}

func testOnlyOpenHoldsAreInPebbleAndForgottenIDsLeaveTheDisk(t *testing.T) {
	l := newLedger(t, 2000, time.Second)
	s := l.start("one/store-0")
	for range 3 {
		s.awaitFlushed(l.trade(20, 100))
	}
	open := 0
	for _, value := range l.now {
		if schema.ForgetAt(value) == 0 {
			open++
		}
	}
	if got, status := s.idsInPebble(), s.Status().IDs; got != open || open == 0 || status.DiskBytes == 0 {
		t.Fatalf("Pebble has %d ids and %d holds are open; %+v", got, open, status)
	}
	for range 2000 {
		l.Add()
	}
	l.eventually("the files are gone", func() bool { return s.Status().IDs.DiskBytes == 0 })
	l.expect(s)
	l.expect(s.restartOn(s.crash()))
}

func TestTheFilterOfHoldsIsRenewedAndMissesNone(t *testing.T) {
	simtest.Run(t, testTheFilterOfHoldsIsRenewedAndMissesNone)
}

func testTheFilterOfHoldsIsRenewedAndMissesNone(t *testing.T) {
	l := newLedger(t, 0, time.Hour)
	for i := 0; len(l.keys) < 4*db.MinHoldCapacity; i++ {
		if key := storetest.Key(engine.NamespaceID, i); cluster.PartitionOf(cluster.KnownSecret, key) == 0 {
			l.keys = append(l.keys, key)
		}
	}
	s := l.start("one/store-0")
	for some := range slices.Chunk(l.keys, db.MinHoldCapacity/2) {
		var holds, captures []engine.Effect
		for _, key := range some {
			holds = append(holds, l.effect(key, "HOLD h a b 1"))
		}
		s.awaitFlushed(l.Add(holds...))
		l.expect(s)
		for _, key := range some[10:] {
			captures = append(captures, l.effect(key, "HOLD h a b 1", "CAPTURE h"))
		}
		l.Add(captures...)
	}
	s.awaitFlushed(l.Last())
	l.expect(s)
	if s.stop(); s.databases.Current().Whitebox().HoldsInFilter(0) >= len(l.keys) {
		t.Fatal("the filter still has the holds that were settled")
	}
}

// It runs on the real clock, because a round of a copy must end while the source is at work.
func TestIDsAreCopiedBetweenSitesWithOtherNumbersOfStores(t *testing.T) {
	l := newLedger(t, 60_000, time.Hour) // enough for runs on disk
	l.cluster.Settings.StoreMemoryBytes = storeconf.MinMemoryBytes
	l.tuning.CopyRound = 20 * time.Millisecond
	l.trade(60, 500)
	sources := l.startSite("two")
	for _, site := range []string{"three", "one"} {
		l.trim(site)
		var copies []*running
		for _, p := range l.cluster.Stores(site) {
			copies = append(copies, l.start(p))
			l.trade(5, 200)
		}
		for i, s := range copies {
			copies[i] = s.restartOn(s.crashAfterFlush())
			l.expect(copies[i])
		}
		for _, source := range sources {
			if source.Status().IDs.Runs == 0 {
				t.Fatalf("%s has its whole index in memory", source.self)
			}
			source.crash()
		}
		sources = copies
	}
}

// A source that is ahead breaks off, and one that is behind supplies the rest.
// It runs on the real clock, because only a real socket fails a write once its peer has hung up.
func TestIDsFromABrokenTransferAreNotReadBeforeTheirTime(t *testing.T) {
	l := newLedger(t, 0, time.Hour)
	l.tuning.FetchWait = time.Millisecond
	l.tuning.CopyStall = time.Second
	m := l.meddle(transfer.ChunkBytes*3/2, func([]byte) verdict { return swallow })
	low := l.Churn(10)
	l.trim("one")
	l.log("one").end.Store(uint64(low))
	l.log("three").end.Store(uint64(low))
	for i := 0; len(l.keys) < 3*transfer.ChunkBytes/1000; i++ {
		if key := fmt.Appendf(nil, "%c%01000d", engine.NamespaceID, i); cluster.PartitionOf(cluster.KnownSecret, key) == 0 {
			l.keys = append(l.keys, key)
			l.Add(l.effect(key, "TRANSFER t a b 1"))
		}
	}
	ahead := l.start("two/store-0")
	ahead = ahead.restartOn(ahead.crashAfterFlush()) // it forgets when each id came, and so sends them all
	for _, p := range l.cluster.Stores("three")[1:] {
		l.start(p).await(low)
	}
	s := l.start("one/store-0")
	l.eventually("the delivery has broken", func() bool { return m.hits.Load() > 0 })
	ahead.crash() // or it would finish the delivery itself
	l.start("three/store-0")
	l.eventually("it has every partition", func() bool { return s.Status().Missing == 0 })
	if err := l.differs(s, wire.Fetch{}); err != nil && !strings.HasPrefix(err.Error(), "refused") {
		t.Fatal(err)
	}
	if s.databases.Current().Served().Has(0) { // the store's refusal may be for its other partitions' sake
		t.Fatal("the partition counts as exact before the position of its first piece")
	}
	s.log.end.Store(uint64(db.Latest))
	l.expect(s)
}

func TestDamagedIDsAreFoundAndRepaired(t *testing.T) {
	t.Parallel()
	flip := func(b []byte) []byte { b[len(b)/3] ^= 1; return b }
	damage := func(s *running, files vfs.FS, change func([]byte) []byte) {
		names, _ := files.List(s.Dir.Current())
		name := names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, ".records") })]
		storetest.Rewrite(t, files, files.PathJoin(s.Dir.Current(), name), change)
	}
	for name, strike := range map[string]func(s *running) *running{
		"by the checksum scan": func(s *running) *running { damage(s, s.Dir.Files, flip); return s },
		"at a start": func(s *running) *running {
			left := s.crash()
			damage(s, left, func([]byte) []byte { return nil })
			return s.restartOn(left)
		},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			l := newLedger(t, 2000, time.Hour)
			l.tuning.ChecksumScanRest = time.Millisecond
			s := l.start("one/store-0")
			s.awaitFlushed(l.trade(20, 100))
			s = strike(s)
			s.awaitProblem("damaged")
			l.startSite("two")
			l.expect(s)
		}))
	}
}
