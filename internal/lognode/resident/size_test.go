package resident

import (
	"encoding/binary"
	"flag"
	"holdout/internal/logpos"
	"math/rand/v2"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

var (
	benchAccounts = flag.Int("accounts", 10_000_000, "in the benchmarks' cache")
	benchIDs      = flag.Int("ids", 40_000_000, "likewise")
)

func numberedKey(namespace byte, n uint64) []byte {
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 17), namespace, 'n', 'a', 'm', 'e', 'd', ':'), n)
}

func (c *Cache) applyNext(effects []engine.Effect, hashes []uint64) {
	c.Apply(&wire.Applied{Position: logpos.Position{Term: 1, Index: c.Applied() + 1}, Effects: effects}, hashes)
}

// filled gives a warm cache, and the records that it has for each account and had for each id.
func filled(t testing.TB, accounts, ids int) (c *Cache, account, id []byte) {
	w := newWorld(t, 1, 64<<30)
	idKey := "i" + w.pay("TRANSFER")
	w.release(0)
	c, account, id = w.cache, w.state["a"+w.accounts[0]], w.state[idKey]
	account = account[:min(len(account), leastWidth-headBytes)]
	effects := make([]engine.Effect, 0, 4096)
	for n := range accounts {
		if effects = append(effects, engine.Effect{Key: numberedKey('a', uint64(n)), Value: account}); len(effects) == cap(effects) || n == accounts-1 {
			c.applyNext(effects, hashesOf(effects))
			effects = effects[:0]
		}
	}
	defer c.change()()
	for range ids {
		c.addID(rand.Uint64(), 1<<62)
	}
	for p := range cluster.Partitions {
		c.partitions[p].accounts.complete, c.partitions[p].holds.complete, c.partitions[p].hasIDs = true, true, true
	}
	return c, account, id
}

func TestTablesAreDenseAndFewNewIDsPassForOld(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes it slow, and it has one goroutine")
	}
	const accounts, ids, probes = 1_200_000, 1_000_000, 200_000
	c, _, _ := filled(t, accounts, ids)
	if perAccount := float64(c.tableBytes) / accounts; perAccount > 48.5 {
		t.Errorf("an account takes %.1f bytes", perAccount)
	}
	mistaken := 0
	for range probes {
		if c.filter.mayHave(rand.Uint64()) {
			mistaken++
		}
	}
	if t.Logf("%.1f bytes an account; %d of %d new ids pass for old", float64(c.tableBytes)/accounts, mistaken, probes); mistaken > probes/500 {
		t.Fail()
	}
}

// reshaping writes the accounts from one number up to another, 2,000 to an entry.
// It gives how many tables were copied in all, and the most that were for one entry.
func reshaping(c *Cache, from, to uint64, record []byte) (all, most int) {
	shapes := func() (s [cluster.Partitions][2]int) {
		for p := range s {
			s[p] = [2]int{c.partitions[p].accounts.capacity, c.partitions[p].accounts.width}
		}
		return s
	}
	for from < to {
		var effects []engine.Effect
		for ; len(effects) < 2000; from++ {
			effects = append(effects, engine.Effect{Key: numberedKey('a', from), Value: record})
		}
		before, copied := shapes(), 0
		c.applyNext(effects, hashesOf(effects))
		for p, shape := range shapes() {
			if shape != before[p] {
				copied++
			}
		}
		all, most = all+copied, max(most, copied)
	}
	return all, most
}

func TestLargeTablesTakeTurnsToGrowAndToWiden(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes it slow, and it has one goroutine")
	}
	const few, many, mostAtOnce = 600_000, 860_000, 33
	c, account, _ := filled(t, few, 0)
	if all, most := reshaping(c, few, many, account); all < cluster.Partitions || most > mostAtOnce {
		t.Errorf("%d tables have grown, and %d of them at once", all, most)
	}
	if all, most := reshaping(c, 0, many/8, make([]byte, leastWidth-headBytes+1)); all < cluster.Partitions || most > mostAtOnce {
		t.Errorf("%d tables have been widened, and %d of them at once", all, most)
	}
}

