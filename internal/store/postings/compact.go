package postings

import (
	"slices"

	"holdout/internal/posting/stored"
	"holdout/internal/store/dataset"
	"holdout/internal/store/pagefile"
)

// Each Append ends its last page, several times a second. That costs a busy cluster about 1% of its disk, but a quiet
// one would keep a whole page for each payment. So a segment that is mostly padding is written again once it has ended.

const (
	// A segment is sparse if one part in paddingShare is padding, and that is at least minPaddingBytes.
	paddingShare    = 5
	minPaddingBytes = 4 * pagefile.PageBytes
)

func (s *segment) isSparse() bool {
	padding := s.dataBytes() - s.used
	return padding >= max(minPaddingBytes, s.dataBytes()/paddingShare)
}

func (a *archive) NeedsCompaction(freeBytes func() int64) bool {
	a.sparse = nil
	for _, s := range a.Current() {
		if s.isSparse() && a.open[s.end] == nil && freeBytes() > 2*s.used {
			a.sparse = s
			break
		}
	}
	return a.sparse != nil
}

// Compact rewrites one segment itself, so it has no records for the store to append.
func (a *archive) Compact() (_ []dataset.Record, bytesRead int, done func(), err error) {
	version, old := a.Pin(), a.sparse
	defer version.Release()
	if !slices.Contains(version.State, old) {
		return nil, 0, func() {}, nil // it has lapsed meanwhile
	}
	var w *segmentWriter
	err = a.WriteWhole(func(file *pagefile.Writer) error {
		w = newSegmentWriter(file, stored.Block{First: old.first})
		var buffer, value []byte
		_, err := old.blocks(old.first, old.end, &buffer, func(b stored.Block) bool {
			value = b.AppendValue(value[:0])
			w.add(b, value)
			return true
		})
		if w.full = true; err != nil {
			return err
		}
		return w.publish()
	}, func() {
		a.changing.Lock()
		defer a.changing.Unlock()
		a.Change(func(all segments) segments {
			if i := slices.Index(all, old); i >= 0 {
				all = slices.Clone(all)
				all[i] = w.segment
			}
			return all
		})
	})
	return nil, int(old.dataBytes()), func() {}, err
}
