package wire

import "holdout/internal/logpos"

// Reaches reports whether a store that has applied up to an index can go on
// from a log with this base. Index 1 stands for no data, just like index 0.
func Reaches(applied, base logpos.Index) bool { return max(applied, 1) >= base }
