package gateway

import (
	"math"
	"math/rand/v2"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/transport"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	raceEvery = 250 * time.Millisecond
	// prefetchPatience is how long a batch waits for its records before it leaves without.
	prefetchPatience = 100 * time.Millisecond
	maxPrefetchBytes = 1 << 20
)

// prefetcher reads batches' records from the nearest site's stores. It affects
// only speed: the leader fetches what does not come, or is too old.
type prefetcher struct {
	relay     *relay
	nearest   string // the site that won the last race; empty if there is none to ask
	raceAt    time.Duration
	racers    map[uint64]string
	nextID    uint64
	questions map[uint64]*prefetch
}

type prefetch struct {
	commands []engine.Command
	values   [][]byte
	at       voting.Index // the lowest of the answers'
	bytes    int
	awaited  int
	failed   bool
	deadline time.Duration
}

func newPrefetcher(r *relay) prefetcher {
	return prefetcher{relay: r, racers: map[uint64]string{}, nextID: rand.Uint64(), questions: map[uint64]*prefetch{}}
}

func (p *prefetcher) ask(store cluster.Process, f *wire.Fetch) (id uint64) {
	p.nextID++
	f.ID, f.ReplyTo = p.nextID, p.relay.self
	p.relay.network.Send(store, transport.Reads, wire.Encode(f))
	return f.ID
}

// tick has the sites race to answer an empty question, and gives up on old ones.
func (p *prefetcher) tick() {
	if p.relay.now < p.raceAt {
		return
	}
	p.raceAt = p.relay.now + raceEvery
	clear(p.racers)
	for _, site := range p.relay.cluster.Sites {
		p.racers[p.ask(cluster.StoreAt(site.Name, 0), &wire.Fetch{})] = site.Name
	}
	for id, f := range p.questions {
		if p.relay.now >= f.deadline {
			delete(p.questions, id)
		}
	}
}

func (p *prefetcher) start(commands []engine.Command) *prefetch {
	f := &prefetch{commands: commands, at: math.MaxUint64, failed: p.nearest == "", deadline: p.relay.now + prefetchPatience}
	if f.failed {
		return f
	}
	keys, stores := engine.Missing(commands, engine.Records(nil)), p.relay.cluster.Stores(p.nearest)
	f.values = make([][]byte, len(keys))
	shares := make([]wire.Fetch, len(stores))
	for slot, key := range keys {
		share := &shares[cluster.PartitionOf(key).StoreNumber(len(stores))]
		if share.Keys == nil {
			likely := len(keys)/len(stores) + 8
			share.Keys, share.Slots = make([][]byte, 0, likely), make([]uint32, 0, likely)
		}
		share.Keys, share.Slots = append(share.Keys, key), append(share.Slots, uint32(slot))
	}
	for n := range shares {
		if len(shares[n].Keys) > 0 {
			p.questions[p.ask(stores[n], &shares[n])] = f
			f.awaited++
		}
	}
	return f
}

// fetched reports whether the answer is to one of its questions.
func (p *prefetcher) fetched(m *wire.Fetched) bool {
	if site, racing := p.racers[m.ID]; racing && m.Failure == "" {
		p.nearest = site
		clear(p.racers)
	}
	f := p.questions[m.ID]
	if f == nil {
		return p.nextID-m.ID < 1<<32
	}
	delete(p.questions, m.ID)
	f.awaited, f.at = f.awaited-1, min(f.at, m.At)
	f.failed = f.failed || m.Failure != "" || m.TooLarge || len(m.Slots) != len(m.Values)
	for i := 0; i < len(m.Slots) && !f.failed; i++ {
		f.bytes += len(m.Values[i])
		if f.failed = int(m.Slots[i]) >= len(f.values) || f.bytes > maxPrefetchBytes; !f.failed {
			f.values[m.Slots[i]] = m.Values[i]
		}
	}
	return true
}

// done reports whether a batch should wait no longer.
func (p *prefetcher) done(f *prefetch) bool {
	if f.awaited > 0 && p.relay.now >= f.deadline {
		f.failed, p.nearest = true, ""
	}
	return f.failed || f.awaited == 0
}

func (f *prefetch) encode(b wire.Batch) []byte {
	if b.Commands = f.commands; f.failed || len(f.values) == 0 {
		return wire.Encode(&b)
	}
	return wire.Encode(&wire.Prefetched{Batch: b, At: f.at, Values: f.values})
}
