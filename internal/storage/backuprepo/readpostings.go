package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"holdout/internal/codec"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// blocksIn gives the blocks of postings in an object of history.
func (r *Repository) blocksIn(ctx context.Context, p piece) (blocks []stored.Block, err error) {
	payload, err := r.getPiece(ctx, p)
	for in := codec.NewReader(payload); in.Len() > 0; {
		if b, ok := stored.ParseBlock(in.Bytes(), in.Bytes()); ok {
			blocks = append(blocks, b)
		}
	}
	return blocks, err
}

// A postingObject is one of the objects of a source.
type postingObject struct {
	*source
	place int // among its pieces
}

func (o postingObject) name() string {
	if o.link != nil {
		return o.link.name()
	}
	return o.pieces[o.place].name
}

func (r *Repository) blocksOf(ctx context.Context, o postingObject) (blocks [][]byte, err error) {
	if o.link == nil {
		records, err := r.blocksIn(ctx, o.pieces[o.place])
		for _, b := range records {
			blocks = append(blocks, b.Data)
		}
		return blocks, err
	}
	run, err := r.readSegment(ctx, o.link.Segment)
	if err != nil {
		return nil, err
	}
	for _, archived := range run.between(o.link.from, o.link.through) {
		if len(archived.Data) > 0 {
			e, err := logentry.DecodeExplicit(archived.Data)
			if err != nil {
				return nil, r.blame(o.name(), err)
			}
			blocks = append(blocks, e.OwnPostings().Blocks...)
		}
	}
	return blocks, nil
}

// errEnough ends a reading that has not failed.
var errEnough = errors.New("no more postings are wanted")

// sourcesAtOnce bounds the list of objects that are waiting to be read.
const sourcesAtOnce = 1000

