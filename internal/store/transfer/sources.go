package transfer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/net/transport"
	"holdout/internal/store/db"
)

const (
	// A stream reads, sends and writes in turn, and TCP's window limits it on a long link. One that catches up by difference
	// also waits a round trip for each range, while the other end reads that, and while a busy source rests.
	// A store hangs up on a peer that opens too many connections, and surveys and probes need some too.
	StreamsPerSource = transport.MaxCalls - 4
	streamsPerSite   = 2 * StreamsPerSource
	// maxBackOff bounds how often a source's rest doubles.
	maxBackOff = 4
	// MaxLagForBusy is how far the store may be behind the leader's site, and still copy from it.
	MaxLagForBusy = engine.Time(time.Second)
)

// ErrLogFirst is why a store does not copy from the leader's site for now.
var ErrLogFirst = errors.New("this site is behind in the log, which needs the link more")

// source is what the scheduler knows of a peer.
type source struct {
	Answer
	asking         bool
	askedForAny    bool // it was last asked for an offer from any index: see surveyIfDue
	askedAt        time.Duration
	restUntil      time.Duration
	suppliedAt     time.Duration // when a pull last ended that had brought something
	turnOf         string        // the site that it was supplying when it last refused this one
	askTurnAt      time.Duration // it is not asked again before then
	failures       int           // since it last finished a partition
	bytesPerSecond float64       // of its last pull that finished
	took           time.Duration // that pull
	idle           []*stream     // from pulls that have just finished
}

// surveyIfDue asks for offers: at once for new partitions, soon if some have no
// source, and otherwise now and then, to find the peers that have come back.
func (m *scheduler) surveyIfDue(ctx context.Context, parts *db.PartitionState, sourceless cluster.PartitionSet) {
	now, pause := m.Clock.Monotonic(), max(m.Tuning.CopyRetry, m.Tuning.CopyRound/5)
	if sourceless.Len() > 0 {
		pause = m.Tuning.CopyRetry
	}
	if parts.Arriving.Without(m.surveyed).Len() == 0 && now-m.surveyAt < pause {
		return
	}
	failed := sourceless.Intersect(m.surveyed).Len() > 0
	m.surveyAt, m.surveyed = now, parts.Arriving
	m.countSourcesBehind(parts, sourceless)
	since := parts.HighestSince(parts.Arriving)
	asked := m.PossibleSources(parts.Arriving, failed)
	if parts.Rebuilding && m.host.HasFallback() {
		asked = append(asked, m.self)
	}
	for _, peer := range asked {
		if m.sources[peer] == nil {
			m.sources[peer] = &source{Answer: Answer{Peer: peer}}
		}
		if s := m.sources[peer]; !s.asking {
			s.asking, s.askedAt = true, now
			// A peer that has nothing to give from that index on may have a previous database. An offer
			// from there is too old to use, but makes the rebuild begin anew: see countSourcesBehind.
			hadNothing := s.At.Index != 0 && s.Partitions.Intersect(parts.Arriving).Len() == 0
			s.askedForAny = parts.Rebuilding && failed && s.Refusal == nil && (hadNothing || s.askedForAny)
			q := askForOffer(since)
			if s.askedForAny {
				q = askForOffer(db.Genesis)
			}
			q.wantsSkew, q.underWay, q.after = true, true, parts.Inherited.From.Times
			m.tasks.Go(func() {
				select {
				case m.answers <- m.ask(ctx, peer, q):
				case <-ctx.Done():
				}
			})
		}
	}
}

// countSourcesBehind counts the surveys in a row after which some partition is to be
// had only from before the index since which the store has followed it.
func (m *scheduler) countSourcesBehind(parts *db.PartitionState, sourceless cluster.PartitionSet) {
	for p := range sourceless.All() {
		for _, s := range m.sources {
			if s.Refusal == nil && s.Partitions.Has(p) && s.At.Index < parts.Since[p] {
				m.progress.sourcesBehind.Add(1)
				return
			}
		}
	}
	m.progress.sourcesBehind.Store(0)
}

// hear takes a peer's answer. The log comes over the same link as a copy from the
// leader's site, and goes first: a site that falls off the leader's log must begin again.
// It is not enough to stop reading, as the buffers on the way would go on filling.
func (m *scheduler) hear(a Answer) {
	s := m.sources[a.Peer]
	if own := m.into.Applied().Position; a.Refusal == nil && a.At.Index != 0 && (own.RulesOut(a.At.Position) || a.At.RulesOut(own)) {
		a.Refusal = db.ErrOtherHistory
	}
	s.Answer, s.asking = a, false
	m.noteSkew(a.skew)
	if a.Refusal != nil || !a.busy || m.isLocal(s) || a.At.Time-m.into.Applied().Time <= MaxLagForBusy {
		return
	}
	s.Refusal = ErrLogFirst
	for _, p := range m.pulls {
		if p.source == s {
			p.cancel()
		}
	}
}

// letsKeep reports whether the source shows that an inherited partition, which is disputed, lacks no client's write.
func (s *source) letsKeep(parts *db.PartitionState, p cluster.Partition) bool {
	return parts.Inherited.Partitions.Has(p) && s.Unchanged.Since(p, parts.Inherited.From.Index)
}

