package checkpoint

import (
	"slices"

	"holdout/internal/logpos"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/mvcc"
)

// The tail is what the redo log has beyond the flush at which the database was opened. The log sends those entries again.
// The tail stays for as long as they are the same, or a second crash would lose all since that flush.

// tailEnds lists where the runs of the tail end, as far as a checkpoint leads and the store followed the partitions that it does now.
// It syncs the tail, since the process that wrote it may have crashed first, and flushes are about to rely on it.
func (s *Set) tailEnds() (ends []logpos.Position) {
	all, flushed := s.List(), s.db.FlushedIndex()
	if len(all) == 0 {
		return nil
	}
	for _, next := range s.chain(all[len(all)-1]) {
		if next.last.Index <= flushed {
			continue
		}
		file, err := s.files.Open(s.Path(redoFileName(next.after.Index)))
		if err != nil {
			break
		}
		runs, _ := readRuns(file, next.last.Index)
		err = file.SyncData()
		if _ = file.Close(); err != nil || next.followed != s.db.Partitions().Followed() || len(runs) == 0 || runs[len(runs)-1].last != next.last {
			break
		}
		for _, run := range runs {
			if run.last.Index > flushed {
				ends = append(ends, run.last.Position)
			}
		}
	}
	if len(ends) > 0 && datadir.SyncDirOn(s.files, s.dir) != nil {
		return nil
	}
	return ends
}

// passOverTail leaves out the first segments if the tail has them. A later CutTail then keeps as much.
func (s *Set) passOverTail(segments []*mvcc.Segment) []*mvcc.Segment {
	s.mu.Lock()
	defer s.mu.Unlock()
	for ; len(segments) > 0 && s.opened != nil; segments = segments[1:] {
		last := segments[0].Last()
		has := func(f *redoFile) bool {
			return f.after.Index < last.Index && last.Index <= f.last.Index && f.followed == segments[0].Partitions()
		}
		if !slices.Contains(s.tail, last.Position) || !slices.ContainsFunc(s.redoFiles, has) {
			break
		}
		s.opened, s.writer.written = &last, last.Position
	}
	return segments
}
