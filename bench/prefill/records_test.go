package main

import (
	"bytes"
	"maps"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

func sampleMaker(memoBytes, stores int) *maker {
	h := sample
	h.Keys, h.ValueBytes, h.MemoBytes = 300, 20, memoBytes
	return newMaker(h, cluster.Loopback([]string{"site"}, []string{"entry"}, stores, 7000))
}

// recordsOf fails the test if a record is made twice, or belongs in another partition, or if an account is out of order.
func recordsOf(t *testing.T, m *maker, wanted cluster.PartitionSet) state {
	all, lastAccounts := state{}, map[cluster.Partition][]byte{}
	_ = m.visitRecords(wanted, 3, func(key, value []byte) error {
		p := cluster.PartitionOf(m.cluster.HashSecret, key)
		if all[string(key)] != nil || !wanted.Has(p) {
			t.Fatalf("the record %q is repeated or not wanted", key)
		}
		if all[string(key)] = value; key[0] == engine.NamespaceAccount {
			if bytes.Compare(lastAccounts[p], key) > 0 {
				t.Fatalf("%q comes after %q", key, lastAccounts[p])
			}
			lastAccounts[p] = key
		}
		return nil
	})
	return all
}

func TestEveryRecordIsMadeOnceAndIsSound(t *testing.T) {
	m := sampleMaker(8, 3)
	whole, byStore, counts := recordsOf(t, m, cluster.AllPartitions()), state{}, map[byte]int64{}
	for key, value := range whole {
		if !schema.Sound([]byte(key), value) || !schema.Lasting([]byte(key), value, m.timesBefore(m.entries())) {
			t.Fatalf("the record %q is unsound or lapsed", key)
		}
		counts[key[0]]++
	}
	if counts[engine.NamespaceAccount] != m.Accounts+1 || counts[engine.NamespaceID] != m.Payments || counts[engine.NamespaceKey] != m.Keys {
		t.Errorf("the records by namespace are %v", counts)
	}
	for _, store := range m.cluster.Stores("site") {
		maps.Copy(byStore, recordsOf(t, m, m.cluster.PartitionsOf(store)))
	}
	if !maps.EqualFunc(whole, byStore, bytes.Equal) {
		t.Error("three stores together do not have the records of one")
	}
}

func TestPaymentsHaveTheRecordsThatTheExecutorMakes(t *testing.T) {
	for _, memoBytes := range []int{0, 48, 256} {
		m, want, got := sampleMaker(memoBytes, 1), state{}, state{}
		for entry := range m.entries() {
			for first, end := entry*entryPayments, min((entry+1)*entryPayments, m.Payments); first < end; first += m.blockPayments() {
				executeBlock(t, m, first, min(first+m.blockPayments(), end), func(key, value []byte) { want[string(key)] = value })
			}
		}
		for _, r := range m.payments(0, m.entries(), cluster.AllPartitions()) {
			if got[string(r.key)] = r.value; !bytes.Equal(r.value, want[string(r.key)]) {
				t.Fatalf("with memos of %d bytes, the record %q is %x, want %x", memoBytes, r.key, r.value, want[string(r.key)])
			}
		}
		if len(got) != len(want) {
			t.Errorf("with memos of %d bytes there are %d records, want %d", memoBytes, len(got), len(want))
		}
	}
}

// executeBlock runs the payments from first up to end, and visits the records that stores keep of them.
func executeBlock(t *testing.T, m *maker, first, end int64, visit func(key, value []byte)) {
	at, before := m.timesBefore(first/entryPayments), state{}
	if first%entryPayments != 0 {
		at.Postings, at.PostingTime = uint64(first), uint64(m.timeOf(first/entryPayments).UnixMilli())
	}
	var commands [][][]byte
	var seats []int64
	for n := first; n < end; n++ {
		p := m.payment(n)
		commands, seats = append(commands, m.command(p)), append(seats, p.from, p.to)
	}
	for _, r := range m.accounts(seats, first) {
		before[string(r.key)] = r.value
	}
	for _, r := range m.execute(before, at, commands, engine.NamespaceID, posting.Namespace) {
		if r.key[0] == engine.NamespaceID {
			visit(r.key, r.value)
		} else if err := stored.Records(r.value, time.Duration(at.Uptime), m.cluster.HashSecret.Hash, visit); err != nil {
			t.Fatal(err)
		}
	}
}
