package votingsim

import (
	"errors"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

func TestControlMessagesPassTheBulkQueue(t *testing.T) {
	w := newWorld(0, Options{})
	w.throttle(allSites, allSites, 8000)
	var bulk, control time.Duration
	w.net.send(1, 2, bulkLane, 3000, func() { bulk = w.now })
	w.net.send(1, 2, controlLane, 10, func() { control = w.now })
	w.run(time.Minute)
	if control == 0 || control > 50*time.Millisecond || bulk < 3*time.Second {
		t.Errorf("at 1000 bytes a second, 3000 arrived after %v and the 10 behind them after %v", bulk, control)
	}
}

func TestBackupIsUntouchedByLaterWrites(t *testing.T) {
	write := func(term, index uint64) protocol.Write {
		return protocol.Write{Entries: []*pb.Entry{{Term: &term, Index: &index}}}
	}
	var disk image
	for index := range uint64(3) {
		disk.apply(write(1, index+1))
	}
	backup := disk.backup()
	disk.apply(write(2, 3))
	disk.trim(2)
	if !backup.holds(logpos.Position{Term: 1, Index: 3}) || backup.entry(1) == nil || disk.holds(backup.Last()) {
		t.Errorf("the backup runs from %v to %v, and the disk to %v", backup.base, backup.Last(), disk.Last())
	}
}

// A story that asks for what is untrue must fail, or the others prove nothing.
func TestFalseStoriesFail(t *testing.T) {
	for _, lie := range []string{
		"Four sites vote.",
		"Within 5 s, nobody leads.",
		"For 1 s, writes are refused.",
		"The leader dies. For 5 s, writes never pause for more than 200 ms.",
		"Sea dies. For 5 s, sea still votes.",
		"Sea dies. 5 s pass. The voting set has changed at most 0 times.",
		`The leader has said "dropped".`,
		"The dead are clean.",
	} {
		story := must(ParseStory("The cluster starts. " + lie))
		if v, ok := errors.AsType[*Violation](story.Tell(&prose.Path{}, Options{})); !ok || v.Check != expected {
			t.Errorf("%s: got %v", lie, v)
		}
	}
}
