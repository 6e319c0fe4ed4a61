package archiver

import (
	"context"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
)

// A log that returns too late to catch up starts over from the leader's position, but may be the only one with the entries of a gap.
// Its return must not wait for the repository. So the old entries stay on its disk, and are uploaded from there.

// A droppedLog is what a log had before it started over. Its entries are committed up to end.
type droppedLog struct {
	Log
	end logpos.Position
}

// KeepDropped takes the committed entries, up to an index, of a log that is about to start over.
func (a *Archiver) KeepDropped(log Log, through logpos.Index) {
	if term, err := log.Term(through); err == nil && through > log.Base().Index {
		a.dropped.CompareAndSwap(nil, &droppedLog{log, log.Marked(logpos.Position{Term: term, Index: through})})
	}
}

// HoldsDropped reports whether the files of those entries are still needed. If there is no room for them, it gives them up.
func (a *Archiver) HoldsDropped(room bool) bool {
	if !room {
		a.dropped.Store(nil)
	}
	return a.dropped.Load() != nil
}

// fillFromDropped lets go of the entries once the archive has passed them, since no gap can open among them after that.
func (a *Archiver) fillFromDropped(ctx context.Context, repository *backuprepo.Repository, dropped *droppedLog) {
	if a.Log.Base().Index < dropped.end.Index { // it has yet to start over
		return
	}
	released, _ := a.Released()
	former := &Archiver{Config: a.Config}
	former.Log = continuedLog{dropped, logpos.History{End: released, Terms: a.Log.Lineage()}}
	end, err := former.fillAll(ctx, repository, backuprepo.Position{Era: dropped.end.Term.Era(), Index: dropped.Base().Index}, released)
	if err == nil && end.Index >= dropped.end.Index && released.Index >= dropped.end.Index {
		a.dropped.CompareAndSwap(dropped, nil)
	}
}

// A continuedLog has the entries of a dropped log, and also the terms that followed them. The segment after a gap may end in one of those.
type continuedLog struct {
	*droppedLog
	present logpos.History
}

func (l continuedLog) Term(i logpos.Index) (logpos.Term, error) {
	if i <= l.end.Index {
		return l.Log.Term(i)
	}
	for _, span := range slices.Backward(l.present.Terms) {
		at := logpos.Position{Term: span.Term, Index: i, Mark: span.Mark}
		if span.First <= i && l.present.Compare(at) == logpos.Contained && l.present.Compare(l.end) == logpos.Contained {
			return span.Term, nil
		}
	}
	return 0, raft.ErrUnavailable
}

func (l continuedLog) Marked(at logpos.Position) logpos.Position {
	if at.Index <= l.end.Index {
		return l.Log.Marked(at)
	}
	return l.present.Terms.Marked(at)
}

func (l continuedLog) Entries(low, high logpos.Index, maxBytes uint64) ([]*pb.Entry, error) {
	return l.Log.Entries(low, min(high, l.end.Index+1), maxBytes)
}
