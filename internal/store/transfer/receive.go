package transfer

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/sched"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
)

// ReceiverHost is what a receiver needs to know of its store.
type ReceiverHost interface {
	// Current returns the database in use, or nil.
	Current() *db.DB
	// Obstruction is the reason, if there is one, why the log cannot carry on from that database.
	Obstruction() error
	// HasFallback reports whether the store's previous database is open, so that it can be copied from.
	HasFallback() bool
}

// A Receiver copies the partitions that are arriving in whichever database a store has in use.
type Receiver struct {
	*Peers
	host      ReceiverHost
	progress  *Progress
	inflow    throttle // of moves
	differing differenceRates
	// trusted has, for a quarantined partition, the peers that may supply it. None means all.
	trusted [cluster.Partitions]atomic.Pointer[[]cluster.Process]
}

// NewReceiver returns a receiver that does nothing until it is run.
func NewReceiver(from *Peers, host ReceiverHost, progress *Progress) *Receiver {
	return &Receiver{Peers: from, host: host, progress: progress}
}

// TrustOnly names the only peers from which a partition may next be copied. If it names none, any may send it.
func (s *Receiver) TrustOnly(p cluster.Partition, sources []cluster.Process) {
	s.trusted[p].Store(&sources)
}

// scheduler fetches the arriving partitions of one database, from all peers that have them
// at once. Each stream takes the next partition when it is free, so every link is
// used as far as it goes, and nobody has to know how far that is.
type scheduler struct {
	*Receiver
	into     *db.DB
	sources  map[cluster.Process]*source
	patcher  source // stands for the damaged copies together
	pulls    map[cluster.Partition]*pull
	states   map[cluster.Partition]partitionProgress
	surveyAt time.Duration        // of the last survey
	surveyed cluster.PartitionSet // what it was for
	meter    meter

	tasks   sync.WaitGroup
	skew    [cluster.Partitions]uint64 // see noteSkew
	answers chan Answer
	ended   chan *pull
}

// partitionProgress is what has been received of a partition in one incarnation.
type partitionProgress struct {
	received
	incarnation uint32
	oldIDs      idComparison
}

// Run runs a scheduler whenever partitions are arriving.
func (s *Receiver) Run(ctx context.Context) {
	for range sched.Ticks(ctx, storeconf.PollEvery) {
		if d := s.host.Current(); s.lacks(d) {
			m := &scheduler{
				Receiver: s, into: d, answers: make(chan Answer), ended: make(chan *pull),
				sources: map[cluster.Process]*source{}, pulls: map[cluster.Partition]*pull{}, states: map[cluster.Partition]partitionProgress{},
			}
			m.patcher.Peer = s.self
			m.run(ctx)
		}
	}
}

func (s *Receiver) lacks(d *db.DB) bool {
	return d != nil && s.host.Obstruction() == nil && d.Quarantined() == nil && d.Partitions().Arriving.Len() > 0
}

