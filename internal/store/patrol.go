package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable"

	"holdout/internal/clock"
)

// patrolBytesPerSecond gets through 200 GB in seven hours.
const patrolBytesPerSecond = 8 << 20

// patrol checks every table, and every file of ids, against its checksums, slowly and for ever. Away from
// the leader's site nobody reads a store, so its damage would otherwise come to
// light just when the copies that could repair it are gone.
func (s *Server) patrol(ctx context.Context) {
	for clock.Sleep(ctx, s.tuning.patrolRest) {
		r, err := s.serving()
		if err != nil {
			continue
		}
		pace := func(bytes int) bool { return clock.Sleep(ctx, time.Duration(bytes)*(time.Second/patrolBytesPerSecond)) }
		for _, t := range r.tables() {
			if r.check(r.verify(t.name)) != nil || !pace(int(t.bytes)) {
				break
			}
		}
		_ = r.check(r.archives.verify(func(string) bool { return true }, pace))
	}
}

func (r *replica) tables() (tables []table) {
	if !r.users.TryRLock() {
		return nil
	}
	defer r.users.RUnlock()
	levels, err := r.db.SSTables()
	if r.check(err) != nil {
		return nil
	}
	for _, info := range slices.Concat(levels...) {
		tables = append(tables, table{info.BackingSSTNum.String() + ".sst", info.Size})
	}
	return tables
}

// verify reads a table's file, past Pebble's cache. One that a compaction has
// replaced since it was listed may be gone.
func (r *replica) verify(name string) error {
	if !r.users.TryRLock() {
		return nil // the name may be another database's by now
	}
	defer r.users.RUnlock()
	err := r.readTable(name, (*sstable.Reader).ValidateBlockChecksums)
	if errors.Is(err, fs.ErrNotExist) && !slices.ContainsFunc(r.tables(), func(t table) bool { return t.name == name }) {
		return nil
	}
	return err
}
