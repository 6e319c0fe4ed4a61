package wal

import "slices"

// Frozen returns the applied entries as they are now, for reading only. A reset of the log does not change them.
// They share the log's files, so those that a later Trim takes fail to be read.
func (l *Log) Frozen() *Log {
	l.mu.RLock()
	defer l.mu.RUnlock()
	x := index{base: l.index.base, terms: slices.Clone(l.index.terms)}
	if l.state != nil && l.index.holds(l.state.Applied) {
		x.spots = slices.Clone(l.index.spots[:l.state.Applied-x.base.Index])
	}
	return &Log{files: l.files, index: x, segments: slices.Clone(l.segments), state: l.state, poison: ErrClosed}
}

// MostBytesSinceReset is how far a log may grow before the segments ahead of a reset must be trimmed.
// Open sees a reset only in the oldest segment, or in those at the end that it checks.
const MostBytesSinceReset = defaultCheckBytes / 2

// BytesSinceReset is the size of the segments that follow the one with the last reset.
func (l *Log) BytesSinceReset() (total int64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for _, s := range l.segments {
		if s.number > l.resetIn {
			total += s.bytes
		}
	}
	return total
}
