package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/store/db"
	"holdout/internal/store/digest"
	"holdout/internal/wire"
)

// digestLease is how long work on a digest goes on after it was last asked for.
const digestLease = 5 * time.Second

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

func (s *Server) digest(ctx context.Context, m *wire.Digest) (*wire.Digested, error) {
	v, err := s.viewWhenReached(ctx, m.At, m.Partitions)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	v.Narrow(m.Partitions)
	walk, scratch := v.ThrottledScan(ctx, m.RestPerWork), s.Dir.Files.PathJoin(s.Dir.Root, fmt.Sprintf("digest-%x", m.ID))
	answer := &wire.Digested{ID: m.ID}
	for p := range m.Partitions.All() {
		summer := digest.New(s.Secret, v.At.Horizon(), s.Dir.Files, scratch, walk.Step)
		var sums wire.Sums
		if err = walk.Partition(p, func(key []byte, r db.Record) error { return summer.Add(key, r.Value, r.Due) }); err == nil {
			sums, err = summer.Sum()
		}
		if summer.Close(); err != nil {
			return nil, err
		}
		answer.Sums, answer.Copied = append(answer.Sums, sums), append(answer.Copied, v.Partitions.Since[p])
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
