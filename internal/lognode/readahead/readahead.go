// Package readahead reads old entries of the log in the background, for a site that is behind.
package readahead

import (
	"context"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"
)

const (
	stretchBytes = 8 << 20
	// maxStretches is the one being sent, and the next, for each of four sites.
	maxStretches = 8
	// stretchRest is how long the stretches are kept once none is wanted any more.
	stretchRest = 30 * time.Second
)

// Log is the log as the voting core sees it. The core reads under its lock,
// so a slow disk would hold up heartbeats and cost the lease. Old entries, which
// it reads only to send to a site that is behind, therefore come from memory or
// not at all: Raft then sends none, and asks again after the next heartbeat.
// Raft does not promise that, so TestRaftWaitsForEntriesThatAreWithheld checks it of each version.
//
// Invariant: a stretch holds only applied entries, which never change.
type Log struct {
	*wal.Log
	wanted chan logpos.Index

	mu        sync.Mutex
	stretches [][]*pb.Entry // oldest first
}

// New wraps a log. Nothing is read ahead until Run is called.
func New(log *wal.Log) *Log {
	return &Log{Log: log, wanted: make(chan logpos.Index, maxStretches/2)}
}

// Entries waits for the disk only if the entries are yet to be applied.
func (r *Log) Entries(lo, hi logpos.Index, maxBytes uint64) ([]*pb.Entry, error) {
	if !r.onlyOnDisk(lo) {
		return r.Log.Entries(lo, hi, maxBytes)
	}
	entries := r.from(lo)
	if next := lo + logpos.Index(len(entries)); r.from(next) == nil {
		select {
		case r.wanted <- next:
		default:
		}
	}
	entries = entries[:min(len(entries), int(hi-lo))]
	return slices.Clip(cutToSize(entries, maxBytes)), nil
}

// cutToSize keeps the first entry, however large.
func cutToSize(entries []*pb.Entry, maxBytes uint64) []*pb.Entry {
	var bytes uint64
	for n, e := range entries {
		if bytes += uint64(len(e.Data)) + protocol.EntryOverhead; bytes > maxBytes {
			return entries[:max(n, 1)]
		}
	}
	return entries
}

func (r *Log) onlyOnDisk(i logpos.Index) bool {
	state, _ := r.State()
	return r.Base().Index < i && i <= state.Applied && !r.Cached(i)
}

// from gives the rest of a stretch that has an index, or nil.
func (r *Log) from(i logpos.Index) []*pb.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, stretch := range r.stretches {
		if first := logpos.Index(stretch[0].GetIndex()); first <= i && i < first+logpos.Index(len(stretch)) {
			return stretch[i-first:]
		}
	}
	return nil
}

// Run reads what is wanted, until ctx ends or the disk fails.
func (r *Log) Run(ctx context.Context) error {
	for {
		select {
		case lo := <-r.wanted:
			if err := r.read(lo); err != nil && !protocol.IsTrimmed(err) {
				return err
			}
		case <-time.After(stretchRest):
			r.mu.Lock()
			r.stretches = nil
			r.mu.Unlock()
		case <-ctx.Done():
			return nil
		}
	}
}

func (r *Log) read(lo logpos.Index) error {
	if !r.onlyOnDisk(lo) || r.from(lo) != nil {
		return nil
	}
	state, _ := r.State()
	stretch, err := r.Log.Entries(lo, state.Applied+1, stretchBytes)
	if err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.stretches = append(slices.Delete(r.stretches, 0, max(len(r.stretches)+1-maxStretches, 0)), stretch)
	return nil
}
