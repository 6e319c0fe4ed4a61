package backup

import (
	"context"
	"fmt"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
)

// pin chooses the position of a pass. It asks for the leader's history each time, since the cluster may have gone back to old disks between two passes.
func (s *snapshotting) pin(ctx context.Context) (*source, error) {
	if s.Leaderless { // it builds on nothing, and no log is applied to it
		return pinSource(ctx, s.client, s.Options)
	}
	if err := s.refuseIfRepositoryIsAhead(ctx); err != nil {
		return nil, err
	}
	from, err := pinSource(ctx, s.client, s.Options)
	if err != nil {
		return nil, err
	}
	at := logpos.Position{Term: from.at.Term, Index: from.at.Index, Mark: from.at.Mark}
	if s.history, err = s.leadersHistory(ctx); err == nil && s.history.Compare(at) != logpos.Contained {
		err = fmt.Errorf("their position %v is not known to be of the history that the leader has released up to %v", at, s.history.End)
	}
	if err != nil {
		return nil, from.giveUp(ctx, err)
	}
	return from, nil
}

func (s *snapshotting) leadersHistory(ctx context.Context) (logpos.History, error) {
	leader, err := confirmedLeader(ctx, s.client)
	if err != nil {
		return logpos.History{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, pinTimeout)
	defer cancel()
	return logapi.ReleasedHistory.Call(ctx, s.client, cluster.LogAt(leader.site), struct{}{})
}

// refuseIfRepositoryIsAhead keeps a snapshot from being placed among the objects of an earlier history. A repository orders
// its objects by position, so the old log would seem to continue the snapshot, and a restore would take the old data for the newer.
func (s *snapshotting) refuseIfRepositoryIsAhead(ctx context.Context) error {
	releasedNow := func() (backuprepo.Position, error) {
		leader, err := confirmedLeader(ctx, s.client)
		return backuprepo.Position{Era: leader.released.Term.Era(), Index: leader.released.Index}, err
	}
	released, err := releasedNow()
	if err != nil {
		return noLeader(err)
	}
	end, err := s.repository.EndFrom(ctx, released)
	if err != nil || end.Compare(released) <= 0 {
		return err
	}
	// The cluster's own archive may have grown during the listing, so only a later answer of the leader's counts.
	if released, err = releasedNow(); err == nil && end.Compare(released) > 0 {
		return s.repository.ErrorAhead(end.Index)
	}
	return err
}
