package store

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/api/holdsums"
	"holdout/internal/api/storeapi"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/voting/recovery"
	"holdout/internal/wire"
)

// apart has the log of site two die when it has sent its first store five entries more than the other.
func (r *rig) apart() (ahead, behind *running, common logpos.Index) {
	common = r.Churn(20)
	stores := r.startSite("two")
	r.log("two").silent.Store(true)
	for _, s := range stores {
		s.awaitFlushed(common)
	}
	ahead, behind = stores[0], stores[1]
	common = r.Churn(3)
	behind.feed(common-3, common)
	ahead.feed(common-3, r.Churn(5))
	return ahead, behind, common
}

func (s *running) feed(prev, last logpos.Index) {
	s.log.eventually("the entries have arrived", func() bool {
		s.send(s.log.Apply(prev, last))
		return s.Status().Applied.Index == last
	})
}

func (s *running) expectStateAt(at logpos.Index) {
	s.log.Helper()
	keys := storetest.KeysIn(s.owned())
	answer := s.fetch(wire.Fetch{Keys: keys})
	answer.At, answer.Time = at, storetest.TimeAt(at)
	if err := s.log.Mismatch(keys, answer); err != nil {
		s.log.Fatalf("%s: %v", s.self, err)
	}
}

func TestStoresWhoseLogDiesKeepAPositionInCommon(t *testing.T) {
	simtest.Run(t, testStoresWhoseLogDiesKeepAPositionInCommon)
}

func testStoresWhoseLogDiesKeepAPositionInCommon(t *testing.T) {
	r := newRig(t)
	r.tuning.KeepVersions = storeconf.DefaultTuning.KeepVersions
	ahead, behind, common := r.apart()
	behind.awaitFlushed(common)
	ahead.awaitFlushed(common)
	time.Sleep(r.tuning.KeepVersions / 4)
	if remains, err := ahead.recoveryInventory(); err != nil || remains.Floor != common || remains.At.Index != r.Last() {
		t.Fatalf("it has %d to %d, %v; want %d to %d", remains.Floor, remains.At.Index, err, common, r.Last())
	}
	if err := ahead.align(t.Context(), storeapi.Alignment{Share: storeapi.Share{At: common, Partitions: ahead.owned()}, Era: 101, To: backupfile.Moment{Term: r.Term, Index: common}, Excesses: nil}); err != nil {
		t.Fatal(err)
	}
	ahead.expectStateAt(r.Last())

	// A stop leaves it there too. And once its log is back, it goes on as ever.
	files := ahead.Dir.Files
	if err := ahead.stop(); err != nil {
		t.Fatal(err)
	}
	ahead = ahead.restartOn(files)
	ahead.expectStateAt(common)
	ahead.feed(common, r.Last())
	r.eventually("it keeps the position again", func() bool { return ahead.databases.Current().Whitebox().KeptAt() != 0 })
	r.log("two").silent.Store(false)
	ahead.awaitFlushed(r.Churn(1))
	ahead.expectAll()
}

func TestAStoreIsAlignedOnlyInTheEraThatItWasOrderedFor(t *testing.T) {
	simtest.Run(t, testAStoreIsAlignedOnlyInTheEraThatItWasOrderedFor)
}

func testAStoreIsAlignedOnlyInTheEraThatItWasOrderedFor(t *testing.T) {
	r := newRig(t)
	had := r.Churn(20)
	s := r.startSite("one")[0]
	r.log("one").silent.Store(true)
	r.Add()
	end := r.All()[r.Last()]
	to := backupfile.Moment{Term: end.Position.Term, Index: end.Position.Index, Times: engine.Times{Time: end.Time, Uptime: end.Uptime}, Writes: end.Writes}
	if err := s.align(t.Context(), storeapi.Alignment{Share: storeapi.Share{At: had, Partitions: s.owned()}, Era: 101, To: to, Excesses: nil}); err != nil {
		t.Fatal(err)
	}
	s = s.restartOn(s.crash())
	if at := s.Status().Applied.Index; at != had {
		t.Fatalf("before the era it starts at %d, not %d", at, had)
	}
	left := s.crash()
	r.recoverAt(end.Position)
	for range 2 {
		s = s.restartOn(left)
		if status := s.Status(); status.Applied != end.Position || status.Writes != end.Writes || status.Missing != 0 {
			t.Fatalf("in the era it starts as %+v", status)
		}
		left = s.crash()
	}
}

