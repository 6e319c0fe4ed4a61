package statements

import (
	"holdout/internal/engine"
	"holdout/internal/posting/stored"
)

// MayFollow goes by the number of the entry's posting, and is exact.
func (kind) MayFollow(key, value []byte, at engine.Times) bool {
	e, ok := stored.ParseEntry(key, value)
	return !ok || e.Number > at.Postings
}