// readSources visits the postings of some sources, each of which begins where the one before it ends, until visit returns an error.
//
// Invariant: each posting has the next number, each block names the time of the posting before it, and each source ends with its cursor.
func (r *Repository) readSources(ctx context.Context, sources []source, visit func(*posting.Posting) error) error {
	var d posting.Decoder
	at := sources[0].Previous
	for some := range slices.Chunk(sources, sourcesAtOnce) {
		var objects []postingObject
		for i := range some {
			for place := range max(len(some[i].pieces), 1) {
				objects = append(objects, postingObject{&some[i], place})
			}
		}
		err := inOrder(ctx, objects, transfersAtOnce, r.blocksOf, func(o postingObject, blocks [][]byte) error {
			for _, block := range blocks {
				h := d.Reset(block)
				if h.First == at.Number+1 && h.PreviousTime != at.Time && at.Number < o.Last.Number {
					return r.blame(o.name(), fmt.Errorf("%w: its postings do not follow %v", errDamaged, at))
				}
				for at.Number < o.Last.Number && d.SkipTo(at.Number+1) {
					at = d.Posting.Cursor
					if err := visit(&d.Posting); err != nil {
						return err
					}
				}
			}
			if o.place >= len(o.pieces)-1 && at != o.Last {
				return r.blame(o.name(), fmt.Errorf("%w: its postings end with %v, and not with %v", errDamaged, at, o.Last))
			}
			return nil
		})
		if errors.Is(err, errEnough) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// firstIn gives the cursor of a source's first posting that is wanted.
func (r *Repository) firstIn(ctx context.Context, s source, wanted func(posting.Cursor) bool) (found posting.Cursor, err error) {
	err = r.readSources(ctx, []source{s}, func(p *posting.Posting) error {
		if found = p.Cursor; wanted(found) {
			return errEnough
		}
		return nil
	})
	return found, err
}

func (r *Repository) cursorIn(ctx context.Context, s source, number uint64) (posting.Cursor, error) {
	return r.firstIn(ctx, s, func(c posting.Cursor) bool { return c.Number == number })
}

// from gives the sources that have a posting or later ones.
func (p *Postings) from(number uint64) []source {
	return p.sources[sort.Search(len(p.sources), func(i int) bool { return p.sources[i].Last.Number >= number }):]
}

// FirstTime is a time before which the repository has no posting.
func (p *Postings) FirstTime() uint64 {
	if len(p.sources) == 0 {
		return p.End.Time
	}
	return p.sources[0].FirstTime
}

// Cursor gives that of the posting with a number. It is zero unless the repository has that posting or the next.
func (p *Postings) Cursor(ctx context.Context, number uint64) (posting.Cursor, error) {
	switch sources := p.from(number); {
	case number <= p.Base:
		return posting.Cursor{}, nil
	case number == p.End.Number:
		return p.End, nil
	case len(sources) == 0 || number < sources[0].Previous.Number:
		return posting.Cursor{}, nil
	case number == sources[0].Previous.Number:
		return sources[0].Previous, nil
	case number == sources[0].Last.Number:
		return sources[0].Last, nil
	default:
		return p.repository.cursorIn(ctx, sources[0], number)
	}
}

// Read visits the postings from one number up to and including another. It fails at once if any of them is missing. A posting is valid only during its visit.
func (p *Postings) Read(ctx context.Context, first, last uint64, visit func(*posting.Posting) error) error {
	if err := p.CheckFormat(); err != nil || first > last {
		return err
	}
	if err := p.CheckProven(first); err != nil {
		return err
	}
	if first <= p.Before.Number || last > p.End.Number {
		return fmt.Errorf("%s lacks some of the postings from %d to %d: it has those from %d to %d", p.repository, first, last, p.Before.Number+1, p.End.Number)
	}
	for _, h := range p.Holes {
		if first <= h.Last && h.First <= last {
			return fmt.Errorf("%s %v", p.repository, h)
		}
	}
	sources := p.from(first)
	return p.repository.readSources(ctx, sources[:len(sources)-len(p.from(last))+1], func(read *posting.Posting) error {
		if read.Cursor.Number < first {
			return nil
		} else if err := visit(read); err != nil || read.Cursor.Number < last {
			return err
		}
		return errEnough
	})
}

// UnprovenPostingsAdvice tells an operator what is wrong with unproven postings, and how to decide.
const UnprovenPostingsAdvice = "Nothing in the repository shows that no forced recovery, and no return to old disks, has given them up. " +
	"A new snapshot from `holdout backup` usually does. If the cluster is gone, and you know that it kept them, give --unproven"

// CheckProven fails if a posting, or a later one, may have been given up.
func (p *Postings) CheckProven(first uint64) error {
	if max(first, 1) <= p.Unproven.Number && !p.readsAll {
		return fmt.Errorf("the postings up to %v in %s are unproven. %s", p.Unproven, p.repository, UnprovenPostingsAdvice)
	}
	return nil
}

// CheckFormat fails for a repository whose cluster has yet to reach format.Fifth.
func (p *Postings) CheckFormat() error {
	if p.Format < format.Fifth {
		return fmt.Errorf("reading the postings of %s: %w", p.repository, errNeedsFifth)
	}
	return nil
}

// timeOf gives Unix milliseconds as --from and --until take them.
func timeOf(millis uint64) string { return Position{Millis: int64(millis)}.String() }

func (h Hole) String() string {
	lack := "has a hole, and lacks"
	if h.Gap {
		lack = "has a gap, where the cluster gave up"
	}
	return fmt.Sprintf("%s the postings from %d to %d, which were made from %s to %s", lack, h.First, h.Last, timeOf(h.From), timeOf(h.Through))
}

// CheckEnd fails if the repository is known to have had later postings than End, as a restore of its newest moment does.
func (p *Postings) CheckEnd(ctx context.Context) error {
	if err := p.CheckFormat(); err != nil {
		return err
	} else if p.beyond != nil && p.beyond.Cursor != p.End {
		return fmt.Errorf("%s has a hole after the posting %v: its log has a gap there, and no snapshot follows that. Take one, or end the period with --until", p.repository, p.End)
	} else if p.beyond != nil {
		return nil
	}
	_, err := p.repository.findPoint(ctx, Target{})
	return err
}

// Period gives the numbers of the first and the last posting from one moment until just before another, which must be whole
// milliseconds. A zero moment means that end of the repository. It fails unless the repository has all postings of the period.
func (p *Postings) Period(ctx context.Context, from, until time.Time) (first, last uint64, err error) {
	if err = p.CheckFormat(); err == nil && until.IsZero() {
		err = p.CheckEnd(ctx)
	}
	r, start, end := p.repository, uint64(max(from.UnixMilli(), 0)), uint64(max(until.UnixMilli(), 0))
	switch {
	case err != nil:
		return 0, 0, err
	case start <= p.Unproven.Time && p.CheckProven(1) != nil:
		return 0, 0, p.CheckProven(1)
	case end > p.closedUntil:
		return 0, 0, fmt.Errorf("%s may lack postings from %s on. End the period by then, or leave out --until for all that it has", r, timeOf(p.closedUntil))
	case start != 0 && start <= p.Before.Time:
		return 0, 0, fmt.Errorf("%s lacks the postings up to %v. The earliest --from is %s", r, p.Before, timeOf(p.Before.Time+1))
	}
	first, last = p.Before.Number+1, p.End.Number
	for _, h := range p.Holes {
		if start <= h.Through && (end == 0 || end > h.From) {
			return 0, 0, fmt.Errorf("%s %v. Choose a period with --until %s at the latest, or --from %s at the earliest", r, h, timeOf(h.From), timeOf(h.Through+1))
		} else if start <= h.Through {
			last = min(last, h.First-1)
		}
	}
	if start != 0 {
		first, err = p.firstAt(ctx, start)
	}
	if err == nil && end != 0 {
		var after uint64
		after, err = p.firstAt(ctx, end)
		last = min(last, after-1)
	}
	if err == nil && end != 0 && last == p.Before.Number && (start == 0 || last == p.Base) {
		err = fmt.Errorf("%s has no posting from before %s, so nothing is known of that time", r, timeOf(end))
	}
	return first, last, err
}

// firstAt gives the number of the first posting that the repository has from a time on, or the one after End.
func (p *Postings) firstAt(ctx context.Context, millis uint64) (uint64, error) {
	i := sort.Search(len(p.sources), func(i int) bool { return p.sources[i].Last.Time >= millis })
	if i == len(p.sources) {
		return p.End.Number + 1, nil
	} else if s := p.sources[i]; s.FirstTime >= millis {
		return s.Previous.Number + 1, nil
	}
	found, err := p.repository.firstIn(ctx, p.sources[i], func(c posting.Cursor) bool { return c.Time >= millis })
	return found.Number, err
}

// checkKeptPostings is the part of Verify for the postings that have outlived their snapshots. It passes over a copy that a later one has replaced.
func (v *verifier) checkKeptPostings(ctx context.Context, sizes inventory, read bool) (err error) {
	note := func(err error) error { return v.note(ctx, err) }
	if _, _, err := v.PostingsKeptFor(ctx); note(err) != nil {
		return err
	}
	if v.Verification.Postings, err = v.Repository.Postings(ctx, PostingsOptions{Read: read, note: note}); err != nil {
		return note(err)
	}
	found := v.Verification.Postings
	for _, l := range found.unreadLayers {
		if err := note(v.checkPresent(sizes, l.Partition, l.part())); err != nil {
			return err
		}
	}
	if err := v.checkKeptTrail(ctx, sizes, found.keptTrail, read); err != nil {
		return err
	}
	kept := slices.DeleteFunc(slices.Clone(found.sources), func(s source) bool { return s.layer == nil })
	step := v.counter(len(kept))
	return inOrder(ctx, kept, 2, func(ctx context.Context, s source) (problem, _ error) { // each reads several objects at once
		if problem = v.checkPresent(sizes, s.layer.Partition, s.layer.part()); problem == nil && read {
			problem = v.readSources(ctx, []source{s}, func(*posting.Posting) error { return nil })
		}
		return problem, nil
	}, func(_ source, problem error) error {
		step()
		return note(problem)
	})
}