func (m *scheduler) run(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer m.progress.arrival.Store(nil)
	defer m.progress.sourcesBehind.Store(0)
	defer m.progress.Resume()
	defer m.closeIdle()
	defer m.tasks.Wait()
	defer cancel()
	ticker := time.NewTicker(storeconf.PollEvery)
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

// step starts whatever can be started. The database has acted on any error.
func (m *scheduler) step(ctx context.Context) error {
	parts := m.into.Partitions()
	if err := m.loadProgress(parts); err != nil {
		return err
	}
	for _, p := range m.pulls {
		if parts.Incarnation[p.partition] != p.incarnation {
			p.cancel()
		}
		if p.answered.Load() && p.began >= p.source.askTurnAt {
			p.source.turnOf = ""
		}
	}
	m.progress.SetLacksRoom(m.into.LacksRoom())
	var sourceless cluster.PartitionSet
	for p := range parts.Arriving.All() {
		if m.pulls[p] != nil || m.progress.LacksRoom() {
			continue
		}
		candidates := m.candidates(parts, p)
		if len(candidates) == 0 {
			sourceless.Add(p)
			if copies := m.copiesToPatch(parts, p); len(copies) > 0 && m.freest([]*source{&m.patcher}) != nil {
				m.start(ctx, parts, p, &m.patcher, copies)
			}
		} else if s := m.freest(candidates); s != nil {
			m.start(ctx, parts, p, s, nil)
		}
	}
	m.replaceSlowSources(parts)
	m.closeIdle()
	m.explain(parts, sourceless)
	m.surveyIfDue(ctx, parts, sourceless)
	m.publish(parts)
	return nil
}

// loadProgress reads what the disk knows of copies that the scheduler has not seen yet.
// A rebuild that a crash interrupted also counts the partitions that it had finished.
func (m *scheduler) loadProgress(parts *db.PartitionState) error {
	counted := parts.Arriving
	if parts.Rebuilding {
		counted = parts.Followed()
	}
	for p := range counted.All() {
		if known, ok := m.states[p]; !ok || known.incarnation != parts.Incarnation[p] {
			state, err := receivedOf(m.into, p)
			if err != nil {
				return err
			}
			m.states[p] = partitionProgress{received: state, incarnation: parts.Incarnation[p]}
		}
	}
	return nil
}

func (m *scheduler) start(ctx context.Context, parts *db.PartitionState, partition cluster.Partition, s *source, copies []cluster.Process) {
	lastCopy := parts.Rebuilding && m.host.HasFallback() // the cluster may be waiting for it, so the rate for moves does not apply
	p := &pull{
		Receiver: m.Receiver, into: m.into, source: s, peer: s.Peer, copies: copies, partition: partition, incarnation: parts.Incarnation[partition], since: parts.Since[partition],
		move: m.isLocal(s) && !lastCopy, began: m.Clock.Monotonic(), state: m.states[partition].received, oldIDs: m.states[partition].oldIDs,
	}
	if p.inherited = parts.Inherited.Partitions.Has(partition); p.inherited {
		p.after = parts.Inherited.From.Times
	}
	if s.letsKeep(parts, partition) {
		p.keptAt = parts.Inherited.From.Index
	}
	p.need, p.awaitsTurn = m.needAt(s, parts), s.turnOf != ""
	if n := len(s.idle); n > 0 {
		p.in, s.idle = s.idle[n-1], s.idle[:n-1]
	}
	pulling, cancel := context.WithCancel(ctx)
	p.cancel, m.pulls[partition] = cancel, p
	lastChange := s.lastChanges[partition]
	m.tasks.Go(func() {
		defer cancel()
		if p.err = p.run(pulling); p.err == nil {
			p.into.AdoptLastChange(partition, p.incarnation, p.since, lastChange)
		}
		if pulling.Err() != nil {
			p.err = db.ErrDropped
		}
		select {
		case m.ended <- p:
		case <-ctx.Done():
			p.hangUp()
		}
	})
}

func (m *scheduler) finish(p *pull) {
	delete(m.pulls, p.partition)
	if m.states[p.partition].incarnation == p.incarnation {
		m.states[p.partition] = partitionProgress{p.state, p.incarnation, p.oldIDs}
	}
	s, now := p.source, m.Clock.Monotonic()
	if p.answered.Load() {
		s.suppliedAt, s.turnOf = now, ""
	}
	if p.err == nil {
		s.failures, s.bytesPerSecond, s.took = 0, p.bytesPerSecond(now), now-p.began
		if p.in != nil {
			s.idle = append(s.idle, p.in)
		}
		m.trusted[p.partition].Store(nil)
		return
	}
	var other turnError
	if p.hangUp(); errors.As(p.err, &other) {
		s.turnOf, s.askTurnAt = string(other), now+m.Tuning.CopyRetry
	} else if !errors.Is(p.err, db.ErrDropped) {
		m.backOff(s, p.err)
	}
}

// replaceSlowSources takes a partition from a slow source once a fast one has nothing left to
// do, if that could fetch all of it well before the slow one has fetched the rest.
func (m *scheduler) replaceSlowSources(parts *db.PartitionState) {
	now := m.Clock.Monotonic()
	for _, p := range m.pulls {
		if p.move || now-p.began < m.Tuning.CopyRound/10 {
			continue
		}
		size := float64(m.bytesEach(parts, p.inherited))
		left := size - float64(m.states[p.partition].bytes+p.receivedBytes.Load())
		faster := slices.DeleteFunc(m.able(parts, p.partition), func(s *source) bool {
			rate := s.bytesPerSecond
			if s.took == 0 && s.turnOf == "" && !p.inherited { // it came when every partition had a source
				rate = leastBytesPerSecond / StreamsPerSource
			}
			return s == p.source || left*rate < 2*size*p.bytesPerSecond(now)+1
		})
		if m.freest(faster) != nil && now >= p.source.restUntil {
			p.cancel()
			m.backOff(p.source, errors.New("others are much faster"))
		}
	}
}

func (m *scheduler) closeIdle() {
	for _, s := range m.sources {
		for _, in := range s.idle {
			in.conn.Close()
		}
		s.idle = nil
	}
}
