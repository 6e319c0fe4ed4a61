package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/storeconf"
)

// A store of the demo has 3 GiB for 20 million accounts, and a twentieth of its reads are of values of 256 bytes.
// A miss costs as much as a hundred hits. So if one read in twenty misses, the store has no time left to supply a copy.
func TestReadsAtThePeakNeverMiss(t *testing.T) {
	const plainAccountBytes = 14
	if share := missesAtThePeak(t, storeconf.DivideMemory(3<<30).Records, plainAccountBytes); share > 0 {
		t.Errorf("%.3f%% of the reads missed", 100*share)
	}
}

// Without what Pebble's cache lends, over a quarter would miss.
func TestReadsOfAccountsWithLimitsSeldomMissAtThePeak(t *testing.T) {
	const limitedAccountBytes = 14 + 24
	budget := storeconf.DivideMemory(3 << 30)
	if share := missesAtThePeak(t, budget.Records+budget.Lent, limitedAccountBytes); share > 0.01 {
		t.Errorf("%.3f%% of the reads missed", 100*share)
	}
}

func missesAtThePeak(t *testing.T, tableBytes int64, accountBytes int) (share float64) {
	const scale, reads = 100, 200_000
	const accounts, plainKeys = 20_000_000 / scale, 50_000 / scale
	c, random := newTable(t, tableBytes/scale), rand.New(rand.NewPCG(1, 2))
	recordOf := func(i int) (key []byte, hash uint64, value []byte) {
		key, value = fmt.Appendf(nil, "abench:%08d", i), make([]byte, accountBytes)
		if i >= accounts {
			key[0], value = engine.NamespaceKey, make([]byte, 266)
		}
		return key, cluster.KnownSecret.Hash(key), value
	}
	for i := range accounts + plainKeys {
		key, hash, value := recordOf(i)
		c.Fill(key, hash, value, 1)
	}
	misses := 0
	for range reads {
		i := random.IntN(accounts)
		if random.IntN(20) == 0 {
			i = accounts + random.IntN(plainKeys)
		}
		key, hash, value := recordOf(i)
		if _, answer := c.Get(nil, key, hash, 1); answer != Found {
			misses++
		}
		c.Put(key, hash, make([]byte, len(value)-2+random.IntN(5)), 1)
	}
	return float64(misses) / reads
}

// A site that has to lead soon after its return is short of cores.
func TestAStoreThatNobodyHasReadHasTheValuesThatAreWrittenOften(t *testing.T) {
	c := newTable(t, minBytes)
	key, hash := keyOf(1)
	for index := range logpos.Index(10) {
		c.Put(key, hash, make([]byte, 266), index+1)
	}
	if _, answer := c.Get(nil, key, hash, 10); answer != Found {
		t.Error("its first read must search Pebble")
	}
}

// BenchmarkTable uses a table far larger than the processor's. It has room for all of the smaller number of accounts, and for a third of the larger.
func BenchmarkTable(b *testing.B) {
	for _, accounts := range []int{5_000_000, 20_000_000} {
		c, value := newTable(b, 226<<20), make([]byte, 14)
		each := func(n int, pick func(int) int, use func(key []byte, hash uint64)) {
			var keys [PrefetchBatch][]byte
			var hashes [PrefetchBatch]uint64
			for done := 0; done < n; done += PrefetchBatch {
				for i := range keys {
					keys[i] = fmt.Appendf(keys[i][:0], "abench:%08d", pick(done+i))
					hashes[i] = cluster.KnownSecret.Hash(keys[i])
				}
				c.Prefetch(hashes[:])
				for i, key := range keys {
					use(key, hashes[i])
				}
			}
		}
		index, anyAccount := logpos.Index(0), func(int) int { return rand.IntN(accounts) }
		put := func(key []byte, hash uint64) { index++; c.Put(key, hash, value, index) }
		each(accounts, func(i int) int { return i }, put)
		b.Run(fmt.Sprint("put/", accounts), func(b *testing.B) { each(b.N, anyAccount, put) })
		b.Run(fmt.Sprint("get/", accounts), func(b *testing.B) {
			each(b.N, anyAccount, func(key []byte, hash uint64) { c.Get(value[:0], key, hash, index) })
		})
	}
}
