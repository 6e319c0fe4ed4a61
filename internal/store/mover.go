package store

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// receiverHost is what a receiver needs to know of its store.
type receiverHost interface {
	// current returns the database in use, or nil.
	current() *replica
	// obstruction is the reason, if there is one, why the log cannot carry on from that database.
	obstruction() error
	// hasFallback reports whether the store's previous database is open, so that it can be copied from.
	hasFallback() bool
}

// A receiver copies the partitions that are arriving in whichever database a store has in use.
type receiver struct {
	*peers
	host     receiverHost
	progress *copyProgress
	inflow   throttle // of moves
	// trusted has, for a condemned partition, the peers that may supply it. None means all.
	trusted [cluster.Partitions]atomic.Pointer[[]cluster.Process]
}

// newReceiver returns a receiver that does nothing until it is run.
func newReceiver(from *peers, host receiverHost, progress *copyProgress) *receiver {
	return &receiver{peers: from, host: host, progress: progress}
}

// trustOnly names the only peers from which a partition may next be copied. If it names none, any may send it.
func (s *receiver) trustOnly(p cluster.Partition, sources []cluster.Process) {
	s.trusted[p].Store(&sources)
}

// mover fetches the arriving partitions of one replica, from all peers that have them
// at once. Each stream takes the next partition when it is free, so every link is
// used as far as it goes, and nobody has to know how far that is.
type mover struct {
	*receiver
	into       *replica
	sources    map[cluster.Process]*source
	patcher    source // stands for the damaged copies together
	pulls      map[cluster.Partition]*pull
	deliveries map[cluster.Partition]stay
	surveyAt   time.Duration        // of the last survey
	surveyed   cluster.PartitionSet // what it was for
	meter      meter

	tasks   sync.WaitGroup
	answers chan answer
	ended   chan *pull
}

// stay is the delivery of a partition in one tenure.
type stay struct {
	delivery
	tenure uint32
}

// acquire runs a mover whenever partitions are arriving.
func (s *receiver) acquire(ctx context.Context) {
	for clock.Sleep(ctx, pollEvery) {
		if r := s.host.current(); s.lacks(r) {
			m := &mover{
				receiver: s, into: r, answers: make(chan answer), ended: make(chan *pull),
				sources: map[cluster.Process]*source{}, pulls: map[cluster.Partition]*pull{}, deliveries: map[cluster.Partition]stay{},
			}
			m.patcher.peer = s.self
			m.run(ctx)
		}
	}
}

func (s *receiver) lacks(r *replica) bool {
	return r != nil && s.host.obstruction() == nil && r.condemned() == nil && r.holdings().arriving.Len() > 0
}

func (m *mover) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer m.progress.arrival.Store(nil)
	defer m.progress.outrun.Store(0)
	defer m.progress.trouble.Store(nil)
	defer m.closeIdle()
	defer m.tasks.Wait()
	defer cancel()
	ticker := time.NewTicker(pollEvery)
	defer ticker.Stop()
	for m.lacks(m.into) && m.step(ctx) == nil {
		select {
		case a := <-m.answers:
			m.hear(a)
		case p := <-m.ended:
			m.finish(p)
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
	}
}

// step starts whatever can be started. The replica has acted on any error.
func (m *mover) step(ctx context.Context) error {
	h := m.into.holdings()
	if err := m.recall(h); err != nil {
		return err
	}
	for _, p := range m.pulls {
		if h.tenure[p.partition] != p.tenure {
			p.cancel()
		}
	}
	var unsupplied cluster.PartitionSet
	for p := range h.arriving.All() {
		if m.pulls[p] != nil {
			continue
		}
		candidates := m.candidates(h, p)
		if len(candidates) == 0 {
			unsupplied.Add(p)
			if copies := m.copiesToPatch(h, p); len(copies) > 1 && m.freest([]*source{&m.patcher}) != nil {
				m.start(ctx, h, p, &m.patcher, copies)
			}
		} else if s := m.freest(candidates); s != nil {
			m.start(ctx, h, p, s, nil)
		}
	}
	m.relieve(h)
	m.closeIdle()
	m.explain(h, unsupplied)
	m.surveyIfDue(ctx, h, unsupplied)
	m.publish(h)
	return nil
}

// recall reads what the disk knows of deliveries that the mover has not seen yet.
// A rebuild that a crash interrupted also counts the partitions that it had finished.
func (m *mover) recall(h *holdings) error {
	counted := h.arriving
	if h.rebuilding {
		counted = h.fed()
	}
	for p := range counted.All() {
		if known, ok := m.deliveries[p]; !ok || known.tenure != h.tenure[p] {
			d, err := deliveryOf(m.into, p)
			if err != nil {
				return err
			}
			m.deliveries[p] = stay{d, h.tenure[p]}
		}
	}
	return nil
}

func (m *mover) start(ctx context.Context, h *holdings, partition cluster.Partition, s *source, copies []cluster.Process) {
	p := &pull{
		receiver: m.receiver, into: m.into, source: s, peer: s.peer, copies: copies, partition: partition, tenure: h.tenure[partition], since: h.since[partition],
		move: m.near(s), began: m.clock.Monotonic(), delivery: m.deliveries[partition].delivery,
	}
	if n := len(s.idle); n > 0 {
		p.in, s.idle = s.idle[n-1], s.idle[:n-1]
	}
	pulling, cancel := context.WithCancel(ctx)
	p.cancel, m.pulls[partition] = cancel, p
	m.tasks.Go(func() {
		defer cancel()
		if p.err = p.run(pulling); pulling.Err() != nil {
			p.err = errDropped
		}
		select {
		case m.ended <- p:
		case <-ctx.Done():
			p.hangUp()
		}
	})
}

func (m *mover) finish(p *pull) {
	delete(m.pulls, p.partition)
	if m.deliveries[p.partition].tenure == p.tenure {
		m.deliveries[p.partition] = stay{p.delivery, p.tenure}
	}
	s, now := p.source, m.clock.Monotonic()
	if p.err == nil {
		if s.failures, s.bytesPerSecond = 0, p.bytesPerSecond(now); p.in != nil {
			s.idle = append(s.idle, p.in)
		}
		m.trusted[p.partition].Store(nil)
		return
	}
	if p.hangUp(); !errors.Is(p.err, errDropped) {
		m.setBack(s, p.err)
	}
}

// relieve takes a partition from a slow source once a fast one has nothing left to
// do, if that could fetch all of it well before the slow one has fetched the rest.
func (m *mover) relieve(h *holdings) {
	now, size := m.clock.Monotonic(), float64(m.bytesEach())
	for _, p := range m.pulls {
		if p.move || now-p.began < m.tuning.copyRound/10 {
			continue
		}
		left := size - float64(m.deliveries[p.partition].bytes+p.received.Load())
		faster := slices.DeleteFunc(m.able(h, p.partition), func(s *source) bool {
			return s == p.source || left*s.bytesPerSecond < 2*size*p.bytesPerSecond(now)+1
		})
		if m.freest(faster) != nil && now >= p.source.restUntil {
			p.cancel()
			m.setBack(p.source, errors.New("others are much faster"))
		}
	}
}

func (m *mover) closeIdle() {
	for _, s := range m.sources {
		for _, in := range s.idle {
			in.conn.Close()
		}
		s.idle = nil
	}
}
