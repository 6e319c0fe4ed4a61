package backuprepo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// Snapshots, the lists that outlive them and the archived log all have postings. They overlap, and some may be of a history that
// was given up, whose numbers were used again. This file chooses one source for each posting of the newest history.
//
// It works back from the end, since each run names the cursor before it, and the same number has another time in another history.
// Behind a hole no cursor vouches for a run, and truehistory.go decides.

// Postings is what a repository has of the ledger's history.
type Postings struct {
	// The repository has the postings after Before, up to and including End, except for the Holes.
	Before, End posting.Cursor
	Holes       []Hole // oldest first
	// Base is the number before that of the cluster's very first posting.
	Base uint64
	// Unread is the last posting of the snapshots from before format.Fifth, if those were not read. The rest does not count them.
	Unread posting.Cursor
	// Unproven is the last posting that may be of a history that was given up, or zero. All before it are in doubt too.
	Unproven posting.Cursor
	// Format is that of the newest snapshot.
	Format format.Version

	repository   *Repository
	readsAll     bool          // see PostingsOptions.AcceptUnproven
	sources      []source      // oldest first
	closedUntil  uint64        // see engine.Times.ClosedUntil
	beyond       *Position     // see chain
	unreadLayers []placedLayer // those behind Unread that only a list has
	keptTrail    []placedLayer // the layers of the trail that only a list has
}

// A Hole is some postings that a repository lacks.
type Hole struct {
	First, Last   uint64 // their numbers
	From, Through uint64 // their times lie between these, in Unix milliseconds
	Gap           bool   // the cluster has given them up too: see posting.Gap
}

// A source has a run of postings, in some objects of a layer or in a link of the log.
type source struct {
	PostingRun
	of     Position     // the latest snapshot that has it, or the end of the link
	list   *postingList // of that snapshot
	layer  *placedLayer // only if a list has it, and no snapshot
	pieces []piece
	link   *link
}

// PostingsOptions says how closely to look.
type PostingsOptions struct {
	// Read opens objects where their names and manifests leave a doubt. Postings.Read needs that, and it needs a key.
	Read bool
	// Since is a time in Unix milliseconds before which no posting is wanted. It can spare reading the snapshots from before format.Fifth.
	Since uint64
	// AcceptUnproven lets the postings up to Postings.Unproven be read. The flag --unproven says why it is off.
	AcceptUnproven bool
	// note, if set, takes the error of an object that cannot be read, and returns any that ends the search.
	note func(error) error
}

// A search gathers the sources of Postings.
type search struct {
	*Postings
	PostingsOptions
	lists []*postingList // newest first, and without the layers that a newer one has
	found []source

	newest         logpos.History    // the latest that is known to be true, or zero
	newestSnapshot Position          // the log after it is ahead of newest, and yet true
	doubtedEnd     posting.Cursor    // End, if the log may have gone on without it
	forks          map[uint64]uint64 // by era: the first number that it has used again
}

// Postings finds the postings that the repository has.
func (r *Repository) Postings(ctx context.Context, o PostingsOptions) (*Postings, error) {
	snapshots, err := r.Snapshots(ctx)
	if err != nil {
		return nil, err
	} else if len(snapshots) == 0 {
		return nil, fmt.Errorf("%s has no snapshot, and so no postings; `holdout backup` takes one", r)
	}
	if o.note == nil {
		o.note = func(err error) error { return err }
	}
	top, err := r.furthestChain(ctx, snapshots, func(Position) bool { return false })
	if err != nil {
		return nil, err
	}
	s := &search{Postings: &Postings{repository: r, End: top.reach.Cursor, closedUntil: top.reach.Cursor.Time, beyond: top.beyond, readsAll: o.AcceptUnproven}, PostingsOptions: o, newestSnapshot: top.snapshot.Position, forks: map[uint64]uint64{}}
	gaps, err := s.readLists(ctx, snapshots, top.snapshot)
	if err == nil && o.Read {
		var end *Point
		if end, err = r.cut(ctx, top, func(Position, []byte) bool { return true }); err == nil {
			s.closedUntil, s.Format = end.At.ClosedUntil(), end.Format
		}
		err = o.note(err)
	}
	if err != nil || s.Format < format.Fifth {
		return s.Postings, err
	}
	s.addChain(top)
	if err := cmp.Or(s.addOlderLayers(ctx), s.judgeEnd(ctx, top)); err != nil {
		return nil, err
	}
	if err = s.choose(ctx); err == nil && (len(s.Holes) > 0 || s.Before.Number > snapshots[0].Cursor.Number) { // the log may have them
		var c Catalog
		if c, err = r.listCatalog(ctx); err == nil {
			for _, ch := range c.chains() {
				s.addChain(ch)
			}
			err = s.choose(ctx)
		}
	}
	for g := range gaps.All() {
		if i := slices.IndexFunc(s.Holes, func(h Hole) bool { return h.First <= g.First.Number && g.Last.Number <= h.Last }); i >= 0 {
			s.Holes[i].Gap = s.Holes[i].First == g.First.Number && s.Holes[i].Last == g.Last.Number
		} else if g.Last.Number > s.Before.Number && g.First.Number <= s.End.Number {
			s.Holes = append(s.Holes, Hole{First: g.First.Number, Last: g.Last.Number, From: g.First.Time, Through: g.Last.Time, Gap: true})
		}
	}
	slices.SortStableFunc(s.Holes, func(a, b Hole) int { return cmp.Compare(a.First, b.First) })
	return s.Postings, err
}

