package table

import (
	"fmt"
	"testing"
	"unsafe"

	"holdout/internal/cluster"
	"holdout/internal/engine"
)

// minBytes has room for four pages, and for about capacity of the records that put makes.
const minBytes, capacity = 4*pageBytes + 1024, 4 * evictTo / 28

func newTable(t testing.TB, maxBytes int64) *Table {
	c, err := New(cluster.KnownSecret, maxBytes)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func keyOf(i int) ([]byte, uint64) {
	key := fmt.Appendf(nil, "%cccount-%d", engine.NamespaceAccount, i)
	return key, cluster.KnownSecret.Hash(key)
}

func plainKeyOf(i int) ([]byte, uint64) {
	key := fmt.Appendf(nil, "%cey-%d", engine.NamespaceKey, i)
	return key, cluster.KnownSecret.Hash(key)
}

func TestWhatIsKnownOfAPageFillsOneCacheLine(t *testing.T) {
	if size := unsafe.Sizeof(page{}); size != 64 {
		t.Fatalf("it has %d bytes", size)
	}
}

func put(c *Table, from, to int) {
	for i := from; i < to; i++ {
		key, hash := keyOf(i)
		c.Put(key, hash, []byte("value"), 1)
	}
}

func count(c *Table, from, to int, want Answer) (n int) {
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
	c := newTable(t, 64<<20)
	put(c, 0, keys)
	if n := count(c, keys, 2*keys, Unknown); n != keys {
		t.Errorf("before it was filled, it spoke for %d keys that it never saw", keys-n)
	}
	c.Filled(cluster.AllPartitions())
	if found, absent := count(c, 0, keys, Found), count(c, keys, 2*keys, Absent); min(found, absent) < keys {
		t.Errorf("of %d keys each, %d were found and %d absent", keys, found, absent)
	}
	if grownBytes(c) > 80*keys {
		t.Errorf("%d keys take %d bytes", keys, grownBytes(c))
	}
}

func TestKeysInUseOutlastTenTimesTheCache(t *testing.T) {
	const hot = 2000
	c := newTable(t, minBytes)
	put(c, 0, hot)
	for round := range 50 {
		count(c, 0, hot, Found)
		put(c, hot+round*capacity/5, hot+(round+1)*capacity/5)
	}
	if n := count(c, 0, hot, Found); n < hot*99/100 || grownBytes(c) > minBytes {
		t.Errorf("%d of %d are left, in %d bytes", n, hot, grownBytes(c))
	}
}

func TestNewFavouritesReplaceOldOnes(t *testing.T) {
	c := newTable(t, minBytes)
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
	c := newTable(t, minBytes)
	c.Put([]byte("one"), 7, []byte("1"), 1)
	c.Put([]byte("two"), 7, []byte("2"), 1)
	for key, want := range map[string]string{"one": "1", "two": "2", "six": ""} {
		if got, _ := c.Get(nil, []byte(key), 7, 1); string(got) != want {
			t.Errorf("%s is %q", key, got)
		}
	}
}

func TestAnOldValueDoesNotReturnOnceItsSuccessorIsEvicted(t *testing.T) {
	c, key := newTable(t, minBytes), []byte("key")
	hash := cluster.KnownSecret.Hash(key)
	put(c, 0, 2*capacity)
	c.Put(key, hash, []byte("new"), 2)
	for i := range capacity {
		neighbour, hash := plainKeyOf(i)
		c.Put(neighbour, hash, make([]byte, 200), 3)
	}
	c.Offer(key, hash, []byte("old"), 1)
	if got, answer := c.Get(nil, key, hash, 3); answer != Unknown {
		t.Errorf("got %q, answer %d", got, answer)
	}
}

func TestForgottenPartitionsAreUnknownAndTheOthersStay(t *testing.T) {
	const keys = 10_000
	c := newTable(t, 16<<20)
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
func grownBytes(c *Table) int64 { return int64(c.inUse.Load()) * pageBytes }

func TestAccountsThatFitOutlastAnyNumberOfKeys(t *testing.T) {
	const accounts = capacity * 3 / 4
	c := newTable(t, minBytes)
	flood := func() {
		for i := range capacity {
			key, hash := plainKeyOf(i)
			c.Put(key, hash, make([]byte, i%300), 1)
			c.Get(nil, key, hash, 1)
		}
	}
	flood()
	for i := range accounts {
		key, hash := keyOf(i)
		c.Fill(key, hash, []byte("value"), 1)
	}
	flood()
	if n := count(c, 0, accounts, Found); n < accounts {
		t.Errorf("%d of %d accounts are left", n, accounts)
	}
}

func TestKeysInUseKeepSomeRoomAmongTooManyAccounts(t *testing.T) {
	c := newTable(t, minBytes)
	for i := range 100 {
		key, hash := plainKeyOf(i)
		c.Put(key, hash, []byte("value"), 1)
	}
	put(c, 0, 5*capacity)
	for i := range 100 {
		key, hash := plainKeyOf(i)
		if _, answer := c.Get(nil, key, hash, 1); answer != Found {
			t.Fatalf("%s is gone", key)
		}
	}
}

func TestFillingEvictsNoAccount(t *testing.T) {
	c := newTable(t, minBytes)
	put(c, 0, capacity/2)
	for i := range 3 * capacity {
		key, hash := keyOf(capacity + i)
		c.Fill(key, hash, []byte("value"), 1)
	}
	c.Filled(cluster.AllPartitions())
	if found, absent := count(c, 0, capacity/2, Found), count(c, capacity, 4*capacity, Absent); found < capacity/2 || absent > 0 {
		t.Errorf("%d of %d accounts are left, and %d others count as absent", found, capacity/2, absent)
	}
}

// A record that the filling may not bring would cost its page the proofs of absence for good.
func TestADeletionDuringTheFillingKeepsNoOtherRecordOut(t *testing.T) {
	c := newTable(t, minBytes)
	gone, hash := plainKeyOf(0)
	c.Put(gone, hash, nil, 2)
	c.makeRoom(c.open(0), 30)
	for i := range 10 {
		key, hash := keyOf(i)
		c.Fill(key, hash, []byte("value"), 1)
	}
	if _, answer := c.Get(nil, gone, hash, 2); answer != Absent || count(c, 0, 10, Found) < 10 {
		t.Errorf("the deleted key has answer %d, and %d of 10 others are there", answer, count(c, 0, 10, Found))
	}
}

func TestDeletedKeysGiveTheirRoomBack(t *testing.T) {
	c := newTable(t, 64<<20)
	c.Filled(cluster.AllPartitions())
	for i := range 200_000 {
		key, hash := keyOf(i)
		c.Put(key, hash, []byte("value"), 1)
		c.Put(key, hash, nil, 1)
	}
	if absent := count(c, 0, 200_000, Absent); absent < 200_000 || grownBytes(c) > 4*pageBytes {
		t.Errorf("%d keys are known to be absent, in %d bytes", absent, grownBytes(c))
	}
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

func TestAReserveTakesThePagesOfTheFillingAndNoMore(t *testing.T) {
	const early, keys = 5000, 140_000
	fill := func(c *Table) (load int64) {
		filler := c.NewFiller(1)
		for i := range keys {
			key, hash := keyOf(i)
			filler.Add(key, hash, []byte("value"))
		}
		filler.Flush()
		return filler.Load()
	}
	grown, reserved := newTable(t, 64<<20), newTable(t, 64<<20)
	load := fill(grown)
	put(reserved, 0, early)
	reserved.Reserve(load)
	if found := count(reserved, 0, early, Found); found != early || grownBytes(reserved) != grownBytes(grown) {
		t.Errorf("it has %d of %d keys, and %d bytes where growing gives %d", found, early, grownBytes(reserved), grownBytes(grown))
	}
	fill(reserved)
	if found := count(reserved, 0, keys, Found); found != keys || grownBytes(reserved) != grownBytes(grown) {
		t.Errorf("once filled, it has %d of %d keys, and %d bytes where growing gives %d", found, keys, grownBytes(reserved), grownBytes(grown))
	}
	if reserved.Reserve(1 << 50); grownBytes(reserved) != reserved.MaxBytes() || count(reserved, 0, keys, Found) != keys {
		t.Errorf("a reserve beyond its limit left it with %d bytes and %d keys", grownBytes(reserved), count(reserved, 0, keys, Found))
	}
}
