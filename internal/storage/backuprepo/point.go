package backuprepo

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/storage/backupfile"
)

// A Target says which moment to restore. The zero Target is the newest.
type Target struct {
	kind     targetKind
	at       Position // of which only the field that goes with the kind is set
	snapshot string
	// Unproven accepts a snapshot of format 7, or a stripped one. The flag --unproven says why it is off.
	Unproven bool
}

type targetKind int

const (
	newest targetKind = iota
	byTime
	byCursor
	byID
)

var pointID = regexp.MustCompile(`^` + idPattern + `(?:-(\d{1,18}))?$`)

// ParseTarget reads a time, the cursor of a posting, the id of a snapshot or of a Point, or "latest".
func ParseTarget(text string) (Target, error) {
	if text == "" || text == "latest" {
		return Target{}, nil
	}
	if m := pointID.FindStringSubmatch(text); m != nil {
		return Target{kind: byID, snapshot: m[1], at: Position{Index: logpos.Index(number(m[2]))}}, nil
	}
	if t, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return Target{kind: byTime, at: Position{Millis: t.UnixMilli()}}, nil
	}
	if cursor, ok := posting.ParseCursor([]byte(text), 0); ok && strings.Contains(text, "-") {
		return Target{kind: byCursor, at: Position{Cursor: cursor}}, nil
	}
	return Target{}, fmt.Errorf("%.64q is no time with a zone such as 2027-01-08T14:30:05Z, no cursor such as 1799418605000-42, and no id of a snapshot", text)
}

// A Point is a moment that can be restored: a snapshot, and the archived entries from there to the moment.
type Point struct {
	// Summary is what a new cluster takes from the point. Its ID is a Target that leads to the same point again.
	backupfile.Summary
	Position Position
	// Rounded says that the cursor that was asked for lies within an entry of the log. An entry
	// is applied as a whole, so the point is just before it, and Position has an earlier cursor.
	Rounded bool

	repository *Repository
	snapshot   *Manifest
	links      []link
}

// A link is the entries of a segment that follow one index, up to and including another.
type link struct {
	Segment
	from, through logpos.Index
}

// A chain is a snapshot, and the archive that follows it without a gap.
type chain struct {
	snapshot Snapshot
	links    []link
	reach    Position
	beyond   *Position // the end of the last segment that was seen and does not connect
}

// follow builds a chain until enough holds of its end, or as far as it goes.
func (r *Repository) follow(ctx context.Context, from Snapshot, enough func(Position) bool) (chain, error) {
	c := chain{snapshot: from, reach: from.Position}
	if enough(c.reach) {
		return c, nil
	}
	visit := func(s Segment) bool {
		if s.Extends(c.reach) && !from.Leaderless {
			c.links, c.reach, c.beyond = append(c.links, link{s, c.reach.Index, s.Last.Index}), s.Last, nil
		} else if s.Last.Compare(c.reach) > 0 {
			c.beyond = &s.Last
		}
		return !enough(c.reach)
	}
	err := persist(ctx, func() error { return r.Segments(ctx, c.reach, visit) })
	return c, err
}

// Resolve finds the point that a target means. It never settles for an earlier one because of a gap in the archive.
func (r *Repository) Resolve(ctx context.Context, t Target) (*Point, error) {
	p, err := r.findPoint(ctx, t)
	if err != nil || t.Unproven || p.snapshot.isStripped() && len(p.links) > 0 { // every entry of the log has all the times
		return p, err
	} else if doubt := p.snapshot.doubt(); doubt != "" {
		return nil, fmt.Errorf("snapshot %s in %s is unproven. %s", p.snapshot.ID, r, doubt)
	}
	return p, nil
}

func (r *Repository) findPoint(ctx context.Context, t Target) (*Point, error) {
	snapshots, err := r.Snapshots(ctx)
	if err != nil {
		return nil, err
	} else if len(snapshots) == 0 {
		return nil, fmt.Errorf("%s has no snapshot, so nothing can be restored from it; `holdout backup` takes one", r)
	}
	switch t.kind {
	case byTime:
		return r.resolveTime(ctx, snapshots, t.at)
	case byCursor:
		return r.resolveCursor(ctx, snapshots, t.at.Cursor)
	case byID:
		return r.resolveID(ctx, snapshots, t.snapshot, t.at.Index)
	}
	return r.resolveNewest(ctx, snapshots)
}