// The hold has expired at another store, and this one has not heard.
func TestAnAccountIsMadeToAgreeWithItsHoldsJustOnce(t *testing.T) {
	simtest.Run(t, testAnAccountIsMadeToAgreeWithItsHoldsJustOnce)
}

func testAnAccountIsMadeToAgreeWithItsHoldsJustOnce(t *testing.T) {
	r := newRig(t)
	alice := storetest.Key(engine.NamespaceAccount, 0)
	at := r.Add(engine.Effect{Key: alice, Value: schema.Rebalanced(alice, nil, -30)})
	s := r.startSite("one")[0]
	r.log("one").silent.Store(true)
	share := storeapi.Share{At: at, Partitions: s.owned()}
	audit := func() holdsums.Totals {
		totals := holdsums.Totals{}
		if err := s.walkHoldBalances(t.Context(), share, totals.Add); err != nil {
			t.Fatal(err)
		}
		return totals
	}
	if found := audit(); len(found) != 1 || found[string(alice)] != 30 {
		t.Fatalf("it finds %v", found)
	}
	excesses := []storeapi.Excess{{Account: alice, Amount: 30}}
	if err := s.align(t.Context(), storeapi.Alignment{Share: share, Era: 101, To: backupfile.Moment{Term: r.Term, Index: at}, Excesses: excesses}); err != nil {
		t.Fatal(err)
	}
	left := s.crash()
	r.cluster = r.cluster.InEra(recovery.Era{Number: 101, Founder: 1, End: logpos.Position{Index: at}}.Apart())
	for range 2 {
		s = s.restartOn(left)
		if found := audit(); len(found) != 0 || s.Status().Applied != r.cluster.Era.End {
			t.Fatalf("at %v it finds %v", s.Status().Applied, found)
		}
		left = s.crash()
	}
}

func TestAStoreWhoseLogDiesWaitsAWhileForASilentNeighbour(t *testing.T) {
	simtest.Run(t, testAStoreWhoseLogDiesWaitsAWhileForASilentNeighbour)
}

func testAStoreWhoseLogDiesWaitsAWhileForASilentNeighbour(t *testing.T) {
	r := newRig(t)
	r.tuning.KeepVersions = storeconf.DefaultTuning.KeepVersions
	ahead, behind, common := r.apart()
	files := behind.Dir.Files
	if err := behind.stop(); err != nil {
		t.Fatal(err)
	}
	time.Sleep(r.tuning.KeepVersions * 5 / 4)
	behind.restartOn(files)
	r.eventually("it keeps the common position", func() bool { return ahead.databases.Current().Whitebox().KeptAt() == common })
}

// The power fails, and the log's disk is lost, when only the payee's store has flushed a transfer.
// The stores are then given the orders of `holdout recover`.
func TestStoresThatCrashApartWithTheirLogKeepTheTotal(t *testing.T) {
	simtest.Run(t, testStoresThatCrashApartWithTheirLogKeepTheTotal)
}

func testStoresThatCrashApartWithTheirLogKeepTheTotal(t *testing.T) {
	r := newRig(t)
	stores := r.startSite("two")
	balance := func(s *running, available int64) engine.Effect {
		keys := storetest.KeysIn(s.owned())
		account := keys[slices.IndexFunc(keys, func(key []byte) bool { return key[0] == engine.NamespaceAccount })]
		return engine.Effect{Key: account, Value: codec.AppendInt(codec.AppendInt(codec.AppendBool(nil, false), available), int64(0))}
	}
	payer, payee := stores[0], stores[1]
	opened := r.Add(balance(payer, 100), balance(payee, 100))
	transfer := []engine.Effect{balance(payer, 70), balance(payee, 130)}
	payee.awaitFlushed(opened)
	disks := []*vfs.MemFS{payer.crashAfterFlush()}
	r.Add(transfer...)
	disks = append(disks, payee.crashAfterFlush())
	r.log("two").silent.Store(true)

	for i, s := range stores {
		stores[i] = s.restartOn(disks[i])
	}
	if end := r.recoverFrom(stores); end != opened {
		t.Errorf("they go on from index %d, not %d", end, opened)
	}
	var tally schema.Tally
	for i, s := range stores {
		v, err := s.intact(storeapi.Share{At: db.Latest})
		if err != nil {
			t.Fatal(err)
		}
		value, err := v.DB.Whitebox().StoredIn(v, transfer[i].Key)
		if v.Close(); err != nil {
			t.Fatal(err)
		}
		tally.Count(transfer[i].Key, value.Value)
	}
	if total := tally.Available.Int64(); total != 200 {
		t.Errorf("accounts that were opened with 200 have %d", total)
	}
}
