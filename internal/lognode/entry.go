package lognode

import (
	"errors"
	"fmt"
	"holdout/internal/logpos"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// entryOverhead is charged for each entry, so that empty ones count too.
const entryOverhead = 256

// ofTheCore tells the voting core's own entries from those that a sequencer proposed.
func ofTheCore(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal || len(e.Data) == 0 }

func positionOfEntry(e *pb.Entry) logpos.Position {
	return logpos.Position{Term: logpos.Term(e.GetTerm()), Index: logpos.Index(e.GetIndex())}
}

// decodeEntry opens a log entry. One of the voting core's has only a position.
func decodeEntry(e *pb.Entry) (wire.Applied, error) {
	at := positionOfEntry(e)
	if ofTheCore(e) {
		return wire.Applied{Position: at}, nil
	}
	entry, err := engine.DecodeEntry(e.Data)
	if err != nil {
		return wire.Applied{}, fmt.Errorf("log entry %v passes its checksum but cannot be decoded: %w", at, err)
	}
	return wire.Applied{Position: at, Times: entry.Times, Writes: entry.Writes, Effects: entry.Effects}, nil
}

// timeOf is the time of day at which an entry was made, or zero for one of the voting core's own.
func timeOf(e *pb.Entry) engine.Time {
	if ofTheCore(e) {
		return 0
	}
	header, _ := engine.DecodeEntryHeader(e.Data) // the feed reports an entry that cannot be decoded
	return header.Time.OfDay(header.Skew)
}

// trimmed reports whether a read failed only because the log was trimmed or reset meanwhile.
func trimmed(err error) bool {
	return errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable)
}
