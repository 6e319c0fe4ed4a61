package checkpoint

import (
	"holdout/internal/logpos"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/store/db"
)

func TestTheRedoLogOfOldCheckpointsIsBounded(t *testing.T) {
	s := &Set{files: vfs.NewMem()}
	at := func(i int) db.AppliedState {
		return db.AppliedState{Position: logpos.Position{Term: 2, Index: logpos.Index(i)}}
	}
	for i := range 100 {
		s.checkpoints = append(s.checkpoints, Checkpoint{at(i), cluster.AllPartitions()})
		s.redoFiles = append(s.redoFiles, &redoFile{extent: extent{at(i).Position, at(i + 1), cluster.AllPartitions(), redoFileBytes}})
		s.bound(at(i + 1).Index)
	}
	reaches := s.Ranges()
	const old = maxOldRedoBytes / redoFileBytes
	if len(s.redoFiles) != old+MaxCheckpoints/2 || reaches[0].From != 0 || reaches[0].Through.Index != old || reaches[MaxCheckpoints/2].Through.Index != 100 {
		t.Fatalf("%d segments are left, and they reach %+v", len(s.redoFiles), reaches)
	}
}
