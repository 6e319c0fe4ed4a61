package digest

import (
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/lab/postinggen"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
	"holdout/internal/wire"
)

var (
	benchAccounts = flag.Int("accounts", 5_000_000, "BenchmarkPass: the store's accounts, each with an opening balance")
	benchPayments = flag.Int("payments", 5_000_000, "BenchmarkPass: the payments before the first pass")
)

const perEntry = 500

// BenchmarkPass gives the CPU time of a store's part in a scrub, on a real disk. It goes through its phases once, so run it with -benchtime=1x.
func BenchmarkPass(b *testing.B) {
	env := storeconf.Environment{
		Secret: cluster.KnownSecret, Dir: storedir.Dir{Files: vfs.Default, Root: b.TempDir()}, Budget: storeconf.DivideMemory(3 << 30),
		Tuning: storeconf.DefaultTuning, Clock: clock.System(), Log: slog.New(slog.DiscardHandler), Stop: func(err error) { b.Error(err) },
	}
	d, err := db.Open(env, db.AppliedState{}, db.HoldingAll(0, cluster.AllPartitions()))
	if err != nil {
		b.Fatal(err)
	}
	defer d.Close(false)
	s := &benchStore{B: b, DB: d, history: postinggen.New(1, cluster.KnownSecret, 1, 35*24*time.Hour)}
	s.history.Accounts, s.history.Forget = *benchAccounts, true
	s.open()
	s.pass("accounts alone", FromSavedSums)
	s.pay(*benchPayments)
	s.pass("the first pass", FromSavedSums)
	s.pay(*benchPayments / 10)
	saved := s.pass("after a tenth more", FromSavedSums)
	if saved != s.pass("a whole reading", FromAllRecords) {
		b.Fatal("the saved sums are wrong")
	}
	began, before := time.Now(), cpuTime()
	if err := d.VerifyFiles(b.Context(), func(string) bool { return true }); err != nil {
		b.Fatal(err)
	}
	b.Logf("%-18s %5.2f core-seconds in %.2f s", "the checksums", (cpuTime() - before).Seconds(), time.Since(began).Seconds())
}

type benchStore struct {
	*testing.B
	DB      *db.DB
	history *postinggen.History
}

func (s *benchStore) apply(effects []engine.Effect) {
	s.history.Pass(perEntry * time.Second / 75_000)
	e := wire.Applied{Position: logpos.Position{Term: 1, Index: s.DB.Applied().Index + 1}, Times: s.history.Times, Effects: effects}
	if err := s.DB.Apply(s.Context(), &e); err != nil {
		s.Fatal(err)
	}
}

func balanceOf(account int) engine.Effect {
	return engine.Effect{Key: postinggen.AccountKey(postinggen.Account(account)), Value: codec.AppendInt(codec.AppendInt([]byte{0}, rand.Int64N(1_000_000)), int64(0))}
}

func (s *benchStore) open() {
	for first := 0; first < *benchAccounts; first += perEntry {
		var effects []engine.Effect
		for account := first; account < first+perEntry; account++ {
			opening := balanceOf(account)
			opening.Key[0] = engine.NamespaceOpening
			effects = append(effects, balanceOf(account), opening)
		}
		s.apply(effects)
	}
}

func (s *benchStore) pay(payments int) {
	for range payments / perEntry {
		settled, effects := settle(s, "id", 1, s.history.Times.Uptime)[0].Value, s.history.Effects(perEntry, 1)
		for range perEntry {
			id := engine.Effect{Key: fmt.Appendf(nil, "%c%016x%016x", engine.NamespaceID, rand.Uint64(), rand.Uint64()), Value: settled}
			effects = append(effects, id, balanceOf(rand.IntN(*benchAccounts)), balanceOf(rand.IntN(*benchAccounts)))
		}
		s.apply(effects)
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// awaitRest waits until the store has ended its merges.
func awaitRest() {
	const pause = 3 * time.Second
	for before := time.Duration(0); cpuTime()-before > pause/20; time.Sleep(pause) {
		before = cpuTime()
	}
}

func (s *benchStore) pass(name string, sum func(*db.ThrottledScan, cluster.Partition) (wire.Sums, error)) (total wire.Sums) {
	awaitRest()
	began := cpuTime()
	for p := range cluster.AllPartitions().All() {
		v, err := s.DB.View(db.Latest)
		if err != nil {
			s.Fatal(err)
		}
		sums, err := sum(v.ThrottledScan(s.Context(), 0), p)
		if v.Close(); err != nil {
			s.Fatal(err)
		}
		for kind := range sums {
			total[kind].Count, total[kind].Hash = total[kind].Count+sums[kind].Count, total[kind].Hash+sums[kind].Hash
		}
	}
	s.Logf("%-18s %5.2f core-seconds for %d accounts, %d ids and %d other records, in %d MB", name, (cpuTime() - began).Seconds(),
		total[wire.Accounts].Count, total[wire.SettledIDs].Count, total[wire.OtherRecords].Count, s.DB.DiskBytes()/1e6)
	return total
}
