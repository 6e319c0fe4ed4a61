package main

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"math"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
)

// entriesPerJob keeps a job worth its goroutine even for a store that has few partitions.
const entriesPerJob = 8

// maker turns a history into stored records.
type maker struct {
	history
	cluster *cluster.Cluster
	// The partition of each account and of each key, which is all the memory that grows with the history.
	// The merchant comes first, so a seat's partition is at seat-merchant.
	seatPartitions, keyPartitions []byte
}

type record struct{ key, value []byte }

// A job makes some records. Jobs change nothing that they share, so any number can run at once.
type job func() []record

func newMaker(h history, c *cluster.Cluster) *maker {
	m := &maker{history: h, cluster: c}
	m.seatPartitions = m.partitionsOf(m.Accounts-merchant, func(b []byte, n int64) []byte { return m.appendAccountKey(b, n+merchant) })
	m.keyPartitions = m.partitionsOf(m.Keys, appendStoredKey)
	return m
}

// partitionsOf hashes so many keys, on all cores.
func (m *maker) partitionsOf(count int64, appendKey func(b []byte, n int64) []byte) []byte {
	partitions, workers := make([]byte, count), int64(runtime.GOMAXPROCS(0))
	var running sync.WaitGroup
	for worker := range workers {
		running.Go(func() {
			key := make([]byte, 0, 128) // so large that no two workers share a cache line
			for n := count * worker / workers; n < count*(worker+1)/workers; n++ {
				partitions[n] = byte(cluster.PartitionOf(m.cluster.HashSecret, appendKey(key, n)))
			}
		})
	}
	running.Wait()
	return partitions
}

// jobs lists the work for some partitions, in the order in which a store takes the records fastest:
// accounts and keys as Pebble sorts them, so that it need not compact, and payments as the log would bring them.
func (m *maker) jobs(wanted cluster.PartitionSet) iter.Seq[job] {
	accountRank := func(n int64) uint64 { return m.rankOfName(n + merchant) }
	keyRank := func(n int64) uint64 { return m.cluster.HashSecret.Hash(appendStoredKey(nil, n)) }
	return func(yield func(job) bool) {
		for p := range wanted.All() {
			seats := membersOf(p, m.seatPartitions, accountRank)
			for i := range seats {
				seats[i] += merchant
			}
			for some := range slices.Chunk(seats, entryPayments) {
				if !yield(func() []record { return m.accounts(some, m.Payments) }) {
					return
				}
			}
			for some := range slices.Chunk(membersOf(p, m.keyPartitions, keyRank), 1+(1<<20)/(m.ValueBytes+100)) {
				if !yield(func() []record { return m.keys(some) }) {
					return
				}
			}
		}
		for entry := int64(0); entry < m.entries(); entry += entriesPerJob {
			if !yield(func() []record { return m.payments(entry, min(entry+entriesPerJob, m.entries()), wanted) }) {
				return
			}
		}
	}
}

func (m *maker) appendAccountKey(b []byte, seat int64) []byte {
	return m.appendAccount(append(b, engine.NamespaceAccount), seat)
}

func appendStoredKey(b []byte, number int64) []byte {
	return appendKeyName(append(b, engine.NamespaceKey), number)
}

// rankOfName orders seats as the bytes of their accounts' names do: by the number padded with zeros on the right, and then by its length.
func (m *maker) rankOfName(seat int64) uint64 {
	if seat == merchant {
		return math.MaxUint64
	}
	padded, digits := uint64(m.numberAt(seat)), uint64(10)
	for ; padded > 0 && padded < 1e9; padded *= 10 {
		digits--
	}
	return padded<<4 | digits
}

// membersOf lists the positions at which a table has a partition, sorted by a rank.
func membersOf(p cluster.Partition, partitions []byte, rank func(int64) uint64) []int64 {
	type ranked struct {
		rank     uint64
		position int64
	}
	var all []ranked
	for at := 0; ; at++ {
		skipped := bytes.IndexByte(partitions[at:], byte(p))
		if skipped < 0 {
			break
		}
		at += skipped
		all = append(all, ranked{rank(int64(at)), int64(at)})
	}
	slices.SortFunc(all, func(a, b ranked) int { return cmp.Compare(a.rank, b.rank) })
	positions := make([]int64, len(all))
	for i := range all {
		positions[i] = all[i].position
	}
	return positions
}

// timesBefore is the state of the log's clocks before an entry.
func (m *maker) timesBefore(entry int64) engine.Times {
	retention := m.cluster.Settings.IDRetention
	t := engine.Times{
		Time: logclock.TimeOf(m.timeOf(entry)), Uptime: engine.Uptime(m.uptimeOf(entry)),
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

func mustParse(words [][]byte) engine.Command {
	c, err := engine.Parse(words)
	if err != nil {
		panic(err)
	}
	return c
}

// execute runs some commands, all of which must succeed, and gives their effects in some namespaces.
func (m *maker) execute(base state, at engine.Times, commands [][][]byte, namespaces ...byte) []record {
	x := engine.NewExecutor(base, engine.Entry{Format: m.cluster.Format, Times: at}, at.IDRetention, m.cluster.HashSecret)
	for _, words := range commands {
		if reply := x.Run(mustParse(words)); reply.Kind == engine.KindError {
			panic(fmt.Sprintf("%q gave %s", words, reply.Text))
		}
	}
	records := make([]record, 0, len(commands))
	for _, e := range x.Finish().Effects {
		if slices.Contains(namespaces, e.Key[0]) {
			records = append(records, record{e.Key, e.Value})
		}
	}
	return records
}

// accounts opens the accounts of some seats, with their balances after so many payments. It drops the postings of that,
// so the accounts look as if they were opened before the oldest posting that is kept.
func (m *maker) accounts(seats []int64, payments int64) []record {
	commands := make([][][]byte, len(seats))
	for i, seat := range seats {
		commands[i] = [][]byte{[]byte("OPEN"), m.accountAt(seat), strconv.AppendInt(nil, m.balance(seat, payments), 10)}
	}
	return m.execute(nil, m.timesBefore(0), commands, engine.NamespaceAccount)
}

func (m *maker) keys(numbers []int64) []record {
	commands := make([][][]byte, len(numbers))
	for i, n := range numbers {
		commands[i] = [][]byte{[]byte("SET"), appendKeyName(nil, n), m.value(n)}
	}
	return m.execute(nil, m.timesBefore(0), commands, engine.NamespaceKey)
}
