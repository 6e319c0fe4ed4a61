package storetest

import (
	"bytes"
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/wire"
)

// History is the released log that all sites share, and the naive twin of a
// store: it finds a value by searching the entries.
type History struct {
	Mu      sync.Mutex
	Entries []wire.Applied // entries[i] has index i
	Term    logpos.Term
	Mark    logpos.Mark
	Random  *rand.Rand
}

func NewHistory() *History {
	return &History{
		Entries: []wire.Applied{{}, {Position: logpos.Position{Term: 1, Index: firstIndex}}},
		Term:    2,
		Random:  rand.New(rand.NewPCG(1, 2)),
	}
}

func UptimeAt(i logpos.Index) engine.Uptime { return engine.Uptime(TimeAt(i)) }

func TimeAt(i logpos.Index) engine.Time { return engine.Time(i) * engine.Time(time.Millisecond) }

func (h *History) Add(effects ...engine.Effect) logpos.Index {
	h.Mu.Lock()
	defer h.Mu.Unlock()
	i := logpos.Index(len(h.Entries))
	h.Entries = append(h.Entries, wire.Applied{
		Position: logpos.Position{Term: h.Term, Index: i, Mark: h.Mark}, Times: engine.Times{Time: TimeAt(i), Uptime: UptimeAt(i)}, Writes: 10 * uint64(i), Effects: effects,
	})
	return i
}

// Churn adds entries that set and delete keys of the universe.
func (h *History) Churn(entries int) (last logpos.Index) {
	for range entries {
		effects := make([]engine.Effect, 40)
		for i := range effects {
			effects[i].Key = Universe[h.Random.IntN(len(Universe))]
			if h.Random.IntN(5) > 0 {
				effects[i].Value = fmt.Appendf(nil, "%0200x", h.Random.Uint64())
			}
		}
		last = h.Add(effects...)
	}
	return last
}

func (h *History) All() []wire.Applied {
	h.Mu.Lock()
	defer h.Mu.Unlock()
	return h.Entries
}

func (h *History) Last() logpos.Index { return logpos.Index(len(h.All()) - 1) }

func (h *History) StateAt(at logpos.Index) map[string][]byte {
	state := map[string][]byte{}
	for _, entry := range h.All()[:at+1] {
		for _, e := range entry.Effects {
			state[string(e.Key)] = e.Value
		}
	}
	return state
}

// Apply is the message that carries the entries after prev up to last.
func (h *History) Apply(prev, last logpos.Index) *wire.Apply {
	entries := h.All()
	return &wire.Apply{Base: firstIndex, Partitions: cluster.AllPartitions(), Prev: entries[prev].Position, Entries: entries[prev+1 : last+1]}
}

// Mismatch says how an answer differs from the history at the index it names.
func (h *History) Mismatch(keys [][]byte, answer *wire.Fetched) error {
	if answer.Failure != "" || len(answer.Values) != len(keys) {
		return fmt.Errorf("%d values for %d keys: %s", len(answer.Values), len(keys), answer.Failure)
	}
	if want := h.All()[answer.At].Time; answer.Time != want {
		return fmt.Errorf("time %d at index %d, want %d", answer.Time, answer.At, want)
	}
	state := h.StateAt(answer.At)
	for i, key := range keys {
		if got, want := answer.Values[i], state[string(key)]; !bytes.Equal(got, want) || (got == nil) != (want == nil) {
			return fmt.Errorf("%q at index %d is %q, want %q", key, answer.At, got, want)
		}
	}
	return nil
}

// Universe has client keys and accounts.
var Universe = func() (keys [][]byte) {
	for i := range 1500 {
		keys = append(keys, Key(engine.NamespaceKey, i), Key(engine.NamespaceAccount, i))
	}
	return keys
}()

func Key(namespace byte, i int) []byte { return fmt.Appendf(nil, "%c%d", namespace, i) }

func KeysIn(partitions cluster.PartitionSet) (keys [][]byte) {
	for _, key := range Universe {
		if partitions.Has(cluster.PartitionOf(cluster.KnownSecret, key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// ChurnSmall is churn with values that the cache takes, but for a few.
func (h *History) ChurnSmall(entries int) (last logpos.Index) {
	for range entries {
		effects := make([]engine.Effect, 40)
		for i := range effects {
			effects[i].Key = Universe[h.Random.IntN(len(Universe))]
			if dice := h.Random.IntN(50); dice == 0 {
				effects[i].Value = fmt.Appendf(nil, "%0200x", h.Random.Uint64())
			} else if dice > 5 {
				effects[i].Value = fmt.Appendf(nil, "%x", h.Random.Uint64()>>h.Random.IntN(64))
			}
		}
		last = h.Add(effects...)
	}
	return last
}

// BeginTerm has another leader write the entries that follow.
func (h *History) BeginTerm(term logpos.Term, mark logpos.Mark) {
	h.Mu.Lock()
	defer h.Mu.Unlock()
	h.Term, h.Mark = term, mark
}

// nothing is a view of the empty state.
type nothing struct{}

func (nothing) Lookup([]byte) ([]byte, bool) { return nil, true }

// LastIDEffect runs commands on an empty state, and gives what they leave under their id. That lapses when the horizon is a retention past now.
func LastIDEffect(now engine.Uptime, retention time.Duration, commands ...string) (id engine.Effect) {
	x := engine.NewExecutor(nothing{}, engine.Entry{Times: engine.Times{Uptime: now + engine.Uptime(retention)}}, retention, cluster.KnownSecret)
	for _, line := range commands {
		c, err := engine.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			panic(err)
		}
		x.Run(c)
	}
	for _, e := range x.Finish().Effects {
		if e.Key[0] == engine.NamespaceID {
			id = e
		}
	}
	return id
}

// firstIndex is that of the entry with which every log begins.
const firstIndex logpos.Index = 1

func GoOn() error { return nil }
