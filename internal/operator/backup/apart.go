package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"holdout/internal/api/storeapi"
	"holdout/internal/cluster"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/operator/holdaudit"
	"holdout/internal/storage/backupfile"
)

// pinApart pins stores that stand at different positions, with no log to bring them to one.
//
// If no write lies between them, each is read where it stands, and restated as of the furthest position, just
// as a forced recovery would join them. Otherwise they must all still reach back to the one that is least far.
func (s *source) pinApart(ctx context.Context) error {
	stores, err := callShares(ctx, s, storeapi.Survey, func(cluster.Process) struct{} { return struct{}{} })
	if err != nil {
		return err
	}
	sorted := slices.SortedFunc(maps.Values(stores), func(a, b storeapi.RecoveryInventory) int { return cmp.Compare(a.At.Index, b.At.Index) })
	behind, ahead := sorted[0], sorted[len(sorted)-1]
	joinable, shares := true, map[cluster.Process]storeapi.Share{}
	for name, r := range stores {
		if r.Origin != ahead.Origin {
			return errors.New("they were restored from different backups")
		}
		joinable = joinable && r.At.Writes == ahead.At.Writes && storeapi.ProvesOneHistory(stores, r.At, ahead.At)
		shares[name] = storeapi.Share{At: r.At.Index, Partitions: s.shares[name]}
	}
	if !joinable {
		if err := s.pinAt(ctx, behind.At.Index); err != nil {
			return fmt.Errorf("they may have different writes, and cannot go back to index %d in memory; `holdout recover --dry-run` shows whether their disks can: %w", behind.At.Index, err)
		}
		return nil
	}
	// Joining them gives up the postings of holds that expired in between, so that is the second choice.
	if behind.At.Postings != ahead.At.Postings && s.pinAt(ctx, behind.At.Index) == nil {
		return nil
	}
	excesses, err := holdaudit.Excesses(ctx, s.client, shares) // before the pins, which could lapse meanwhile
	if err != nil {
		return err
	}
	if err := s.pinEach(ctx, func(name cluster.Process) logpos.Index { return shares[name].At }); err != nil {
		return err
	}
	for name, r := range stores {
		if s.pinned[name] != r.At {
			return fmt.Errorf("%s has changed since it was looked at", name)
		}
	}
	s.at, s.excesses = ahead.At, excesses
	s.at.Times = ahead.At.JoinedWith(behind.At.Times)
	return nil
}

// restated turns the file that a store exports into one as of the backup's position. It leaves out what has
// lapsed by then, and makes each account agree with its open holds. Closing the reader ends the work.
func (s *source) restated(exported io.Reader, name cluster.Process, p cluster.Partition) io.ReadCloser {
	if s.pinned[name] == s.at && len(s.excesses) == 0 {
		return io.NopCloser(exported)
	}
	reader, writer := io.Pipe()
	go func() {
		file := backupfile.NewWriter(writer, p, s.at)
		_, err := backupfile.Read(exported, s.client.Cluster.HashSecret, p, s.pinned[name], func(key, value []byte) error {
			if excess, ok := s.excesses[string(key)]; ok {
				value = schema.Rebalanced(key, value, excess)
			}
			if !schema.Lasting(key, value, s.at.Times) {
				return nil
			}
			return file.Add(key, value)
		})
		if err == nil {
			err = file.Finish()
		}
		writer.CloseWithError(err)
	}()
	return reader
}
