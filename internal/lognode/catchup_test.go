package lognode

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/engine"
	"holdout/internal/voting/protocol"
)

func TestOnlyOldEntriesArePacedAndNeverBelowTheLoadThatWroteThem(t *testing.T) {
	const now, writes, bytes = engine.Time(1_800_000_000 * time.Second), 100, 100 << 10
	for _, c := range []struct {
		name        string
		age, apart  time.Duration
		taken       int
		least, most time.Duration
	}{
		{"a disk that stalled", time.Second, time.Millisecond, writes, 0, 0},
		{"entries from the future", -time.Minute, time.Millisecond, writes, 0, 0},
		{"a heavy load", time.Minute, time.Millisecond, 12, 2500 * time.Microsecond, 2500 * time.Microsecond},
		{"a light load", time.Hour, time.Second, 12, 16 * time.Millisecond, 18 * time.Millisecond},
	} {
		waiting := []protocol.Write{{}} // of state alone
		for i := range time.Duration(writes - 1) {
			e := engine.Entry{Times: engine.Times{Time: now + engine.Time(i*c.apart-c.age)}, Effects: []engine.Effect{{Key: make([]byte, bytes)}}}
			waiting = append(waiting, protocol.Write{Entries: []*pb.Entry{{Data: e.Append(nil)}}})
		}
		if n, pace := catchUpStep(waiting, now); n != c.taken || pace < c.least || pace > c.most {
			t.Errorf("%s: %d writes in %v, want %d in %v to %v", c.name, n, pace, c.taken, c.least, c.most)
		}
	}
}
