package store

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/store/db"
	"holdout/internal/store/digest"
	"holdout/internal/wire"
)

// digestLease is how long work on a digest goes on after it was last asked for.
const digestLease = 5 * time.Second

const (
	// coresForDigestWithoutRest is how many cores a store must have to spare a whole one for a digest.
	coresForDigestWithoutRest = 4
	maxDigestWorkers          = 4
)

var errOutvoted = errors.New("most other copies contradict it")

// digests is the store's part in the leader's scrub. It works on one request at a time.
type digests struct {
	mu   sync.Mutex
	last *digestJob
}

type digestJob struct {
	*wire.Digest
	asker  cluster.Process
	cancel context.CancelFunc
	lease  *time.Timer
	answer []byte // nil until the work has ended
}

// onDigest begins a job, or answers a repeated request.
func (s *Server) onDigest(ctx context.Context, from cluster.Process, m *wire.Digest) {
	s.digests.mu.Lock()
	defer s.digests.mu.Unlock()
	if job := s.digests.last; job != nil && job.ID == m.ID {
		if job.lease.Reset(digestLease); job.answer != nil {
			s.network.Send(from, transport.Reads, job.answer)
		}
		return
	} else if job != nil {
		job.cancel()
	}
	ctx, cancel := context.WithCancel(ctx)
	job := &digestJob{Digest: m, asker: from, cancel: cancel, lease: time.AfterFunc(digestLease, cancel)}
	s.digests.last = job
	go s.answerDigest(ctx, job) // closing the database waits for its view
}

func (s *Server) answerDigest(ctx context.Context, job *digestJob) {
	answer, err := s.digest(ctx, job.Digest)
	if err != nil {
		answer = &wire.Digested{ID: job.ID, Failure: err.Error()}
	}
	s.digests.mu.Lock()
	defer s.digests.mu.Unlock()
	job.answer = wire.Encode(answer)
	s.network.Send(job.asker, transport.Reads, job.answer)
}

// digestWorkers is how many partitions are summed at once. A scrub that does not rest gets
// half of the cores, or a quarter while clients are waiting for the store.
func (s *Server) digestWorkers(m *wire.Digest) int {
	share := runtime.GOMAXPROCS(0) / 2
	if s.busy() {
		share /= 2
	}
	if m.RestPerWork > 0 {
		share = 1
	}
	return max(1, min(share, maxDigestWorkers, m.Partitions.Len()))
}

func (s *Server) digest(ctx context.Context, m *wire.Digest) (*wire.Digested, error) {
	partitions := slices.Collect(m.Partitions.All())
	shares := make([]cluster.PartitionSet, s.digestWorkers(m))
	for i, p := range partitions {
		shares[i%len(shares)].Add(p)
	}
	var views []*db.View
	for _, share := range shares { // all at once, since the position soon leaves the buffer
		v, err := s.viewWhenReached(ctx, m.At, share)
		if err != nil {
			return nil, err
		}
		defer v.Close()
		views = append(views, v)
	}
	if kept := s.suspectRemnants(views[0].DB, views[0].DB.Partitions()).Intersect(m.Partitions); kept.Len() > 0 {
		return nil, fmt.Errorf("it has yet to delete its earlier copy of partitions %v, which is suspect", kept)
	}
	sum, rest := digest.FromAllRecords, m.RestPerWork
	if m.SkipsSealed {
		sum = digest.FromSavedSums
	}
	if runtime.GOMAXPROCS(0) < coresForDigestWithoutRest {
		rest = max(rest, 1)
	}
	answer := &wire.Digested{ID: m.ID, Sums: make([]wire.Sums, len(partitions)), Copied: make([]logpos.Index, len(partitions))}
	workers, ctx := errgroup.WithContext(ctx)
	for first, v := range views {
		workers.Go(func() (err error) {
			v.Narrow(shares[first])
			scan := v.ThrottledScan(ctx, rest)
			for i := first; i < len(partitions) && err == nil; i += len(views) {
				answer.Sums[i], err = sum(scan, partitions[i])
				answer.Copied[i] = v.Partitions.Since[partitions[i]]
			}
			return err
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	return answer, nil
}

// onOutvoted heeds only a verdict on the last digest, and only once: a late one
// might hit a partition that has been replaced since.
func (s *Server) onOutvoted(ctx context.Context, from cluster.Process, m *wire.Outvoted) {
	s.digests.mu.Lock()
	job := s.digests.last
	current := job != nil && job.ID == m.ID && job.asker == from && job.answer != nil
	if current {
		s.digests.last = nil
	}
	s.digests.mu.Unlock()
	if !current {
		return
	}
	go func() { // it waits for peers
		for _, l := range m.Losses {
			if err := s.quarantinePartition(ctx, l.Partition, errOutvoted, l.Majority...); err != nil {
				s.Log.Warn("cannot discard a partition that was outvoted", "partition", l.Partition, "error", err)
			}
		}
	}()
}