// readLists reads the manifests and then the lists, which is the order in which a prune moves postings. It gives the gaps of one snapshot.
func (s *search) readLists(ctx context.Context, snapshots []Snapshot, top Snapshot) (gaps posting.Gaps, err error) {
	type outcome struct {
		list    *postingList
		problem error
	}
	r, seen := s.repository, map[string]bool{}
	add := func(o outcome) error {
		if o.problem != nil || o.list == nil {
			return s.note(o.problem)
		}
		o.list.Layers = slices.Clone(slices.DeleteFunc(o.list.Layers, func(l placedLayer) bool { return seen[l.ID] }))
		for _, l := range o.list.Layers {
			if seen[l.ID] = true; hasNoRun(l.Layer) {
				continue
			}
			found := source{PostingRun: l.Postings, of: o.list.position(), list: o.list, pieces: l.part().pieces(l.Partition)}
			if o.list.outlives {
				found.layer = &l
			}
			s.found = append(s.found, found)
		}
		s.lists, s.forks[o.list.position().Era] = append(s.lists, o.list), o.list.At.LastFork
		return nil
	}
	newestFirst := slices.Clone(snapshots)
	slices.Reverse(newestFirst)
	err = inOrder(ctx, newestFirst, transfersAtOnce, func(ctx context.Context, snapshot Snapshot) (outcome, error) {
		m, err := r.manifest(ctx, snapshot)
		if snapshot != top && isDamage(err) { // what only it has is then a hole
			return outcome{}, nil
		} else if err != nil {
			return outcome{problem: err}, nil
		}
		return outcome{list: m.postingList()}, nil
	}, func(snapshot Snapshot, o outcome) error {
		if snapshot == top && o.list != nil {
			gaps, s.Format, s.newest, s.Base = o.list.At.Gaps, o.list.At.Format, o.list.history(), o.list.At.PostingBase
		}
		return add(o)
	})
	if err != nil {
		return gaps, err
	}
	names, err := r.namesOfLists(ctx)
	if err != nil {
		return gaps, err
	}
	slices.Reverse(names)
	return gaps, inOrder(ctx, names, requestsAtOnce, func(ctx context.Context, name string) (o outcome, _ error) {
		o.list, o.problem = r.readList(ctx, name)
		return o, nil
	}, func(_ string, o outcome) error { return add(o) })
}

func (s *search) addChain(c chain) {
	previous := c.snapshot.Cursor
	for i, l := range c.links {
		if l.Last.Cursor.Number > previous.Number {
			s.found = append(s.found, source{PostingRun: PostingRun{previous, previous.Time, l.Last.Cursor}, of: l.Last, link: &c.links[i]})
		}
		previous = l.Last.Cursor
	}
}

// addOlderLayers finds the runs in the layers from before format.Fifth, by reading them all.
func (s *search) addOlderLayers(ctx context.Context) error {
	type outcome struct {
		runs    []PostingRun
		problem error
	}
	var objects []source
	for _, list := range s.lists {
		for _, l := range list.Layers {
			if l.Trail && list.outlives {
				s.keptTrail = append(s.keptTrail, l)
			} else if l.Trail {
				continue
			} else if last := list.At.LastPosting(); hasNoRun(l.Layer) && (!s.PostingsOptions.Read || last.Time < s.Since) {
				s.Unread = slices.MaxFunc([]posting.Cursor{s.Unread, last}, posting.Cursor.Compare)
				if list.outlives {
					s.unreadLayers = append(s.unreadLayers, l)
				}
			} else if hasNoRun(l.Layer) {
				for _, p := range l.part().pieces(l.Partition) {
					objects = append(objects, source{of: list.position(), list: list, pieces: []piece{p}})
				}
			}
		}
	}
	step := s.repository.counter(len(objects))
	return inOrder(ctx, objects, transfersAtOnce, func(ctx context.Context, object source) (o outcome, _ error) {
		var blocks []stored.Block
		blocks, o.problem = s.repository.blocksIn(ctx, object.pieces[0])
		for _, b := range blocks {
			if run := runOf(b); len(o.runs) == 0 || !o.runs[len(o.runs)-1].extend(run) {
				o.runs = append(o.runs, run)
			}
		}
		return o, nil
	}, func(object source, o outcome) error {
		for _, object.PostingRun = range o.runs {
			s.found = append(s.found, object)
		}
		step()
		return s.note(o.problem)
	})
}

