package backuprepo

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/objstore"
)

var storms = flag.Uint64("storms", 12, "how many seeds TestWhatIsListedAsRestorableIsRestoredExactly tries")

// A storm is a repository's life, in which backups of every kind overlap with prunes, changes of key, forced recoveries and damage.
type storm struct {
	*world
	dice   *rand.Rand
	drafts []openDraft
	// damaged is set from the moment that an object is altered until a full backup that began afterwards has ended.
	damaged bool
	// altered has the names of all such objects. A restore from a snapshot that uses one fails, as verify says.
	altered map[string]bool
	// lost has the ids of the snapshots whose history was given up.
	lost map[string]bool
	// past makes the same history again in another world.
	past []func(*world)
}

type openDraft struct {
	*Draft
	index int
	mends bool
}

func TestWhatIsListedAsRestorableIsRestoredExactly(t *testing.T) {
	for seed := range *storms {
		t.Run(fmt.Sprint("seed ", seed), simtest.Subtest(func(t *testing.T) { newStorm(t, seed).takeSteps(30) }))
		t.Run(fmt.Sprint("seed ", seed, " with mishaps"), simtest.Subtest(func(t *testing.T) { newStorm(t, seed).sufferMishaps() }))
		t.Run(fmt.Sprint("seed ", seed, " with losses"), simtest.Subtest(func(t *testing.T) { newStorm(t, seed).sufferLosses() }))
		t.Run(fmt.Sprint("seed ", seed, " over S3"), simtest.Subtest(func(t *testing.T) { newStorm(t, seed).runOverS3() }))
	}
}

func (s *storm) takeSteps(n int) {
	s.advance(10)
	s.snapshot(DraftOptions{})
	steps := []func(){s.beginBackup, s.beginBackup, s.beginBackup, s.endBackup, s.endBackup, s.endBackup, s.pruneAmidFaults, s.pruneAmidFaults, s.upset}
	for range n {
		time.Sleep(time.Second)
		s.advance(1 + s.dice.IntN(3))
		steps[s.dice.IntN(len(steps))]()
	}
	for len(s.drafts) > 0 {
		s.endBackup()
	}
	s.checkTimeline()
}

func newStorm(t *testing.T, seed uint64) *storm {
	s := &storm{world: newWorld(t), dice: rand.New(rand.NewPCG(seed, 0)), altered: map[string]bool{}, lost: map[string]bool{}}
	began := time.Now()
	s.happen(func(w *world) { w.now = began })
	s.useNewKey()
	return s
}

// happen adds to the cluster's history.
func (s *storm) happen(event func(*world)) {
	s.past = append(s.past, event)
	event(s.world)
}

func (s *storm) advance(entries int) Segment {
	s.happen(func(w *world) { w.churn(entries) })
	return s.archive(s.archived)
}

func (s *storm) beginBackup() {
	options := []DraftOptions{{}, {}, {Full: true}, {Leaderless: true}}[s.dice.IntN(4)]
	if s.damaged && !slices.ContainsFunc(s.drafts, func(d openDraft) bool { return d.mends }) {
		options = DraftOptions{Full: true}
	}
	d := s.begin(options, s.dice.IntN(3)*10)
	d.KeepAlive(s.t.Context())
	s.drafts = append(s.drafts, openDraft{d, len(s.Entries) - 1, s.damaged && options.Full})
}

func (s *storm) endBackup() {
	if len(s.drafts) == 0 {
		s.beginBackup()
	}
	i := s.dice.IntN(len(s.drafts))
	d := s.drafts[i]
	s.drafts = slices.Delete(s.drafts, i, i+1)
	if s.dice.IntN(3) == 0 { // a store has restarted, so it makes another pass
		s.advance(1)
		d.index = len(s.Entries) - 1
	}
	if d.options == (DraftOptions{}) && d.Withdrawn(s.t.Context()) { // by a full one
		d.Abandon(s.t.Context())
		return
	}
	must(s.t, s.finish(d.Draft, d.index))
	if s.damaged = s.damaged && !d.mends; !s.damaged && len(s.altered) > 0 {
		if all := vouched(s.catalog().Snapshots); s.spoiled(all[len(all)-1]) {
			s.t.Fatal("after a full backup, the newest snapshot still has a damaged object")
		}
	}
}

