package lognode

import (
	"sync/atomic"

	"holdout/internal/cluster"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/wire"
)

// Listing a batch and looking up its records takes about as long as running it. All the batches of a gateway come on
// one connection, whose goroutine would so limit that gateway to about 500,000 writes a second: see journal/write-ceiling.md.
const (
	// listedAtOnce is how many batches of one gateway may be listed side by side. Four at that pace are more than the executor can run.
	listedAtOnce = 4
	// manyCommands make a batch worth a hand-off to another goroutine. While the executor is busy, a third as many do.
	manyCommands = 96
)

// onBatch lists a batch, looks up its records, and gives it to the sequencer. It waits while the sequencer has no room.
func (s *Server) onBatch(from cluster.Process, batch *wire.Batch, frameBytes int) {
	r := s.leadership.Load()
	if r == nil || s.superseded() != "" {
		s.tellStanding(from)
		return
	}
	list := func() input {
		listed := sequencer.List(batch, s.layout.Current().HashSecret)
		size := max(frameBytes, listed.LeastSize())
		listed.LookUp(s.memory, r.term, s.stores.Routes().Refused)
		if directory := r.directory.Load(); directory != nil {
			listed.Link(directory)
		}
		return input{from: from, message: listed, size: size}
	}
	if !batch.Heavy { // heavy batches have a connection and a stream of their own
		l, commands := r.listerOf(from), len(batch.Commands)
		if frameBytes <= largeInput && (l.busy() || commands >= manyCommands || commands >= manyCommands/3 && r.busy.Load()) {
			l.start(list, func(in input) { r.put(r.requests, in) }) // if the term has ended, all gateways are told so anyway
			return
		}
		l.wait()
	}
	if !r.put(r.requests, list()) {
		s.tellStanding(from)
	}
}

func (r *leadership) listerOf(gateway cluster.Process) *lister {
	l, ok := r.listers.Load(gateway)
	if !ok {
		l, _ = r.listers.LoadOrStore(gateway, newLister())
	}
	return l.(*lister)
}

// lister lists several batches of one gateway at once.
//
// Invariant: it delivers them in the order in which they came. The sequencer would drop a batch that overtook another.
type lister struct {
	underWay chan struct{}                 // has an item for each batch that is not yet delivered
	latest   atomic.Pointer[chan struct{}] // closed once the latest batch is delivered
}

func newLister() *lister {
	l, none := &lister{underWay: make(chan struct{}, listedAtOnce)}, make(chan struct{})
	close(none)
	l.latest.Store(&none)
	return l
}

// start waits until fewer than listedAtOnce batches are under way, and then lists and delivers another in the background.
func (l *lister) start(list func() input, deliver func(input)) {
	l.underWay <- struct{}{}
	delivered := make(chan struct{})
	previous := *l.latest.Swap(&delivered)
	go func() {
		in := list()
		<-previous
		deliver(in)
		<-l.underWay
		close(delivered)
	}()
}

func (l *lister) busy() bool { return len(l.underWay) > 0 }

// wait returns once all batches so far have been delivered.
func (l *lister) wait() { <-*l.latest.Load() }
