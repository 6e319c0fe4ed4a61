package voting

import (
	"io"
	"log"
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// withholding gives no entries, and no error, until it is ready.
type withholding struct {
	*raft.MemoryStorage
	ready bool
}

func (w *withholding) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	if !w.ready {
		return nil, nil
	}
	return w.MemoryStorage.Entries(lo, hi, maxBytes)
}

// Log.Entries may withhold old entries, although Raft asks its storage for at least one.
// This fails if another version of Raft panics on that, sends a snapshot, or never asks again.
func TestRaftWaitsForEntriesThatAreWithheld(t *testing.T) {
	store := &withholding{MemoryStorage: raft.NewMemoryStorage(), ready: true}
	store.ApplySnapshot(&pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Term: new(uint64(1)), Index: new(uint64(1)), ConfState: &pb.ConfState{Voters: []uint64{1}, Learners: []uint64{2}},
	}})
	store.SetHardState(&pb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))})
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, ElectionTick: 10, HeartbeatTick: 1, Storage: store, MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 8,
		Logger: &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)},
	})
	if err != nil {
		t.Fatal(err)
	}
	entriesSent := func() (n int) {
		for node.HasReady() {
			ready := node.Ready()
			store.Append(ready.Entries)
			for _, m := range ready.Messages {
				if n += len(m.GetEntries()); m.GetType() == pb.MsgSnap {
					t.Error("it sent a snapshot")
				}
			}
			node.Advance(ready)
		}
		return n
	}
	node.Campaign()
	entriesSent() // the term's first entry is now applied, and the learner has missed it

	for _, ready := range []bool{false, false, true} {
		store.ready = ready
		node.Step(&pb.Message{Type: pb.MsgHeartbeatResp.Enum(), From: new(uint64(2)), To: new(uint64(1)), Term: new(uint64(2))})
		if n := entriesSent(); (n > 0) != ready {
			t.Errorf("it sent %d entries, and ready is %t", n, ready)
		}
	}
}
