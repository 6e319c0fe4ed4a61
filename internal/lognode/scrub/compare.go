package scrub

import (
	"context"
	"fmt"
	"holdout/internal/logpos"
	"math/rand/v2"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/wire"
)

const (
	// askEvery is well within both the time for which a store can still read a
	// position, and that for which it works on without being asked again.
	askEvery         = 500 * time.Millisecond
	maxQueuedAnswers = 1024
)

type answer struct {
	from cluster.Process
	*wire.Digested
}

// Receive takes a store's answer, and never blocks: one that is dropped is asked for again.
func (s *Scrubber) Receive(from cluster.Process, m *wire.Digested) {
	select {
	case s.answers <- answer{from, m}:
	default:
	}
}

// comparison is what the copies of some partitions said of one position.
type comparison struct {
	id         uint64
	at         logpos.Index
	partitions cluster.PartitionSet
	copies     map[cluster.Process]Copy // when it began
	sums       map[cluster.Partition]map[cluster.Process]wire.Sums
	copied     map[replica]logpos.Index // of the stores that say
	failures   map[cluster.Process]string
}

// compare waits for as long as a store that has not answered stays in service.
func (s *Scrubber) compare(ctx context.Context, partitions cluster.PartitionSet, rest int, skipsSealed bool) *comparison {
	c := &comparison{
		id: rand.Uint64(), partitions: partitions, copies: s.world.Copies(), at: s.world.Released(),
		sums: map[cluster.Partition]map[cluster.Process]wire.Sums{}, copied: map[replica]logpos.Index{}, failures: map[cluster.Process]string{},
	}
	waiting := map[cluster.Process]*wire.Digest{}
	for store, has := range c.copies {
		if share := has.Serves.Intersect(partitions); share.Len() > 0 {
			waiting[store] = &wire.Digest{ID: c.id, At: c.at, Partitions: share, RestPerWork: rest, SkipsSealed: skipsSealed}
			s.world.Send(store, waiting[store])
		}
	}
	ticker := time.NewTicker(askEvery)
	defer ticker.Stop()
	for len(waiting) > 0 && ctx.Err() == nil {
		select {
		case a := <-s.answers:
			if asked := waiting[a.from]; asked != nil && a.ID == c.id {
				c.take(a, asked.Partitions)
				delete(waiting, a.from)
			}
		case <-ticker.C:
			s.askAgain(c, waiting)
		case <-ctx.Done():
		}
	}
	return c
}

func (s *Scrubber) askAgain(c *comparison, waiting map[cluster.Process]*wire.Digest) {
	copies := s.world.Copies()
	for store, asked := range waiting {
		if copies[store].Serves.Len() == 0 {
			c.failures[store] = "it went out of service"
			delete(waiting, store)
		} else {
			s.world.Send(store, asked)
		}
	}
}

func (c *comparison) take(a answer, asked cluster.PartitionSet) {
	switch {
	case a.Failure != "":
		c.failures[a.from] = a.Failure
	case len(a.Sums) != asked.Len():
		c.failures[a.from] = fmt.Sprintf("it gave %d digests for %d partitions", len(a.Sums), asked.Len())
	default:
		for i, p := range slices.Collect(asked.All()) {
			if c.sums[p] == nil {
				c.sums[p] = map[cluster.Process]wire.Sums{}
			}
			if c.sums[p][a.from] = a.Sums[i]; i < len(a.Copied) {
				c.copied[replica{p, a.from}] = a.Copied[i]
			}
		}
	}
}

func (c *comparison) differing() (set cluster.PartitionSet) {
	for p := range c.partitions.All() {
		if len(c.camps(p)) > 1 {
			set.Add(p)
		}
	}
	return set
}
