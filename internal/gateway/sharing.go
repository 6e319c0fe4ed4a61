package gateway

import (
	"maps"
	"slices"

	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/upstream"
)

// Reads that leave together fetch each key once. Small ones leave together anyway, but
// large ones wait for their budget one by one. So when one of those may go, the others
// that wait to ask the very same go with it, and the value crosses the network once.
//
// None joins a fetch that has already left: that might not see a write that ended before it came.

// maxSharedBytes bounds the replies that one fetch can give rise to.
const maxSharedBytes = 16 << 20

// sameRead is equal for reads that ask the same, and expect as much.
type sameRead struct {
	hash  uint64
	price admission.Price
}

// sharers are the large reads that wait for their budget.
type sharers map[sameRead][]ticket

func sameAs(r *request) sameRead { return sameRead{r.Command.Hash(), r.Price} }

func (r *request) shareable() bool { return r.Page == nil && r.Price.Bytes > ordinaryBytes }

// add is for a connection's next request, when it starts to wait.
func (all sharers) add(p *pipeline, r *request) {
	if r.shareable() && p.alone() {
		all[sameAs(r)] = append(all[sameAs(r)], p.ticket())
	}
}

// waitsAs reports that a ticket's request has not moved on since it was added.
func (t ticket) waitsAs(same sameRead) bool {
	r := t.request()
	return r != nil && r.claiming && r.Price == same.price
}

// bring sends off the reads that can share the fetch of r. They go ahead of it, since its price may end a batch.
func (all sharers) bring(r *request) {
	if len(all) == 0 || !r.shareable() {
		return
	}
	same := sameAs(r)
	waiting := all[same]
	for room := min(maxSharedBytes/r.Price.Bytes, upstream.MaxBatchCommands) - 1; room > 0 && len(waiting) > 0; waiting = waiting[1:] {
		if t := waiting[0]; t.waitsAs(same) && t.request() != r {
			other := t.request()
			other.claiming, other.Price = false, admission.Price{Bytes: 1, Heavy: r.Price.Heavy, Free: true}
			t.pipeline.fly(other.Price, 1)
			t.pipeline.enterRead(other)
			t.pipeline.shard.touch(t.pipeline)
			room--
		}
	}
	all[same] = waiting
}

// sweep forgets those that have gone by themselves.
func (all sharers) sweep() {
	for same, waiting := range all {
		all[same] = slices.DeleteFunc(waiting, func(t ticket) bool { return !t.waitsAs(same) })
	}
	maps.DeleteFunc(all, func(_ sameRead, waiting []ticket) bool { return len(waiting) == 0 })
}
