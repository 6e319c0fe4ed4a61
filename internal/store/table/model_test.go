package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sort"
	"sync"
	"sync/atomic"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
)

// A model has every version of every key, of a whole log. So it never changes, and any goroutine may ask it.
type model struct {
	keys     [][]byte
	hashes   []uint64
	versions [][]version // by key
	writes   []write     // in the log's order
}

type version struct {
	index logpos.Index
	value []byte
}

type write struct {
	key int
	version
}

// newModel now and then skips more indexes than a stamp can count.
func newModel(random *rand.Rand, keys, writes int) *model {
	m := &model{versions: make([][]version, keys)}
	for i := range keys {
		key, _ := keyOf(i)
		if i%4 == 0 {
			key, _ = plainKeyOf(i)
		} else if i%101 == 0 {
			key = append(key, make([]byte, longKeyBytes-20+random.IntN(40))...)
		}
		m.keys, m.hashes = append(m.keys, key), append(m.hashes, cluster.KnownSecret.Hash(key))
		m.versions[i] = []version{{0, randomValue(random)}}
	}
	index := logpos.Index(0)
	for range writes {
		if index++; random.IntN(5000) == 0 {
			index += stampMask - 5 + logpos.Index(random.IntN(10))
		}
		w := write{random.IntN(keys), version{index, randomValue(random)}}
		m.writes, m.versions[w.key] = append(m.writes, w), append(m.versions[w.key], w.version)
	}
	return m
}

func randomValue(random *rand.Rand) []byte {
	size := random.IntN(12)
	switch choice := random.IntN(100); {
	case choice < 10:
		return nil
	case choice == 10:
		size = random.IntN(2 * maxValueBytes)
	case choice == 11:
		size = maxValueBytes - 2 + random.IntN(5)
	}
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, random.Uint64()), size/8+1)[:size]
}

func (m *model) valueAt(key int, at logpos.Index) []byte {
	versions := m.versions[key]
	return versions[sort.Search(len(versions), func(i int) bool { return versions[i].index > at })-1].value
}

// late picks an index that is up to thousands of writes behind the last that was applied.
func (m *model) late(random *rand.Rand, applied int) logpos.Index {
	if applied -= random.IntN(1 << random.IntN(14)); applied <= 0 {
		return 0
	}
	return m.writes[applied-1].index
}

// someKey favours those that were written lately, since only those can have a wrong version.
func (m *model) someKey(random *rand.Rand, applied int) int {
	if behind := random.IntN(1 << random.IntN(14)); behind < applied && random.IntN(2) == 0 {
		return m.writes[applied-behind-1].key
	}
	return random.IntN(len(m.keys))
}

func (m *model) apply(c *Table, n int) {
	w := m.writes[n]
	c.Put(m.keys[w.key], m.hashes[w.key], w.value, w.index)
}

func (m *model) offer(key int, at logpos.Index, how func([]byte, uint64, []byte, logpos.Index)) {
	if value := m.valueAt(key, at); value != nil {
		how(m.keys[key], m.hashes[key], value, at)
	}
}

func (m *model) check(c *Table, key int, at logpos.Index) (Answer, error) {
	c.Prefetch(m.hashes[key:min(key+2, len(m.hashes))])
	got, answer := c.Get([]byte{}, m.keys[key], m.hashes[key], at)
	if want := m.valueAt(key, at); answer != Unknown && (!bytes.Equal(got, want) || (answer == Absent) != (want == nil)) {
		return answer, fmt.Errorf("%q at %d is %x (answer %d), want %x", m.keys[key], at, got, answer, want)
	}
	return answer, nil
}

// Readers and the filling run late, while the table grows and, with the larger numbers of keys, evicts.
func TestAnswersAreThoseOfTheirIndex(t *testing.T) {
	for seed, keys := range []int{30, 3000, 8000, 30_000} {
		random := rand.New(rand.NewPCG(1, uint64(seed)))
		c, m := newTable(t, 2*minBytes-pageBytes), newModel(random, keys, 100_000)
		var answers [3]int
		for applied := range m.writes {
			if applied < keys {
				m.offer(applied, m.late(random, applied), c.Fill)
			} else if applied == keys {
				c.Filled(cluster.AllPartitions())
			}
			m.offer(m.someKey(random, applied), m.late(random, applied), c.Offer)
			answer, err := m.check(c, m.someKey(random, applied), m.late(random, applied))
			if err != nil {
				t.Fatalf("seed %d, after %d writes: %v", seed, applied, err)
			}
			answers[answer]++
			m.apply(c, applied)
		}
		if answers[Found] < 10_000 || answers[Absent] == 0 || answers[Unknown] == 0 {
			t.Errorf("%d keys: unknown, absent and found were %v", keys, answers)
		}
	}
}

func TestReadersRaceTheApplierTheFillingAndEachOther(t *testing.T) {
	for seed := range uint64(8) {
		c, m := newTable(t, minBytes<<(seed%4)), newModel(rand.New(rand.NewPCG(2, seed)), 15_000, 15_000)
		var applied atomic.Int64
		var all sync.WaitGroup
		all.Go(func() {
			for n := range m.writes {
				m.apply(c, n)
				applied.Add(1)
			}
		})
		all.Go(func() {
			random := rand.New(rand.NewPCG(3, seed))
			for key := range m.keys {
				m.offer(key, m.late(random, int(applied.Load())), c.Fill)
			}
			c.Filled(cluster.AllPartitions())
		})
		if seed >= 4 {
			all.Go(func() { c.Reserve(c.MaxBytes() / 2) })
		}
		for reader := range uint64(2) {
			all.Go(func() {
				random := rand.New(rand.NewPCG(4+reader, seed))
				for range m.writes {
					now := int(applied.Load())
					key, at := m.someKey(random, now), m.late(random, now)
					if answer, err := m.check(c, key, at); err != nil {
						t.Errorf("seed %d: %v", seed, err)
						return
					} else if answer == Unknown {
						m.offer(key, at, c.Offer)
					}
				}
			})
		}
		all.Wait()
		for key := range m.keys {
			if _, err := m.check(c, key, m.writes[len(m.writes)-1].index); err != nil {
				t.Fatalf("seed %d, at the end: %v", seed, err)
			}
		}
	}
}
