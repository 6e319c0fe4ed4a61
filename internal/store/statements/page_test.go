package statements

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

var highest = stored.Entry{Number: math.MaxUint64, Hours: math.MaxUint32}

// oddEntries have accounts, numbers and hours of any width, in no order and with repeats.
func oddEntries(random *rand.Rand, count int) (entries []stored.Entry) {
	accounts := make([]uint64, 1+random.IntN(1+random.IntN(count)))
	accountShift, numberShift, hoursShift := random.IntN(65), random.IntN(64), random.IntN(33)
	for i := range accounts {
		accounts[i] = random.Uint64() >> (accountShift * random.IntN(2))
	}
	for range count {
		number := random.Uint64() >> numberShift
		entries = append(entries, stored.Entry{Account: accounts[random.IntN(len(accounts))], Number: number, Hours: uint32(number*0x9e3779b9) >> hoursShift})
	}
	return entries
}

func naivelySorted(entries []stored.Entry) []stored.Entry {
	return slices.Compact(slices.SortedFunc(slices.Values(entries), compare))
}

func TestAnyEntriesAreSortedAndComeBackFromTheirPages(t *testing.T) {
	random, c, order := rand.New(rand.NewPCG(1, 2)), new(pageCodec), sorter{}
	for round := range 200 {
		entries := oddEntries(random, 1+random.IntN(1+random.IntN(9000)))
		want := naivelySorted(entries)
		if !slices.Equal(order.sorted(entries), want) {
			t.Fatalf("round %d: the entries are not sorted", round)
		}
		for top := []stored.Entry{highest, runInMemory(want).top}[round%2]; len(want) > 0; {
			page, taken := c.encode(want, top)
			page = slices.Clone(page[:len(page)+slackBytes])
			if got, ok := c.decode(nil, page, top); !ok || !slices.Equal(got, want[:taken]) {
				t.Fatalf("round %d: a page of %d entries gives %d others", round, taken, len(got))
			}
			account := want[random.IntN(taken)].Account + random.Uint64N(2)
			if has := slices.ContainsFunc(want[:taken], func(e stored.Entry) bool { return e.Account == account }); pageLacks(page, account) == has {
				t.Fatalf("round %d: whether the page has an account is %v, and pageLacks disagrees", round, has)
			}
			want = want[taken:]
		}
	}
}

func FuzzPage(f *testing.F) {
	random, c := rand.New(rand.NewPCG(1, 2)), new(pageCodec)
	for range 8 {
		page, _ := c.encode(naivelySorted(oddEntries(random, 30)), highest)
		f.Add(slices.Clone(page[:len(page)+slackBytes]))
	}
	f.Fuzz(func(t *testing.T, page []byte) {
		pageLacks(page, math.MaxUint64)
		if entries, ok := c.decode(nil, page, highest); ok != (len(entries) > 0) || len(entries) > maxPageEntries {
			t.Fatalf("%d entries, and well formed is %v", len(entries), ok)
		}
		whole := append(slices.Clone(page), make([]byte, pagefile.PageBytes)...)
		if entries, ok := decodeVarintPage(nil, whole, highest); ok != (len(entries) > 0) || len(entries) > pagefile.PageBytes {
			t.Fatalf("%d entries of varints, and well formed is %v", len(entries), ok)
		}
	})
}

func FuzzManifest(f *testing.F) {
	extent := append(binary.LittleEndian.AppendUint64([]byte{1}, 7), 0, 1, 0)
	for _, count := range [][]byte{{5}, {0, 5}, {0, 0}} {
		f.Add(cluster.PartitionSet{}.Append(codec.AppendUint(slices.Concat(extent, count, []byte{1, 2, 3}), 4)))
	}
	f.Fuzz(func(t *testing.T, manifest []byte) {
		a, err := small.Open(dataset.Options{Files: vfs.NewMem(), Damaged: true}, manifest)
		if err != nil {
			return
		}
		defer a.Close()
		all := a.(*archive).Current()
		small.sizes.nextMerge(all, tierCount)
		again, err := small.Open(dataset.Options{Files: vfs.NewMem(), Damaged: true}, all.AppendManifest([]byte{1}))
		if err != nil {
			t.Fatal(err)
		}
		defer again.Close()
		if !slices.EqualFunc(all, again.(*archive).Current(), func(a, b *run) bool { return a.count == b.count && a.varints == b.varints && a.top == b.top }) {
			t.Fatal("the runs have changed")
		}
	})
}
