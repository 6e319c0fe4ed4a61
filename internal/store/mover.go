package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
)

const (
	// Two streams keep a link full while one of them waits for its next partition.
	streamsPerSource = 2
	streamsPerSite   = 4
	// maxBackOff bounds how often a source's rest doubles.
	maxBackOff = 4
	// maxLagForBusy is how far the store may be behind the leader's site, and still copy from it.
	maxLagForBusy = engine.Time(time.Second)
)

var errLogFirst = errors.New("this site is behind in the log, which needs the link more")

// source is what the mover knows of a peer.
type source struct {
	answer
	asking         bool
	askedAt        time.Duration
	restUntil      time.Duration
	failures       int       // since it last finished a partition
	bytesPerSecond float64   // of its last pull that finished
	idle           []*stream // from pulls that have just finished
}

// mover fetches the arriving partitions of one replica, from all peers that have them
// at once. Each stream takes the next partition when it is free, so every link is
// used as far as it goes, and nobody has to know how far that is.
type mover struct {
	*Server
	into       *replica
	sources    map[cluster.Process]*source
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
func (s *Server) acquire(ctx context.Context) {
	for clock.Sleep(ctx, followerTick/5) {
		if r := s.replica.Load(); s.lacks(r) {
			m := &mover{
				Server: s, into: r, answers: make(chan answer), ended: make(chan *pull),
				sources: map[cluster.Process]*source{}, pulls: map[cluster.Partition]*pull{}, deliveries: map[cluster.Partition]stay{},
			}
			m.run(ctx)
		}
	}
}

func (s *Server) lacks(r *replica) bool {
	return r != nil && s.obstacle.Load() == nil && r.condemned() == nil && r.holdings().arriving.Len() > 0
}

func (m *mover) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer m.progress.arrival.Store(nil)
	defer m.progress.outrun.Store(0)
	defer m.progress.trouble.Store(nil)
	defer m.closeIdle()
	defer m.tasks.Wait()
	defer cancel()
	ticker := time.NewTicker(followerTick)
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

// hear takes a peer's answer. The log comes over the same link as a copy from the
// leader's site, and goes first: a site that falls off the leader's log must begin again.
// It is not enough to stop reading, as the buffers on the way would go on filling.
func (m *mover) hear(a answer) {
	s := m.sources[a.peer]
	s.answer, s.asking = a, false
	if a.refusal != nil || !a.busy || m.near(s) || a.at.time-m.into.applied().time <= maxLagForBusy {
		return
	}
	s.refusal = errLogFirst
	for _, p := range m.pulls {
		if p.source == s {
			p.cancel()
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
		} else if s := m.freest(candidates); s != nil {
			m.start(ctx, h, p, s)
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
			t, err := m.into.deliveryOf(p)
			if err != nil {
				return err
			}
			m.deliveries[p] = stay{t, h.tenure[p]}
		}
	}
	return nil
}

// able lists the sources that offer a partition, and may be asked for it now.
func (m *mover) able(h *holdings, p cluster.Partition) (found []*source) {
	trusted, now := m.trusted[p].Load(), m.clock.Monotonic()
	for _, s := range m.sources {
		if s.refusal == nil && s.partitions.Has(p) && s.at.Index >= h.since[p] && now >= s.restUntil &&
			(trusted == nil || len(*trusted) == 0 || slices.Contains(*trusted, s.peer)) {
			found = append(found, s)
		}
	}
	return found
}

// candidates lists the best kind of able sources: the one that can go on with the
// partition's ids; or those of the own site, if possible ones that no client is
// waiting for; or else all.
func (m *mover) candidates(h *holdings, p cluster.Partition) []*source {
	found, archive := m.able(h, p), m.deliveries[p].archive
	for _, better := range []func(*source) bool{
		func(s *source) bool { return s.archive == archive },
		func(s *source) bool { return m.near(s) && !s.busy },
		m.near,
	} {
		if slices.ContainsFunc(found, better) {
			return slices.DeleteFunc(found, func(s *source) bool { return !better(s) })
		}
	}
	return found
}

// near reports whether a source is of the own site. Then nothing is at risk while a
// partition comes, so it comes no faster than the rate for moves.
func (m *mover) near(s *source) bool { return s.peer.Place() == m.self.Place() }

// freest picks the source whose site has the fewest pulls, or nil if all have
// enough. Other sites must wait a moment for the own site's answers.
func (m *mover) freest(candidates []*source) (best *source) {
	awaited := false
	for _, s := range m.sources {
		awaited = awaited || m.near(s) && s.asking && m.clock.Monotonic()-s.askedAt < m.tuning.fetchWait
	}
	fewest := streamsPerSite
	for _, s := range candidates {
		ofSource, ofSite := 0, 0
		for _, p := range m.pulls {
			if p.source == s {
				ofSource++
			}
			if p.peer.Place() == s.peer.Place() {
				ofSite++
			}
		}
		if ofSource < streamsPerSource && ofSite < fewest && (m.near(s) || !awaited) {
			best, fewest = s, ofSite
		}
	}
	return best
}

func (m *mover) start(ctx context.Context, h *holdings, partition cluster.Partition, s *source) {
	p := &pull{
		Server: m.Server, into: m.into, source: s, peer: s.peer, partition: partition, tenure: h.tenure[partition], since: h.since[partition],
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
		s.failures, s.bytesPerSecond, s.idle = 0, p.bytesPerSecond(now), append(s.idle, p.in)
		m.trusted[p.partition].Store(nil)
		return
	}
	if p.hangUp(); !errors.Is(p.err, errDropped) {
		m.setBack(s, p.err)
	}
}

// setBack leaves a source's partitions to the others, for longer each time.
func (m *mover) setBack(s *source, why error) {
	s.refusal = fmt.Errorf("copying from %s: %w", s.peer, why)
	s.restUntil = m.clock.Monotonic() + m.tuning.copyRetry<<min(s.failures, maxBackOff)
	s.failures++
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

// surveyIfDue asks for offers: at once for new partitions, soon if some have no
// source, and otherwise now and then, to find the peers that have come back.
func (m *mover) surveyIfDue(ctx context.Context, h *holdings, unsupplied cluster.PartitionSet) {
	now, pause := m.clock.Monotonic(), max(m.tuning.copyRetry, m.tuning.copyRound/5)
	if unsupplied.Len() > 0 {
		pause = m.tuning.copyRetry
	}
	if h.arriving.Without(m.surveyed).Len() == 0 && now-m.surveyAt < pause {
		return
	}
	failed := unsupplied.Intersect(m.surveyed).Len() > 0
	m.surveyAt, m.surveyed = now, h.arriving
	m.countOutrun(h, unsupplied)
	since := h.highestSince(h.arriving)
	for _, peer := range m.suppliers(h.arriving, failed) {
		if m.sources[peer] == nil {
			m.sources[peer] = &source{answer: answer{peer: peer}}
		}
		if s := m.sources[peer]; !s.asking {
			s.asking, s.askedAt = true, now
			m.tasks.Go(func() {
				select {
				case m.answers <- m.ask(ctx, peer, since):
				case <-ctx.Done():
				}
			})
		}
	}
}

// countOutrun counts the surveys in a row after which some partition is to be
// had only from before the index since which the store has followed it.
func (m *mover) countOutrun(h *holdings, unsupplied cluster.PartitionSet) {
	for p := range unsupplied.All() {
		for _, s := range m.sources {
			if s.refusal == nil && s.partitions.Has(p) && s.at.Index < h.since[p] {
				m.progress.outrun.Add(1)
				return
			}
		}
	}
	m.progress.outrun.Store(0)
}
