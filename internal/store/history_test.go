package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// history is the released log that all sites share, and the naive twin of a
// store: it finds a value by searching the entries.
type history struct {
	mu      sync.Mutex
	entries []wire.Applied // entries[i] has index i
	term    voting.Term
	mark    voting.Mark
	random  *rand.Rand
}

func newHistory() *history {
	return &history{
		entries: []wire.Applied{{}, {Position: voting.Position{Term: 1, Index: firstIndex}}},
		term:    2,
		random:  rand.New(rand.NewPCG(1, 2)),
	}
}

func uptimeAt(i voting.Index) engine.Uptime { return engine.Uptime(timeAt(i)) }

func timeAt(i voting.Index) engine.Time { return engine.Time(i) * engine.Time(time.Millisecond) }

func (h *history) add(effects ...engine.Effect) voting.Index {
	h.mu.Lock()
	defer h.mu.Unlock()
	i := voting.Index(len(h.entries))
	h.entries = append(h.entries, wire.Applied{
		Position: voting.Position{Term: h.term, Index: i, Mark: h.mark}, Times: engine.Times{Time: timeAt(i), Uptime: uptimeAt(i)}, Writes: 10 * uint64(i), Effects: effects,
	})
	return i
}

// churn adds entries that set and delete keys of the universe.
func (h *history) churn(entries int) (last voting.Index) {
	for range entries {
		effects := make([]engine.Effect, 40)
		for i := range effects {
			effects[i].Key = universe[h.random.IntN(len(universe))]
			if h.random.IntN(5) > 0 {
				effects[i].Value = fmt.Appendf(nil, "%0200x", h.random.Uint64())
			}
		}
		last = h.add(effects...)
	}
	return last
}

func (h *history) all() []wire.Applied {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.entries
}

func (h *history) last() voting.Index { return voting.Index(len(h.all()) - 1) }

func (h *history) stateAt(at voting.Index) map[string][]byte {
	state := map[string][]byte{}
	for _, entry := range h.all()[:at+1] {
		for _, e := range entry.Effects {
			state[string(e.Key)] = e.Value
		}
	}
	return state
}

// apply is the message that carries the entries after prev up to last.
func (h *history) apply(prev, last voting.Index) *wire.Apply {
	entries := h.all()
	return &wire.Apply{Base: firstIndex, Partitions: cluster.AllPartitions(), Prev: entries[prev].Position, Entries: entries[prev+1 : last+1]}
}

// mismatch says how an answer differs from the history at the index it names.
func (h *history) mismatch(keys [][]byte, answer *wire.Fetched) error {
	if answer.Failure != "" || len(answer.Values) != len(keys) {
		return fmt.Errorf("%d values for %d keys: %s", len(answer.Values), len(keys), answer.Failure)
	}
	if want := h.all()[answer.At].Time; answer.Time != want {
		return fmt.Errorf("time %d at index %d, want %d", answer.Time, answer.At, want)
	}
	state := h.stateAt(answer.At)
	for i, key := range keys {
		if got, want := answer.Values[i], state[string(key)]; !bytes.Equal(got, want) || (got == nil) != (want == nil) {
			return fmt.Errorf("%q at index %d is %q, want %q", key, answer.At, got, want)
		}
	}
	return nil
}

// universe has client keys and accounts.
var universe = func() (keys [][]byte) {
	for i := range 1500 {
		keys = append(keys, key(engine.NamespaceKey, i), key(engine.NamespaceAccount, i))
	}
	return keys
}()

func key(namespace byte, i int) []byte { return fmt.Appendf(nil, "%c%d", namespace, i) }

func keysIn(partitions cluster.PartitionSet) (keys [][]byte) {
	for _, key := range universe {
		if partitions.Has(cluster.PartitionOf(cluster.KnownSecret, key)) {
			keys = append(keys, key)
		}
	}
	return keys
}

// churnSmall is churn with values that the cache takes, but for a few.
func (h *history) churnSmall(entries int) (last voting.Index) {
	for range entries {
		effects := make([]engine.Effect, 40)
		for i := range effects {
			effects[i].Key = universe[h.random.IntN(len(universe))]
			if dice := h.random.IntN(50); dice == 0 {
				effects[i].Value = fmt.Appendf(nil, "%0200x", h.random.Uint64())
			} else if dice > 5 {
				effects[i].Value = fmt.Appendf(nil, "%x", h.random.Uint64()>>h.random.IntN(64))
			}
		}
		last = h.add(effects...)
	}
	return last
}

// beginTerm has another leader write the entries that follow.
func (h *history) beginTerm(term voting.Term, mark voting.Mark) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.term, h.mark = term, mark
}

// nothing is a view of the empty state.
type nothing struct{}

func (nothing) Lookup([]byte) ([]byte, bool) { return nil, true }

// lastIDEffect runs commands on an empty state, and gives what they leave under their id.
func lastIDEffect(now engine.Uptime, retention time.Duration, commands ...string) (id engine.Effect) {
	now -= engine.Uptime(engine.Retention(retention) - retention) // so that ids can lapse sooner than any setting allows
	x := engine.NewExecutor(nothing{}, engine.Entry{Times: engine.Times{Uptime: now}}, retention, cluster.KnownSecret)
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
const firstIndex voting.Index = 1

func goOn() error { return nil }