// Copying a slot takes a quarter as long as a write. So a few longer records must not make each write copy dozens.
func TestAFewLongerRecordsWidenTheTablesSlowly(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector makes it slow, and it has one goroutine")
	}
	const accounts, longer, writes = 900_000, 6000, 50_000
	c, account, _ := filled(t, accounts, 0)
	slots, long := c.partitions[0].accounts.capacity, make([]byte, leastWidth-headBytes+1)
	reshaping(c, 0, longer, long)
	for from := uint64(longer); from < writes; from += 2000 {
		var effects []engine.Effect
		for n := range uint64(2000) {
			if effects = append(effects, engine.Effect{Key: numberedKey('a', from+n), Value: account}); n%20 == 0 {
				effects[n].Value = long
			}
		}
		c.applyNext(effects, hashesOf(effects))
	}
	copied := 0
	for p := range c.partitions {
		if c.partitions[p].accounts.width > leastWidth {
			copied += slots
		}
	}
	if t.Logf("%d writes have copied %d slots", writes, copied); copied == 0 || copied > 5*writes {
		t.Fail()
	}
}

func TestATableIsLoadedInTheShapeOfAnEarlierOneIfItHasRoom(t *testing.T) {
	for budget, hasRoom := range map[int64]bool{ample: true, 64 << 20: false} {
		w := newWorld(t, 1, budget)
		for range 400 {
			w.open()
		}
		w.release(0)
		c := w.cache
		c.Exclude(cluster.PartitionSet{0b10})
		if err := w.scanAll(); err != nil {
			t.Fatal(err)
		}
		done := c.change()
		c.resize(&c.partitions[0].accounts, hugePageBytes/64, 64)
		done()

		c.Exclude(cluster.PartitionSet{})
		for range 50 { // so that the second table has some records before it is moved
			w.pay("TRANSFER")
		}
		w.release(0)
		c.BeginScan(used).Close()
		if bytes := len(c.partitions[1].accounts.slots.bytes); (bytes == hugePageBytes) != hasRoom {
			t.Errorf("with a budget of %d, the table begins with %d bytes", budget, bytes)
		}
		w.verify()
		if err := w.scanAll(); err != nil {
			t.Fatal(err)
		}
		if w.verify(); c.Status().Accounts != 400 || c.Status().AccountPartitions != 2 {
			t.Errorf("after the load, the status is %+v", c.Status())
		}
	}
}

// BenchmarkGrowth opens the accounts, and then lengthens their records. It reports the longest that 20,000 writes took.
func BenchmarkGrowth(b *testing.B) {
	const step = 20_000
	for b.Loop() {
		c, account, _ := filled(b, 0, 0)
		longest := func(accounts int, record []byte) (worst time.Duration) {
			for from := uint64(0); from < uint64(accounts); from += step {
				began := time.Now()
				reshaping(c, from, from+step, record)
				worst = max(worst, time.Since(began))
			}
			return worst
		}
		b.ReportMetric(longest(*benchAccounts, account).Seconds()*1000, "ms/growing")
		b.ReportMetric(longest(*benchAccounts/8, make([]byte, leastWidth-headBytes+1)).Seconds()*1000, "ms/widening")
		c.Reset(logpos.Position{})
	}
}

// longestLimitedRecord is that of an account with all limits and an asset of three letters, and amounts just below 100 million, after ten billion postings.
const longestLimitedRecord = 1 + 4 + 4 + 4 + 5 + 24 + 3 + 1

