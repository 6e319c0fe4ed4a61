package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

func TestTheRedoLogOfOldCheckpointsIsBounded(t *testing.T) {
	p := &past{files: vfs.NewMem()}
	at := func(i int) mark { return mark{Position: voting.Position{Term: 2, Index: voting.Index(i)}} }
	for i := range 100 {
		p.checkpoints = append(p.checkpoints, checkpoint{at(i), cluster.AllPartitions()})
		p.segments = append(p.segments, &segment{extent: extent{at(i).Position, at(i + 1), cluster.AllPartitions(), segmentBytes}})
		p.bound(at(i + 1).Index)
	}
	reaches := p.reaches()
	const old = maxOldRedoBytes / segmentBytes
	if len(p.segments) != old+maxCheckpoints/2 || reaches[0].From != 0 || reaches[0].Through.Index != old || reaches[maxCheckpoints/2].Through.Index != 100 {
		t.Fatalf("%d segments are left, and they reach %+v", len(p.segments), reaches)
	}
}