func (s *storm) upset() {
	switch s.dice.IntN(4) {
	case 0:
		old := s.identities
		s.useNewKey()
		s.identities = append(s.identities, old...)
	case 1:
		s.forceARecovery()
	default:
		if s.damaged || slices.ContainsFunc(s.drafts, func(d openDraft) bool { return d.options.Full }) {
			return
		}
		all := vouched(s.catalog().Snapshots)
		for _, p := range s.piecesOf(all[len(all)-1]) {
			if !s.altered[p.name] {
				s.alter(p.name, flipABit)
				s.altered[p.name], s.damaged = true, true
			}
		}
	}
}

func (s *storm) forceARecovery() {
	s.happen(func(w *world) { w.Elect(logpos.Term(max(w.Term.Era()+1, logpos.FirstEra) * logpos.EraTerms)) })
	s.archived = s.Last().Index
}

func (s *storm) catalog() Catalog {
	c, err := s.keyless(s.bucket).Catalog(s.t.Context())
	must(s.t, err)
	return c
}

func (s *storm) piecesOf(snapshot Snapshot) []piece {
	m, err := s.reader().manifest(s.t.Context(), snapshot)
	must(s.t, err)
	return m.pieces(cluster.AllPartitions())
}

func (s *storm) spoiled(snapshot Snapshot) bool {
	return s.lost[snapshot.ID] || slices.ContainsFunc(s.piecesOf(snapshot), func(p piece) bool { return s.altered[p.name] })
}

// ways has a target for each moment to which the names lead from a snapshot without damage.
func (s *storm) ways() map[logpos.Index]string {
	c, ways := s.catalog(), map[logpos.Index]string{}
	for _, from := range slices.DeleteFunc(c.Snapshots, s.spoiled) {
		for i := from.Index; i <= (Catalog{Snapshots: []Snapshot{from}, Segments: c.Segments}).Timeline()[0].To.Index; i++ {
			if s.Entries[i].Data != nil {
				ways[i] = fmt.Sprint(from.ID, "-", i)
			}
		}
	}
	return ways
}

// pruneAmidFaults prunes with a clock that may be ahead, on a store that answers one listing with nothing and fails one request.
func (s *storm) pruneAmidFaults() {
	o := PruneOptions{Now: s.now.AddDate(s.dice.IntN(2), 0, 0), Keep: time.Duration(s.dice.IntN(6)) * time.Second}
	var requests atomic.Int64
	failing := s.dice.Int64N(15)
	faulty, _ := withEmptyListing(s.bucket.With(func(_, _ string) error {
		if requests.Add(1) == failing {
			return objstore.ErrUnavailable
		}
		return nil
	}), s.dice.Int64N(12))
	before := s.ways()
	_, _ = s.keyless(faulty).Prune(s.t.Context(), o) // it may refuse
	after := s.ways()
	for i := range before {
		if after[i] == "" && !newPosition(0, i, s.Entries[i].Times).Time().Before(s.now.Add(-o.Keep)) {
			s.t.Fatalf("after a prune that keeps %v, position %d of %d cannot be restored", o.Keep, i, s.Last().Index)
		}
	}
	s.checkTimeline()
}

// checkTimeline restores both ends of each restorable span, and a moment between them.
func (s *storm) checkTimeline() {
	ways := s.ways()
	for _, span := range s.catalog().Timeline() {
		if !span.Restorable {
			continue
		}
		between := span.From.Index + logpos.Index(s.dice.Uint64N(uint64(span.To.Index-span.From.Index+1)))
		for _, i := range slices.Compact([]logpos.Index{span.From.Index, between, span.To.Index}) {
			if len(s.altered) == 0 && s.Entries[i].Data != nil {
				s.expectRestore(s.timeAt(i), i)
			} else if ways[i] != "" {
				s.expectRestore(ways[i], i)
			}
		}
	}
}