const seeList = "`holdout backup list` shows what can be restored"

// followLast passes over any snapshot that is of another history than the log after it, as long as an earlier one is left.
func (r *Repository) followLast(ctx context.Context, snapshots []Snapshot, enough func(Position) bool) (chain, error) {
	for i := len(snapshots) - 1; ; i-- {
		c, err := r.follow(ctx, snapshots[i], enough)
		if err != nil || i == 0 {
			return c, err
		}
		if stray, err := r.isStray(ctx, c, nil); !stray {
			return c, err
		}
	}
}

// furthestChain follows the last of some snapshots. If that is leaderless, the archive may lead further from the last that is not.
func (r *Repository) furthestChain(ctx context.Context, snapshots []Snapshot, enough func(Position) bool) (chain, error) {
	c, err := r.followLast(ctx, snapshots, enough)
	if others := vouched(snapshots); err == nil && c.snapshot.Leaderless && len(others) > 0 {
		if other, err := r.followLast(ctx, others, enough); err != nil || other.reach.Compare(c.reach) >= 0 {
			return other, err
		}
	}
	return c, err
}

func (r *Repository) resolveNewest(ctx context.Context, snapshots []Snapshot) (*Point, error) {
	ends, damage, err := r.recordedEnds(ctx)
	if err != nil {
		return nil, err
	}
	c, err := r.furthestChain(ctx, snapshots, func(Position) bool { return false })
	if err != nil {
		return nil, err
	} else if c.beyond != nil {
		return nil, fmt.Errorf("the log in %s goes on until %v, but it has a gap, or a forced recovery, after %v (%s), and no snapshot follows that. "+
			"To give up all later writes, add --until %[3]v", r, *c.beyond, c.reach, segmentsFrom(c.reach.Era, c.reach.Index))
	}
	p, err := r.cut(ctx, c, func(Position, []byte) bool { return true })
	if err != nil {
		return nil, err
	}
	doubts := inNameOrder(damage)
	if lost, err := r.lostSnapshots(ctx, snapshots); err != nil {
		return nil, err
	} else if n := len(lost); n > 0 && lost[n-1].Compare(c.reach) > 0 {
		doubts = append(doubts, r.blame(lost[n-1].name(), errMissing))
	}
	if n := len(ends); n > 0 && ends[n-1].Compare(c.reach) > 0 {
		doubts = append(doubts, r.errorLostEnd(ends[n-1]))
	}
	if n := len(p.links); n > 0 && p.Format >= format.Fourth { // the record may have been lost together with the segments
		if _, err := r.readEnd(ctx, endNameOf(c.reach.Era, p.links[n-1].Site)); isDamage(err) {
			doubts = append(doubts, err)
		} else if err != nil {
			return nil, err
		}
	}
	if len(doubts) > 0 {
		return nil, fmt.Errorf("%w. So writes after %v may be lost; to give them up, add --until %[2]v", doubts[0], c.reach)
	}
	return p, nil
}

func (r *Repository) resolveID(ctx context.Context, snapshots []Snapshot, id string, index logpos.Index) (*Point, error) {
	i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.ID == id })
	if i < 0 {
		return nil, fmt.Errorf("%s has no snapshot %s; %s", r, id, seeList)
	}
	c, err := r.follow(ctx, snapshots[i], func(reach Position) bool { return reach.Index >= index })
	if err != nil {
		return nil, err
	} else if c.reach.Index < index || index != 0 && index < c.snapshot.Index {
		return nil, fmt.Errorf("the log in %s does not lead from snapshot %s to position %d: it ends, or has a gap, after %s; %s", r, id, index, segmentsFrom(c.reach.Era, c.reach.Index), seeList)
	}
	return r.cut(ctx, c, func(at Position, _ []byte) bool { return at.Index <= index })
}

