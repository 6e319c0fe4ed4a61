package gateway

import (
	"maps"
	"slices"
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
	price price
}

// sharers are the large reads that wait for their budget.
type sharers map[sameRead][]ticket

func sameAs(r *request) sameRead { return sameRead{r.command.Hash(), r.price} }

func (r *request) shareable() bool { return r.scan == nil && r.price.bytes > ordinaryBytes }

// add is for a connection's next request, when it starts to wait.
func (all sharers) add(p *pipeline, r *request) {
	if r.shareable() && p.alone() {
		all[sameAs(r)] = append(all[sameAs(r)], p.ticket(r))
	}
}

// waitsAs reports that a ticket's request has not moved on since it was added.
func (t ticket) waitsAs(same sameRead) bool {
	r := t.request()
	return r != nil && r.claiming && r.price == same.price
}

// bring sends off the reads that can share the fetch of r. They go ahead of it, since its price may end a batch.
func (all sharers) bring(path *reads, r *request) {
	if len(all) == 0 || !r.shareable() {
		return
	}
	same := sameAs(r)
	waiting := all[same]
	for room := min(maxSharedBytes/r.price.bytes, maxBatchCommands) - 1; room > 0 && len(waiting) > 0; waiting = waiting[1:] {
		if t := waiting[0]; t.waitsAs(same) && t.request() != r {
			other := t.request()
			other.claiming, other.price = false, price{bytes: 1, heavy: r.price.heavy, free: true}
			t.pipeline.fly(other.price, 1)
			t.pipeline.enterRead(path, other)
			path.relay.touch(t.pipeline)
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
