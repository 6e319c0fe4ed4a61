package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"

	"holdout/internal/codec"
	"holdout/internal/engine/logentry"
	"holdout/internal/logpos"
	"holdout/internal/storage/objstore"
)

const (
	logDir = "log/"
	// shardEntries is how many indexes share a directory, which keeps a file system's listings short.
	shardEntries = 100_000
)

// A Segment is an object with consecutive entries of the released log, as its name describes it.
//
// Segments may overlap, because two sites may archive at once. Released entries are the same at every site, so either will do.
type Segment struct {
	After logpos.Index // the index before its first entry
	Last  Position
	Mark  logpos.Mark // of the last entry
	// Fresh means that its writer knew of no segment that reaches After, as at the start of the archive or after a gap.
	// Before any other segment there was one, so a hole there is an object that has been lost.
	Fresh bool
	Site  string // that wrote it
	Bytes int64
	cold  bool // see objstore.Object
}

// segmentsFrom sorts before the name of every segment that ends at or after a position, and after all others.
func segmentsFrom(era uint64, index logpos.Index) string {
	return fmt.Sprintf("%s%012d/%011d/%016d", logDir, era, index/shardEntries, index)
}

func (s Segment) name() string {
	relation := "after"
	if s.Fresh {
		relation = "fresh"
	}
	return fmt.Sprintf("%s%012d/%011d/%s-%x-%s-%d-%s", logDir, s.Last.Era, s.Last.Index/shardEntries, s.Last.inName(), uint64(s.Mark), relation, s.After, s.Site)
}

var segmentName = regexp.MustCompile(`^` + logDir + `(\d+)/\d+/` + positionPattern + `-([0-9a-f]+)-(after|fresh)-(\d+)-([a-z0-9-]+)$`)

// Extends reports whether the segment has the index that follows a position. See junction for whether it is of the same history.
func (s Segment) Extends(reach Position) bool {
	return s.Last.Era == reach.Era && s.After <= reach.Index && reach.Index < s.Last.Index
}

// Segments visits the segments that end at or after a position, in the order of their ends, until visit returns false.
func (r *Repository) Segments(ctx context.Context, from Position, visit func(Segment) bool) error {
	return r.blame(logDir, r.bucket.List(ctx, logDir, segmentsFrom(from.Era, from.Index), func(o objstore.Object) bool {
		m := segmentName.FindStringSubmatch(o.Name)
		if m == nil {
			return true
		}
		mark, _ := strconv.ParseUint(m[6], 16, 64) // the name is compared below
		s := Segment{After: logpos.Index(number(m[8])), Last: parsePosition(m[1:]), Mark: logpos.Mark(mark), Fresh: m[7] == "fresh", Site: m[9], Bytes: o.Bytes, cold: o.Cold}
		return s.name() != o.Name || visit(s)
	}))
}

// An Entry is one entry of the log.
type Entry struct {
	logpos.Position
	Data []byte // an encoded engine.Entry, or nothing for one of the voting core's own
}

// A Run is the content of a segment.
type Run struct {
	After   logpos.Position
	Entries []Entry
}

// WriteSegment adds a run of released entries to the end of the archive. The last of them must have data, since its time goes into the name.
func (r *Repository) WriteSegment(ctx context.Context, era uint64, site string, fresh bool, run Run) (Segment, error) {
	if err := r.prepareEnd(ctx, endNameOf(era, site)); err != nil {
		return Segment{}, err
	}
	s, err := r.InsertSegment(ctx, era, site, fresh, run)
	if err != nil {
		return s, err
	}
	return s, r.recordEnd(ctx, endNameOf(era, site), s.Last)
}

// InsertSegment is WriteSegment for a run that is not to be recorded as the end of the archive.
func (r *Repository) InsertSegment(ctx context.Context, era uint64, site string, fresh bool, run Run) (Segment, error) {
	last := run.Entries[len(run.Entries)-1]
	header, err := logentry.DecodeEntryHeader(last.Data)
	if err != nil {
		return Segment{}, err
	}
	size := 0
	for _, e := range run.Entries {
		size += len(e.Data) + 40
	}
	payload := logpos.AppendPosition(make([]byte, 0, size+40), run.After)
	for i, e := range run.Entries {
		if e.Index != run.After.Index+logpos.Index(i+1) {
			panic(fmt.Sprintf("backuprepo: entry %v is number %d after %v", e.Position, i+1, run.After))
		}
		payload = codec.AppendBytes(logpos.AppendPosition(payload, e.Position), e.Data)
	}
	s := Segment{After: run.After.Index, Last: newPosition(era, last.Index, header.Times), Mark: last.Mark, Fresh: fresh, Site: site}
	sealed, err := r.seal(s.name(), payload)
	if s.Bytes = int64(len(sealed)); err == nil {
		err = r.bucket.Put(ctx, s.name(), sealed) // only once, since another site may take over after a failure
	}
	return s, r.blame(s.name(), err)
}

func (r *Repository) readSegment(ctx context.Context, s Segment) (Run, error) {
	payload, err := r.getSealed(ctx, s.name())
	if err != nil {
		return Run{}, err
	}
	in := codec.NewReader(payload)
	run := Run{After: logpos.ReadPosition(in)}
	for in.Len() > 0 {
		run.Entries = append(run.Entries, Entry{logpos.ReadPosition(in), in.Bytes()})
	}
	if in.Err() != nil || run.After.Index != s.After || s.After+logpos.Index(len(run.Entries)) != s.Last.Index {
		return Run{}, r.blame(s.name(), errDamaged)
	}
	return run, nil
}

// at returns the position of an index, which must be that of After or of one of the entries.
func (run Run) at(index logpos.Index) logpos.Position {
	if index == run.After.Index {
		return run.After
	}
	return run.Entries[index-run.After.Index-1].Position
}

// between returns the entries that follow one index, up to and including another.
func (run Run) between(after, through logpos.Index) []Entry {
	return run.Entries[after-run.After.Index : through-run.After.Index]
}

var errOtherHistory = errors.New("it continues another history of the log than the one before it; restore to an earlier moment, or from a later snapshot")
