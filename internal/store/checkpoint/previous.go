package checkpoint

import (
	"context"
	"errors"
	"fmt"

	"holdout/internal/api/storeapi"
	"holdout/internal/store/db"
)

// OfPrevious reads which checkpoints and redo files a previous database has kept. Nothing maintains those.
func OfPrevious(old *db.DB) *Set {
	s := setIn(old.Dir)
	s.db = old
	s.scan(old.Applied())
	return s
}

// StagePrevious builds the staging database for an alignment from the previous database. That one stays
// as it is until the era begins, and so does the rebuild, since the recovery may yet be abandoned.
func (k *Keeper) StagePrevious(ctx context.Context, old *db.DB, a storeapi.Alignment) error {
	current := k.host.Current()
	if current == nil {
		return errors.New("the store is replacing its database")
	}
	staging := &Of(current).maintaining // as in dropStagingDatabases
	staging.Lock()
	defer staging.Unlock()
	k.staged.Store(&stagingMoment{k.Clock.Monotonic(), current.Applied().Index})
	if a.At != old.Applied().Index || a.Partitions.Without(old.Served()).Len() > 0 {
		return k.rewind(ctx, OfPrevious(old), a)
	}
	if a.Era <= k.layout.Current().Era.Number {
		return fmt.Errorf("era %d is no longer to come", a.Era)
	}
	draft := k.Dir.Subdirectory(StagingDraft)
	defer k.Dir.RemoveStaging(draft.Root)
	if err := errors.Join(draft.Files.RemoveAll(draft.Root), draft.Files.MkdirAll(draft.Root, 0o755)); err != nil {
		return err
	}
	if err := errors.Join(old.Link(draft.Current()), k.Dir.SaveAlignment(a)); err != nil {
		return err
	}
	return k.Dir.Rename(draft.Current(), k.Dir.StagingPath(a.Era, a.To.Index))
}
