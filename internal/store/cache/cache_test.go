package cache

import (
	"bytes"
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"sort"
	"testing"
	"unsafe"

	"holdout/internal/cluster"
)

func newCache(t testing.TB, maxBytes int64) *Cache {
	c, err := New(cluster.KnownSecret, maxBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func keyOf(i int) ([]byte, uint64) {
	key := fmt.Appendf(nil, "account-%d", i)
	return key, cluster.KnownSecret.Hash(key)
}

func TestABucketFillsItsCacheLines(t *testing.T) {
	if size := unsafe.Sizeof(bucket{}); size != bucketBytes {
		t.Fatalf("a bucket has %d bytes", size)
	}
}

// twin keeps every version of every key.
type twin map[int][]version

type version struct {
	index logpos.Index
	value []byte
}

func (w twin) valueAt(key int, at logpos.Index) []byte {
	versions := w[key]
	if n := sort.Search(len(versions), func(i int) bool { return versions[i].index > at }); n > 0 {
		return versions[n-1].value
	}
	return nil
}

func randomValue(random *rand.Rand) []byte {
	size := random.IntN(12)
	switch random.IntN(20) {
	case 0, 1:
		return nil
	case 2:
		size = random.IntN(2 * maxRecordBytes)
	}
	value := make([]byte, size)
	for i := range value {
		value[i] = byte(random.Uint32())
	}
	return value
}

// Readers and the filling run up to thousands of writes late, while the table
// grows and, with the larger numbers of keys, evicts.
func TestAnswersAreThoseOfTheirIndex(t *testing.T) {
	for _, keys := range []int{30, 3000, 30_000} {
		c, w, random := newCache(t, 2*minBytes), twin{}, rand.New(rand.NewPCG(1, uint64(keys)))
		for i := range keys {
			w[i] = []version{{0, randomValue(random)}}
		}
		var answers [3]int
		for index := logpos.Index(1); index < 150_000; index++ {
			late := func() logpos.Index {
				return index - 1 - logpos.Index(random.Uint64N(min(uint64(index), 1<<random.IntN(13))))
			}
			offer := func(i int, how func([]byte, uint64, []byte, logpos.Index)) {
				at := late()
				if key, hash := keyOf(i); w.valueAt(i, at) != nil {
					how(key, hash, w.valueAt(i, at), at)
				}
			}
			if i := int(index) - 1; i < keys {
				offer(i, c.Fill)
			} else if i == keys {
				c.Filled(cluster.AllPartitions())
			}
			offer(random.IntN(keys), c.Offer)

			i, at := random.IntN(keys), late()
			key, hash := keyOf(i)
			got, answer := c.Get([]byte{}, key, hash, at)
			if want := w.valueAt(i, at); answer != Unknown && (!bytes.Equal(got, want) || (answer == Absent) != (want == nil)) {
				t.Fatalf("%d keys, index %d: %s at %d is %x (answer %d), want %x", keys, index, key, at, got, answer, want)
			}
			answers[answer]++

			i, value := random.IntN(keys), randomValue(random)
			key, hash = keyOf(i)
			c.Put(key, hash, value, index)
			w[i] = append(w[i], version{index, value})
		}
		if answers[Found] < 10_000 || answers[Unknown] == 0 {
			t.Errorf("%d keys: unknown, absent and found were %v", keys, answers)
		}
	}
}

func put(c *Cache, from, to int) {
	for i := from; i < to; i++ {
		key, hash := keyOf(i)
		c.Put(key, hash, []byte("value"), 1)
	}
}

func count(c *Cache, from, to int, want Answer) (n int) {
	for i := from; i < to; i++ {
		key, hash := keyOf(i)
		if _, answer := c.Get(nil, key, hash, 1); answer == want {
			n++
		}
	}
	return n
}

func TestItGrowsWithItsContentsAndKnowsWhatIsAbsent(t *testing.T) {
	const keys = 100_000
	c := newCache(t, 64<<20)
	put(c, 0, keys)
	if n := count(c, keys, 2*keys, Unknown); n != keys {
		t.Errorf("before it was filled, it spoke for %d keys that it never saw", keys-n)
	}
	c.Filled(cluster.AllPartitions())
	if found, absent := count(c, 0, keys, Found), count(c, keys, 2*keys, Absent); min(found, absent) < keys*99/100 {
		t.Errorf("of %d keys each, %d were found and %d absent", keys, found, absent)
	}
	if grownBytes(c) > 160*keys {
		t.Errorf("%d keys take %d bytes", keys, grownBytes(c))
	}
}

func TestKeysInUseOutlastTenTimesTheCache(t *testing.T) {
	const hot, capacity = 2000, maxRows * slots
	c := newCache(t, minBytes)
	put(c, 0, hot)
	for round := range 50 {
		count(c, 0, hot, Found)
		put(c, hot+round*capacity/5, hot+(round+1)*capacity/5)
	}
	if n := count(c, 0, hot, Found); n < hot*99/100 || grownBytes(c) != minBytes {
		t.Errorf("%d of %d are left, in %d bytes", n, hot, grownBytes(c))
	}
}

func TestNewFavouritesReplaceOldOnes(t *testing.T) {
	const capacity = maxRows * slots
	c := newCache(t, minBytes)
	read := func(from, to int) {
		for i := from; i < to; i++ {
			key, hash := keyOf(i)
			if _, answer := c.Get(nil, key, hash, 1); answer == Unknown {
				c.Offer(key, hash, []byte("value"), 1)
			}
		}
	}
	for range 5 {
		read(0, capacity*3/4)
	}
	for range 10 {
		read(capacity, capacity*3/2)
	}
	if n := count(c, capacity, capacity*3/2, Found); n < capacity/2*9/10 {
		t.Errorf("%d of %d are cached", n, capacity/2)
	}
}

func TestKeysThatShareAHashAreKeptApart(t *testing.T) {
	c := newCache(t, minBytes)
	c.Put([]byte("one"), 7, []byte("1"), 1)
	c.Put([]byte("two"), 7, []byte("2"), 1)
	for key, want := range map[string]string{"one": "1", "two": "2", "six": ""} {
		if got, _ := c.Get(nil, []byte(key), 7, 1); string(got) != want {
			t.Errorf("%s is %q", key, got)
		}
	}
}

func TestAnOldValueDoesNotReturnOnceItsSuccessorIsEvicted(t *testing.T) {
	c, key := newCache(t, minBytes), []byte("key")
	hash := cluster.KnownSecret.Hash(key)
	put(c, 0, 2*maxRows*slots)
	c.Put(key, hash, []byte("new"), 2)
	for i := range 2 * slots {
		c.Put([]byte{byte(i)}, hash, []byte("neighbour"), 3)
	}
	c.Offer(key, hash, []byte("old"), 1)
	if got, answer := c.Get(nil, key, hash, 3); answer != Unknown {
		t.Errorf("got %q, answer %d", got, answer)
	}
}

func TestForgottenPartitionsAreUnknownAndTheOthersStay(t *testing.T) {
	const keys = 10_000
	c := newCache(t, 16<<20)
	put(c, 0, keys)
	c.Filled(cluster.AllPartitions())
	gone := cluster.PartitionSet{1: ^uint64(0)}
	c.Forget(gone, func() {})
	kept := 0
	for i := range keys {
		key, hash := keyOf(i)
		_, answer := c.Get(nil, key, hash, 1)
		if answer == Absent || answer == Found && gone.Has(cluster.PartitionOfHash(hash)) {
			t.Fatalf("%s: %v", key, answer)
		} else if answer == Found {
			kept++
		}
	}
	if kept < keys*7/10 {
		t.Fatalf("only %d of %d keys are left", kept, keys)
	}
}

// grownBytes is the size to which the table has grown.
func grownBytes(c *Cache) (sum int64) {
	for i := range c.shards {
		sum += int64(c.shards[i].rows.Load()) * bucketBytes
	}
	return sum
}

func TestLongKeysSurviveGrowthAndAreForgottenWithTheirPartition(t *testing.T) {
	c, err := New(cluster.KnownSecret, 4*minBytes)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	const count = 2000
	long := func(i int) ([]byte, uint64) {
		key := fmt.Appendf(nil, "%01000d", i)
		return key, cluster.KnownSecret.Hash(key)
	}
	for i := range count {
		key, hash := long(i)
		c.Put(key, hash, key[990:], 1)
	}
	var dropped cluster.PartitionSet
	_, first := long(0)
	dropped.Add(cluster.PartitionOfHash(first))
	c.Forget(dropped, func() {})
	found := 0
	for i := range count {
		key, hash := long(i)
		if value, answer := c.Get(nil, key, hash, 1); answer == Found {
			if found++; string(value) != string(key[990:]) || dropped.Has(cluster.PartitionOfHash(hash)) {
				t.Fatalf("key %d has %q", i, value)
			}
		}
	}
	if found < count*9/10 {
		t.Fatalf("%d of %d were found", found, count)
	}
}
