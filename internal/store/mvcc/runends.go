package mvcc

import "holdout/internal/logpos"

// After a crash the redo log has entries that the layers below lack, and the log sends those again. The redo log can keep
// them only if every flush still ends where one of its runs does. So until they have all come, segments end only there.

// runEnds is the ends of those runs.
type runEnds struct {
	ahead []logpos.Position // from applied on
	last  logpos.Index      // zero if there are none, or the log has gone another way
}

// EndSegmentsAt has segments end only at some positions after applied, until the last of them. Nil undoes that.
func (buf *Buffer) EndSegmentsAt(ends []logpos.Position) {
	buf.mu.Lock()
	defer buf.mu.Unlock()
	if buf.runs = (runEnds{ahead: ends}); len(ends) > 0 {
		buf.runs.last = ends[len(ends)-1].Index
	}
}

func (r *runEnds) pass(applied logpos.Position) {
	for len(r.ahead) > 0 && r.ahead[0].Index < applied.Index {
		r.ahead = r.ahead[1:]
	}
	if len(r.ahead) > 0 && r.ahead[0].Term < applied.Term {
		*r = runEnds{}
	}
}

func (r *runEnds) isWithinOne(applied logpos.Index) bool {
	return len(r.ahead) > 0 && applied < r.ahead[0].Index
}