// choose sets the sources and the holes.
func (s *search) choose(ctx context.Context) error {
	s.sources, s.Holes, s.Before, s.Unproven = nil, nil, s.End, s.doubtedEnd
	j := s.newJudge()
	slices.SortStableFunc(s.found, func(a, b source) int { return cmp.Compare(b.Last.Number, a.Last.Number) })
	var covering []source // those that have the number of s.Before
	for rest := s.found; s.Before.Number > s.Base; {
		for ; len(rest) > 0 && rest[0].Last.Number >= s.Before.Number; rest = rest[1:] {
			covering = append(covering, rest[0])
		}
		covering = slices.DeleteFunc(covering, func(c source) bool { return c.Previous.Number >= s.Before.Number })
		chosen, err := s.sourceOf(ctx, j, s.Before, covering)
		if err == nil && chosen.isEmpty() {
			chosen, err = s.sourceBehindHole(ctx, j, s.Before)
		}
		if err != nil {
			return err
		} else if chosen.isEmpty() {
			break
		}
		if chosen.Last != s.Before {
			s.Holes = append(s.Holes, s.holeBetween(j, chosen.Last, s.Before))
		}
		if chosen.list != nil {
			j.vouch(chosen.list.history())
		}
		s.sources, s.Before = append(s.sources, chosen), chosen.Previous
	}
	slices.Reverse(s.sources)
	return nil
}

// sourceOf gives the best source that has a posting, cut so that it ends there. It is empty if there is none.
// A layer is cheaper to read than the log, and a later snapshot may have replaced what was damaged.
// One of a history that was given up comes last, since an import that is sent again can have the same cursors.
func (s *search) sourceOf(ctx context.Context, j *judge, last posting.Cursor, covering []source) (best source, err error) {
	slices.SortStableFunc(covering, func(a, b source) int {
		return cmp.Or(cmp.Compare(min(len(b.pieces), 1), min(len(a.pieces), 1)), b.of.Compare(a.of))
	})
	var likely, givenUp []source
	for _, c := range covering {
		if c.of.Compare(s.newestSnapshot) < 0 && j.rulesOut(j.historyOf(c).End) {
			givenUp = append(givenUp, c)
		} else {
			likely = append(likely, c)
		}
	}
	for _, c := range append(likely, givenUp...) {
		if last.Time < c.FirstTime || last.Time > c.Last.Time || c.Last.Number == last.Number && c.Last != last {
			continue
		}
		has := last
		if c.Last != last && s.PostingsOptions.Read {
			has, err = s.repository.cursorIn(ctx, c, last.Number)
		}
		switch c.Last = last; {
		case err != nil && !isDamage(err) && !errors.Is(err, errCold) && !errors.Is(err, errWrongKey):
			return source{}, err
		case err != nil && best.isEmpty(): // if no other has the posting, whoever reads this one learns what is wrong
			best = c
		case err == nil && has == last:
			return c, nil
		}
		err = nil
	}
	return best, nil
}

// sourceBehindHole gives the source that comes closest to a posting that is missing, cut so that it has none that was given up. It is empty if there is none.
func (s *search) sourceBehindHole(ctx context.Context, j *judge, missing posting.Cursor) (best source, err error) {
	var bestEnd uint64
	var bestIsProven bool
	for _, c := range s.found {
		if c.Last.Number < bestEnd || c.Previous.Number >= missing.Number || c.FirstTime > missing.Time {
			continue
		}
		end, proven := s.trueUpTo(j, c)
		if end = min(end, c.Last.Number); c.Previous.Number < end && end < missing.Number && (end > bestEnd || end == bestEnd && proven && !bestIsProven) {
			best, bestEnd, bestIsProven = c, end, proven
		}
	}
	if bestEnd < best.Last.Number && s.PostingsOptions.Read {
		best.Last, err = s.repository.cursorIn(ctx, best, bestEnd)
	} else if bestEnd < best.Last.Number {
		best.Last = posting.Cursor{Time: best.FirstTime, Number: bestEnd}
	}
	if !bestIsProven && s.Unproven.Number == 0 {
		s.Unproven = best.Last
	}
	return best, s.note(err)
}

// holeBetween has the postings after one, up to and including another. A snapshot that ends with the first shows until when no other
// can have been made. Its own time would not do, since the clocks may have been set back afterwards.
func (s *search) holeBetween(j *judge, kept, missing posting.Cursor) Hole {
	h := Hole{First: kept.Number + 1, Last: missing.Number, From: kept.Time, Through: missing.Time}
	for _, list := range s.lists {
		if at := list.At; at.LastPosting() == kept && at.ClosedUntil() <= missing.Time && !j.rulesOut(positionOf(at)) {
			h.From = max(h.From, at.ClosedUntil())
		}
	}
	return h
}
