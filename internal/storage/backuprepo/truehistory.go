package backuprepo

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"holdout/internal/engine/logentry"
	"holdout/internal/logpos"
	"holdout/internal/posting"
)

// A forced recovery gives up postings, and so does a return to old disks. The repository keeps them, and their numbers are used again.
// Each run names the cursor before it, which proves an unbroken row of them. This file judges the rest: a source behind a hole,
// and the newest snapshot itself if the log has gone on without it.
//
// Invariant: a posting counts as true only if the newest position in the repository is known to descend from it. One that may
// have been given up is unproven, and is read only on the operator's word.

// A judge tells which positions are of the newest history.
type judge struct {
	newest    logpos.History   // zero if nothing is known of it
	witnesses []logpos.History // each has only true postings below the hole in question
}

// vouch adds a witness, unless an earlier one knows all that it does.
func (j *judge) vouch(h logpos.History) {
	oldest := h.End
	if len(h.Terms) > 0 {
		oldest = positionAt(h.Terms[0])
	}
	if !j.contains(oldest) || !j.contains(h.End) {
		j.witnesses = append(j.witnesses, h)
	}
}

func positionAt(s logpos.Span) logpos.Position {
	return logpos.Position{Term: s.Term, Index: s.Last, Mark: s.Mark}
}

func (j *judge) contains(p logpos.Position) bool {
	return slices.ContainsFunc(j.witnesses, func(w logpos.History) bool { return w.Compare(p) == logpos.Contained })
}

func (j *judge) rulesOut(p logpos.Position) bool {
	return j.newest.End != logpos.Position{} && j.newest.Compare(p) != logpos.Unknown && !j.contains(p)
}

// historyOf is what is known of the log that a source is from. A segment's name has no term, but no two terms have the same mark.
func (j *judge) historyOf(c source) logpos.History {
	if c.link == nil {
		return c.list.history()
	}
	end := logpos.Position{Index: c.link.Last.Index, Mark: c.link.Mark}
	for _, w := range j.witnesses {
		if k := slices.IndexFunc(w.Terms, func(s logpos.Span) bool { return s.Mark == end.Mark }); k >= 0 {
			end.Term = w.Terms[k].Term
		} else if w.End.Mark == end.Mark {
			end.Term = w.End.Term
		}
	}
	return logpos.History{End: end}
}

// newJudge has the lists vouch that the newest history contains, since a recovery forgets the oldest terms.
func (s *search) newJudge() *judge {
	j := &judge{newest: s.newest}
	if j.newest.End != (logpos.Position{}) {
		j.vouch(j.newest)
	}
	for _, list := range s.lists {
		if j.contains(positionOf(list.At)) {
			j.vouch(list.history())
		}
	}
	return j
}

// trueUpTo gives the number up to which a source's postings are true. If that is not proven, they are only not known to be given up.
func (s *search) trueUpTo(j *judge, c source) (number uint64, proven bool) {
	h := j.historyOf(c)
	if j.contains(h.End) {
		return math.MaxUint64, true
	} else if j.rulesOut(h.End) {
		return s.sharedWith(j, h), true
	}
	number = math.MaxUint64
	for era, fork := range s.forks {
		if era > c.of.Era && fork != 0 {
			number = min(number, fork-1)
		}
	}
	return number, false
}

// sharedWith counts the postings that a history which was given up is known to have in common with the newest.
func (s *search) sharedWith(j *judge, lost logpos.History) (postings uint64) {
	for _, list := range s.lists {
		if at := positionOf(list.At); list.At.Postings > postings && lost.Compare(at) == logpos.Contained && j.contains(at) {
			postings = list.At.Postings
		}
	}
	for k, terms := 1, j.newest.Terms; k < len(terms); k++ {
		before, era := terms[k-1], terms[k].Term.Era()
		if era != before.Term.Era() && before.Last+1 == terms[k].First && s.forks[era] != 0 && lost.Compare(positionAt(before)) == logpos.Contained {
			postings = max(postings, s.forks[era]-1)
		}
	}
	return postings
}

// judgeEnd looks at the log that no snapshot leads to yet. If that may be of another history, the newest snapshot proves nothing.
func (s *search) judgeEnd(ctx context.Context, top chain) error {
	latest, mark := top.reach, s.newest.End.Mark
	if n := len(top.links); n > 0 {
		mark = top.links[n-1].Mark
	}
	ends, _, err := s.repository.recordedEnds(ctx) // they outlast the loss of the segments
	if err != nil {
		return err
	} else if len(ends) > 0 && ends[len(ends)-1].Era > latest.Era {
		latest = ends[len(ends)-1]
	}
	if top.beyond != nil && top.beyond.Era >= latest.Era {
		latest = *top.beyond
	}
	if latest == top.reach {
		return nil
	}
	var later []Segment
	err = persist(ctx, func() error {
		later = nil
		return s.repository.Segments(ctx, slices.MaxFunc([]Position{top.reach, {Era: latest.Era}}, Position.Compare), func(segment Segment) bool {
			later = append(later, segment)
			return true
		})
	})
	if err != nil || latest.Era == top.reach.Era && len(later) > 0 && later[len(later)-1].Mark == mark { // one leader has made both sides of the gap
		return err
	}
	s.newest, s.doubtedEnd = logpos.History{}, s.End
	if latest.Era == top.reach.Era || !s.PostingsOptions.Read {
		return nil
	}
	return s.note(s.endAtFork(ctx, later))
}

// endAtFork ends the postings before the first archived entry of the last era, if there is any. An era's archive also has the entries before it that its log had.
func (s *search) endAtFork(ctx context.Context, later []Segment) (err error) {
	var first Segment
	var run Run
	isOfEra := func(e Entry) bool { return len(e.Data) > 0 && e.Term.Era() == later[len(later)-1].Last.Era }
	sort.Search(len(later), func(i int) bool {
		read, failure := s.repository.readSegment(ctx, later[i])
		reaches := slices.ContainsFunc(read.Entries, isOfEra)
		if err = cmp.Or(err, failure); reaches {
			first, run = later[i], read
		}
		return reaches
	})
	i := slices.IndexFunc(run.Entries, isOfEra)
	if err != nil || i < 0 {
		return err
	}
	e, err := logentry.DecodeExplicit(run.Entries[i].Data)
	if err != nil {
		return s.repository.blame(first.name(), err)
	}
	s.End = e.LastPosting()
	if blocks := e.OwnPostings().Blocks; len(blocks) > 0 {
		h := new(posting.Decoder).Reset(blocks[0])
		s.End = posting.Cursor{Time: h.PreviousTime, Number: h.First - 1}
	}
	kept := run.After
	for _, entry := range run.Entries[:i] {
		if entry.Term.Era() < first.Last.Era {
			kept = entry.Position
		}
	}
	s.newest, s.doubtedEnd = logpos.History{End: kept}, posting.Cursor{}
	s.forks[first.Last.Era], s.closedUntil = e.LastFork, s.End.Time
	return nil
}
