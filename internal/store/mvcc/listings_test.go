package mvcc

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/expanded"
	"holdout/internal/lab/storetest"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/store/keyspace"
	"holdout/internal/wire"
)

// listingModel has, by index, the listings that each entry has brought as effects and as such.
type listingModel struct {
	*testing.T
	buffer            *Buffer
	explicit, derived map[logpos.Index][]stored.Entry
}

const lastListed = 25

// listedAccounts has two neighbours, and one of another partition.
var listedAccounts = []uint64{3<<56 | 7, 3<<56 | 8, 200 << 56}

func newListingModel(t *testing.T) *listingModel {
	m := &listingModel{t, New(Options{Secret: cluster.KnownSecret, MaxBytes: 1 << 30, Keep: 80 * time.Second}), map[logpos.Index][]stored.Entry{}, map[logpos.Index][]stored.Entry{}}
	random, number := rand.New(rand.NewPCG(1, 2)), uint64(0)
	some := func() (listings []stored.Entry) {
		for range random.IntN(30) {
			number++
			listings = append(listings, stored.Entry{Account: listedAccounts[random.IntN(len(listedAccounts))], Number: number, Hours: uint32(number)})
		}
		return listings
	}
	for index := logpos.Index(1); index <= lastListed; index++ {
		m.explicit[index], m.derived[index] = some(), some()
		e := &wire.Applied{Position: logpos.Position{Term: 1, Index: index}}
		e.Effects, _ = expanded.AppendListings(nil, nil, m.explicit[index])
		var records expanded.Records
		if err := records.Unfold(e, cluster.AllPartitions(), cluster.KnownSecret); err != nil {
			t.Fatal(err)
		}
		records.Listings = m.derived[index]
		m.buffer.Add(time.Duration(index)*time.Second, &records, cluster.AllPartitions())
	}
	return m
}

func changeOf(e stored.Entry) Change {
	return Change{keyspace.AppendPath(nil, e.AppendKey(nil), e.Hash()), keyspace.Record{Value: e.AppendValue(nil)}}
}

// expect compares what a snapshot has of an account, by range and by key.
func (m *listingModel) expect(s *Snapshot, account uint64) {
	m.Helper()
	var want []Change
	for index := logpos.Index(1); index <= lastListed; index++ {
		for _, e := range slices.Concat(m.explicit[index], m.derived[index]) {
			if e.Account != account {
				continue
			}
			c, visible := changeOf(e), index <= s.At.Index
			if visible {
				want = append(want, c)
			}
			if index != 1 && index != s.At.Index && index != s.At.Index+1 { // finding each at every index would take seconds
				continue
			}
			if r, found := s.Find(c.Path, e.Hash()); found != visible || found && !bytes.Equal(r.Value, c.Value) {
				m.Fatalf("at index %d, the listing %v of index %d is %x", s.At.Index, e, index, r.Value)
			}
		}
	}
	slices.Reverse(want)
	span := keyspace.Span{Low: changeOf(stored.Entry{Account: account}).Path, High: changeOf(stored.Entry{Account: account + 1}).Path}
	if got := slices.Collect(s.Within(span, nil)); !reflect.DeepEqual(got, want) {
		m.Fatalf("at index %d, account %x has\n%x\nand not\n%x", s.At.Index, account, got, want)
	}
	if got := s.Changes(keyspace.AccountSpan(cluster.PartitionOfHash(account))); len(got) > 0 {
		m.Fatalf("listings are among the accounts: %x", got)
	}
}

func (m *listingModel) expectAtEveryIndex() {
	for at := logpos.Index(1); at <= lastListed; at++ {
		var s Snapshot
		if err := m.buffer.Snapshot(&s, at, storetest.GoOn); err != nil {
			m.Fatal(err)
		}
		for _, account := range listedAccounts {
			m.expect(&s, account)
		}
		var one cluster.PartitionSet
		one.Add(3)
		s.Narrow(one)
		m.expect(&s, listedAccounts[0])
		s.Close()
	}
}

func TestListingsAreReadAsRecordsAtEveryIndex(t *testing.T) { newListingModel(t).expectAtEveryIndex() }

func TestListingsReachTheRedoLogAndTheArchiveFromASegmentThatWasCut(t *testing.T) {
	const within = 14
	m := newListingModel(t)
	m.buffer.KeepAt(within)
	for m.buffer.Seal(0, 0, true) != nil {
	}
	if got := m.buffer.SealedThrough().Index; got != within {
		t.Fatalf("it is sealed through %d", got)
	}
	m.expectAtEveryIndex()
	for _, seg := range m.buffer.segments {
		var all []stored.Entry
		for state, e := range seg.Entries {
			all = slices.Concat(all, m.explicit[state.Index], m.derived[state.Index])
			if want, _ := expanded.AppendListings(nil, nil, m.explicit[state.Index]); len(e.Effects)+len(want) > 0 && !reflect.DeepEqual(e.Effects, want) {
				t.Fatalf("entry %d arrived as %x, and is logged as %x", state.Index, want, e.Effects)
			}
		}
		if !slices.Equal(seg.Listings(), all) || seg.Len() > 0 {
			t.Fatalf("the segment from %d has %d versions, and the listings %v", seg.First(), seg.Len(), seg.Listings())
		}
	}
}
