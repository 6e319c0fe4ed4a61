package main

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// maker turns a history into stored records. The real executor makes every one, so they have today's format.
type maker struct {
	history
	cluster *cluster.Cluster
}

type record struct {
	key, value []byte
	partition  cluster.Partition
}

// A job makes some records. Jobs share nothing, so any number can run at once.
type job func() []record

// jobs lists the work for some partitions, in the order in which a store takes the records fastest:
// accounts and keys as Pebble sorts them, so that it need not compact, and payments as the log would bring them.
func (m maker) jobs(wanted cluster.PartitionSet) iter.Seq[job] {
	return func(yield func(job) bool) {
		seats, keys := m.byPartition(merchant, m.Accounts, m.accountKey, wanted), m.byPartition(0, m.Keys, storedKey, wanted)
		for p := range wanted.All() {
			for some := range slices.Chunk(sortedBy(seats[p], m.accountKey, bytes.Compare), entryPayments) {
				if !yield(func() []record { return m.accounts(some) }) {
					return
				}
			}
			hash := func(n int64) uint64 { return m.cluster.HashSecret.Hash(storedKey(n)) }
			for some := range slices.Chunk(sortedBy(keys[p], hash, cmp.Compare), 1+(1<<20)/(m.ValueBytes+100)) {
				if !yield(func() []record { return m.keys(some) }) {
					return
				}
			}
			delete(seats, p)
			delete(keys, p)
		}
		for entry := range m.entries() {
			if !yield(func() []record { return m.payments(entry) }) {
				return
			}
		}
	}
}

func (m maker) accountKey(seat int64) []byte {
	return append([]byte{engine.NamespaceAccount}, m.accountAt(seat)...)
}

func storedKey(number int64) []byte { return append([]byte{engine.NamespaceKey}, keyName(number)...) }

// byPartition takes four bytes for each wanted record, which is all the memory that grows with the history.
func (m maker) byPartition(first, end int64, key func(int64) []byte, wanted cluster.PartitionSet) map[cluster.Partition][]int32 {
	numbers := map[cluster.Partition][]int32{}
	for n := first; n < end; n++ {
		if p := cluster.PartitionOf(m.cluster.HashSecret, key(n)); wanted.Has(p) {
			numbers[p] = append(numbers[p], int32(n))
		}
	}
	return numbers
}

// sortedBy sorts numbers in place by a rank, which it computes once for each.
func sortedBy[Rank any](numbers []int32, rank func(int64) Rank, compare func(a, b Rank) int) []int32 {
	type ranked struct {
		rank   Rank
		number int32
	}
	all := make([]ranked, len(numbers))
	for i, n := range numbers {
		all[i] = ranked{rank(int64(n)), n}
	}
	slices.SortFunc(all, func(a, b ranked) int { return compare(a.rank, b.rank) })
	for i := range all {
		numbers[i] = all[i].number
	}
	return numbers
}

// timesBefore is the state of the log's clocks before an entry.
func (m maker) timesBefore(entry int64) engine.Times {
	retention := m.cluster.Settings.IDRetention
	t := engine.Times{
		Time: engine.TimeOf(m.timeOf(entry)), Uptime: engine.Uptime(m.uptimeOf(entry)),
		IDRetention: retention, IDWindow: retention, Postings: uint64(min(entry*entryPayments, m.Payments)),
	}
	if entry > 0 {
		t.PostingTime = uint64(m.timeOf(entry - 1).UnixMilli())
	}
	return t
}

// state is all the records that exist, for an executor.
type state map[string][]byte

func (s state) Lookup(key []byte) ([]byte, bool) { return s[string(key)], true }

// execute runs some commands, all of which must succeed.
func (m maker) execute(base state, at engine.Times, commands [][][]byte) []engine.Effect {
	x := engine.NewExecutor(base, engine.Entry{Format: m.cluster.Format, Times: at}, at.IDRetention, m.cluster.HashSecret)
	for _, words := range commands {
		c, err := engine.Parse(words)
		if err != nil {
			panic(err)
		}
		if reply := x.Run(c); reply.Kind == engine.KindError {
			panic(fmt.Sprintf("%q gave %s", words, reply.Text))
		}
	}
	return x.Finish().Effects
}

// open makes the accounts of some seats, with their balances after so many payments. It drops the postings of that,
// so the accounts look as if they were opened before the oldest posting that is kept.
func (m maker) open(seats []int32, payments int64, visit func(key, value []byte)) {
	var commands [][][]byte
	for _, seat := range seats {
		commands = append(commands, [][]byte{[]byte("OPEN"), m.accountAt(int64(seat)), fmt.Append(nil, m.balance(int64(seat), payments))})
	}
	for _, e := range m.execute(nil, m.timesBefore(0), commands) {
		if e.Key[0] == engine.NamespaceAccount {
			visit(e.Key, e.Value)
		}
	}
}

// collect gathers what fill visits.
func (m maker) collect(expected int, fill func(visit func(key, value []byte))) []record {
	records := make([]record, 0, expected)
	fill(func(key, value []byte) {
		records = append(records, record{key, value, cluster.PartitionOf(m.cluster.HashSecret, key)})
	})
	return records
}

func (m maker) accounts(seats []int32) []record {
	return m.collect(len(seats), func(visit func(key, value []byte)) { m.open(seats, m.Payments, visit) })
}

func (m maker) keys(numbers []int32) []record {
	var commands [][][]byte
	for _, n := range numbers {
		commands = append(commands, [][]byte{[]byte("SET"), keyName(int64(n)), m.value(int64(n))})
	}
	return m.collect(len(numbers), func(visit func(key, value []byte)) {
		for _, e := range m.execute(nil, m.timesBefore(0), commands) {
			visit(e.Key, e.Value)
		}
	})
}

// payments makes the ids of an entry's payments, their postings, and their places in the index of statements.
func (m maker) payments(entry int64) []record {
	first, at := entry*entryPayments, m.timesBefore(entry)
	var commands [][][]byte
	var seats []int32
	for n := first; n < min(first+entryPayments, m.Payments); n++ {
		p := m.payment(n)
		commands, seats = append(commands, m.command(p)), append(seats, int32(p.from), int32(p.to))
	}
	before := make(state, len(seats))
	m.open(seats, first, func(key, value []byte) { before[string(key)] = value })

	key := []byte{engine.NamespaceAccount}
	hashAccount := func(name []byte) uint64 {
		key = append(key[:1], name...)
		return m.cluster.HashSecret.Hash(key)
	}
	return m.collect(4*len(commands), func(visit func(key, value []byte)) {
		for _, e := range m.execute(before, at, commands) {
			switch e.Key[0] {
			case engine.NamespaceID:
				visit(e.Key, e.Value)
			case posting.Namespace:
				if err := stored.Records(e.Value, time.Duration(at.Uptime), hashAccount, visit); err != nil {
					panic(err)
				}
			}
		}
	})
}