// withLimits opens accounts, at first with records of some length, and then gives each the longest. It reports how many the cache knows.
func withLimits(budget int64, accounts uint64, firstBytes int) (c *Cache, known uint64) {
	c = New(secret, budget)
	c.Reset(logpos.Position{Term: 1, Index: 1})
	reshaping(c, 0, accounts, make([]byte, firstBytes))
	for range 2 { // a record that found no room before its table was widened comes back with its next payment
		reshaping(c, 0, accounts, make([]byte, longestLimitedRecord))
	}
	for p := range c.partitions {
		t := &c.partitions[p].accounts
		for i := range t.used() {
			if t.record(i) != nil {
				known++
			}
		}
	}
	return c, known
}

func TestAFullTableGivesUpFreeSlotsForLongerRecords(t *testing.T) {
	const accounts, budget = 200_000, 4 << 30 / 180 // nearly as tight as 40 million in 4 GiB, whose partitions differ less
	for _, firstBytes := range []int{leastWidth - headBytes, longestLimitedRecord - 8} {
		c, known := withLimits(budget, accounts, firstBytes)
		if c.Reset(logpos.Position{}); known != accounts {
			t.Errorf("after records of %d bytes, it knows %d accounts", firstBytes, known)
		}
	}
}

// BenchmarkLimits tells whether the default log_memory holds the accounts, if they are opened with limits or are given those later.
func BenchmarkLimits(b *testing.B) {
	for name, firstBytes := range map[string]int{"from the start": longestLimitedRecord - 8, "later": leastWidth - headBytes} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				c, known := withLimits(4<<30, uint64(*benchAccounts), firstBytes)
				b.ReportMetric(float64(uint64(*benchAccounts)-known), "unknown")
				b.ReportMetric(float64(c.tableBytes)/float64(*benchAccounts), "B/account")
				c.Reset(logpos.Position{})
			}
		})
	}
}

func TestALargeGenerationGetsItsPagesLittleByLittle(t *testing.T) {
	const budget = 128 << 20
	c := New(secret, budget)
	defer c.Reset(logpos.Position{})
	defer c.change()()
	var hashes []uint64
	for len(c.filter.generations) < 4 { // the fourth has 8 MiB
		prepared := c.filter.prepared
		hashes = append(hashes, rand.Uint64())
		if c.addID(hashes[len(hashes)-1], 1); len(c.filter.generations) == 4 && prepared < budget/generationsInBudget-hugePageBytes {
			t.Fatalf("only %d bytes were prepared", prepared)
		}
	}
	for _, hash := range hashes {
		if !c.filter.mayHave(hash) {
			t.Fatal("the filter has lost an id")
		}
	}
}

// BenchmarkPayments times what a leader and a follower do for one transfer between random accounts.
func BenchmarkPayments(b *testing.B) {
	c, account, id := filled(b, *benchAccounts, *benchIDs)
	b.Logf("%.1f bytes an account, and %d generations", float64(c.tableBytes)/float64(*benchAccounts), len(c.filter.generations))
	const batch = 200
	randomEffects := func() (effects []engine.Effect) {
		for range batch {
			effects = append(effects, engine.Effect{Key: numberedKey('i', rand.Uint64()), Value: id},
				engine.Effect{Key: numberedKey('a', rand.Uint64N(uint64(*benchAccounts))), Value: account},
				engine.Effect{Key: numberedKey('a', rand.Uint64N(uint64(*benchAccounts))), Value: account})
		}
		return effects
	}
	b.Run("supply", func(b *testing.B) {
		for done := 0; done < b.N; done += batch {
			b.StopTimer()
			var records engine.Table
			var numbers []uint32
			for _, e := range randomEffects() {
				numbers = append(numbers, records.Want(e.Key))
			}
			b.StartTimer()
			c.Supply(&records, numbers, 0, 1)
		}
	})
	b.Run("apply", func(b *testing.B) {
		for done := 0; done < b.N; done += batch {
			b.StopTimer()
			effects := randomEffects()
			hashes := hashesOf(effects)
			b.StartTimer()
			c.applyNext(effects, hashes)
		}
	})
}