// resolveCursor looks in every era, since a forced recovery uses the numbers of postings again. The cursor's time tells them apart.
func (r *Repository) resolveCursor(ctx context.Context, snapshots []Snapshot, cursor posting.Cursor) (*Point, error) {
	tried, starts := map[uint64]bool{}, vouched(snapshots)
	for i, s := range slices.Backward(starts) {
		if s.Cursor.Number >= cursor.Number || tried[s.Era] {
			continue
		}
		tried[s.Era] = true
		c, err := r.followLast(ctx, starts[:i+1], func(reach Position) bool { return reach.Cursor.Number >= cursor.Number })
		if err != nil {
			return nil, err
		} else if c.reach.Cursor.Number < cursor.Number {
			continue
		}
		passed, found := false, false
		p, err := r.cut(ctx, c, func(at Position, entry []byte) bool {
			if passed || at.Cursor.Number < cursor.Number {
				return !passed
			}
			passed, found = true, hasPosting(entry, cursor)
			return at.Cursor == cursor
		})
		if err != nil {
			return nil, err
		} else if found {
			p.Rounded = p.Position.Cursor != cursor
			return p, nil
		}
	}
	if i := slices.IndexFunc(snapshots, func(s Snapshot) bool { return s.Cursor == cursor }); i >= 0 {
		return nil, fmt.Errorf("the moment of the cursor %v is in a gap of %s, or before its oldest snapshot. The snapshot of %v ends with the same posting, "+
			"but may have later writes that made no posting, such as those to keys. To restore that, give --until %s", cursor, r, snapshots[i].Position, snapshots[i].ID)
	}
	return nil, fmt.Errorf("no posting that can be restored from %s has the cursor %v; %s", r, cursor, seeList)
}

func hasPosting(entry []byte, cursor posting.Cursor) bool {
	e, _ := logentry.DecodeEntry(entry) // one that cannot be decoded has none
	return slices.ContainsFunc(e.Effects, func(effect engine.Effect) bool {
		var d posting.Decoder
		_, isBlock := posting.ParseKey(effect.Key)
		return isBlock && d.Reset(effect.Value).Has(cursor.Number) && d.SkipTo(cursor.Number) && d.Posting.Cursor == cursor
	})
}

// cut returns the point before the first entry of the chain's last link that is not wanted. All earlier links are taken whole.
func (r *Repository) cut(ctx context.Context, c chain, wanted func(at Position, entry []byte) bool) (*Point, error) {
	m, err := r.manifest(ctx, c.snapshot)
	if err == nil {
		err = r.unsealTally(m)
	}
	if err != nil {
		return nil, err
	}
	at, links := m.At, c.links
	for len(links) > 0 && at == m.At {
		last := &links[len(links)-1]
		if at, err = r.lastWanted(ctx, *last, at, wanted); err != nil {
			return nil, err
		}
		if last.through = at.Index; at == m.At {
			links, wanted = links[:len(links)-1], func(Position, []byte) bool { return true }
		}
	}
	p := &Point{Position: newPosition(m.Era, at.Index, at.Times), repository: r, snapshot: m, links: links}
	p.Summary = backupfile.Summary{Format: at.Format, ID: m.ID, Cluster: r.Cluster, ClusterID: r.ClusterID, HashSecret: *r.secret.Load(), At: at}
	if len(links) > 0 {
		p.ID = fmt.Sprintf("%s-%d", m.ID, at.Index)
	}
	return p, nil
}

// lastWanted advances a moment through the entries of a link, for as long as they are wanted.
func (r *Repository) lastWanted(ctx context.Context, l link, at backupfile.Moment, wanted func(Position, []byte) bool) (backupfile.Moment, error) {
	run, err := r.readSegment(ctx, l.Segment)
	if err != nil {
		return at, err
	}
	for _, e := range run.between(l.from, l.through) {
		if len(e.Data) == 0 {
			continue
		}
		header, err := logentry.DecodeEntryHeader(e.Data)
		if err != nil || !wanted(newPosition(l.Last.Era, e.Index, header.Times), e.Data) {
			return at, r.blame(l.name(), err)
		}
		at = backupfile.Moment{Format: max(at.Format, header.Format), Term: e.Term, Index: e.Index, Mark: e.Mark, Times: header.Times, Writes: header.Writes}
	}
	return at, nil
}

// MayLackWrites reports that no leader vouched for the snapshot.
func (p *Point) MayLackWrites() bool { return p.snapshot.MayLackWrites }