// able lists the sources that offer a partition, and may be asked for it now.
func (m *scheduler) able(parts *db.PartitionState, p cluster.Partition) (found []*source) {
	trusted, now := m.trusted[p].Load(), m.Clock.Monotonic()
	for _, s := range m.sources {
		if s.Refusal == nil && (s.Partitions.Has(p) || s.letsKeep(parts, p)) && s.At.Index >= parts.Since[p] && now >= s.restUntil &&
			(trusted == nil || len(*trusted) == 0 || slices.Contains(*trusted, s.Peer)) {
			found = append(found, s)
		}
	}
	return found
}

// candidates lists the best kind of able sources: those that leave the store its side of a dispute; the one that can go on
// with the partition's ids; or those of the own site, if possible ones that no client is waiting for; or else all.
func (m *scheduler) candidates(parts *db.PartitionState, p cluster.Partition) []*source {
	found, archive := m.able(parts, p), m.states[p].archive
	for _, better := range []func(*source) bool{
		func(s *source) bool { return s.letsKeep(parts, p) },
		func(s *source) bool { return s.archive == archive },
		func(s *source) bool { return m.isLocal(s) && !s.busy },
		m.isLocal,
	} {
		if slices.ContainsFunc(found, better) {
			return slices.DeleteFunc(found, func(s *source) bool { return !better(s) })
		}
	}
	return found
}

// isLocal reports whether a source is of the own site. Then nothing is at risk while a
// partition comes, so it comes no faster than the rate for moves.
func (m *scheduler) isLocal(s *source) bool {
	return s.Peer.Place() == m.self.Place() && s.Peer != m.self
}

// freest picks the source whose site has the fewest pulls, or nil if all have
// enough. Other sites must wait a moment for the own site's answers.
func (m *scheduler) freest(candidates []*source) (best *source) {
	awaited := false
	for _, s := range m.sources {
		awaited = awaited || m.isLocal(s) && s.asking && m.Clock.Monotonic()-s.askedAt < m.Tuning.FetchWait
	}
	fewest := streamsPerSite
	for _, s := range candidates {
		ofSource, ofSite := 0, 0
		for _, p := range m.pulls {
			if p.source == s {
				ofSource++
			}
			if p.peer.Place() == s.Peer.Place() {
				ofSite++
			}
		}
		if s.turnOf != "" && (ofSource > 0 || m.Clock.Monotonic() < s.askTurnAt) {
			continue // one request now and then keeps the store's place
		}
		if ofSite < fewest && (m.isLocal(s) || !awaited) && ofSource < StreamsPerSource && (ofSource == 0 || !m.spares(s)) {
			best, fewest = s, ofSite
		}
	}
	return best
}

// spares reports whether clients are waiting for a source, and stores of other sites can do its work. It then gets only one
// stream. That shows when those stores are so slow, as behind a thin link, that the one stream brings twice as much as all of theirs.
func (m *scheduler) spares(s *source) bool {
	if !s.busy || m.isLocal(s) {
		return false
	}
	var spare cluster.PartitionSet
	for _, other := range m.sources {
		if other.asking && other.Refusal == nil && other.At.Index == 0 && m.Clock.Monotonic()-other.askedAt < m.Tuning.FetchWait {
			return true // its first answer is on its way
		}
		keepsUp := s.took == 0 || m.timeForAPartition(other) <= max(2*StreamsPerSource*s.took, m.Tuning.FetchWait)
		if !other.busy && other.Refusal == nil && keepsUp {
			spare = spare.Union(other.Partitions)
		}
	}
	return m.into.Partitions().Arriving.Intersect(s.Partitions).Without(spare).Len() == 0
}

// timeForAPartition goes by a source's last pull, and by the youngest of those under way. One partition can be far larger than the rest.
func (m *scheduler) timeForAPartition(s *source) time.Duration {
	var ages []time.Duration
	for _, p := range m.pulls {
		if p.source == s {
			ages = append(ages, m.Clock.Monotonic()-p.began)
		}
	}
	if len(ages) == 0 {
		return s.took
	}
	return max(s.took, slices.Min(ages))
}

// needAt is what to tell a source, so that it can decide whose turn it is. It is zero for one that takes no turns.
func (m *scheduler) needAt(s *source, parts *db.PartitionState) (n need) {
	if s.Peer.Place() == m.self.Place() {
		return n
	}
	left := parts.Arriving.Intersect(s.Partitions)
	whole := left.Without(parts.Inherited.Partitions).Len()
	n.work = uint64(left.Len() - whole + wholeWork*whole)
	// Only a preferred site counts, or two sources could each leave the store to the other. The leader's site comes last.
	for _, other := range m.sources {
		preferred := other.busy != s.busy && s.busy || other.busy == s.busy && other.Peer.Place() < s.Peer.Place()
		elsewhere := other.Peer.Place() != s.Peer.Place() && other.Peer.Place() != m.self.Place()
		n.supplied = n.supplied || preferred && elsewhere && m.isSupplying(other) && other.Partitions.Intersect(left).Len() > 0
	}
	return n
}

func (m *scheduler) isSupplying(s *source) bool {
	for _, p := range m.pulls {
		if p.source == s && p.answered.Load() {
			return true
		}
	}
	return s.turnOf == "" && s.suppliedAt != 0 && m.Clock.Monotonic()-s.suppliedAt < m.Tuning.CopyRetry
}

// backOff leaves a source's partitions to the others, for longer each time.
func (m *scheduler) backOff(s *source, why error) {
	s.Refusal = fmt.Errorf("copying from %s: %w", s.Peer, why)
	s.restUntil = m.Clock.Monotonic() + m.Tuning.CopyRetry<<min(s.failures, maxBackOff)
	s.failures++
}
