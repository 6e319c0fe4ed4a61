package feed

import (
	"fmt"

	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// ofTheCore tells the voting core's own entries from those that a sequencer proposed.
func ofTheCore(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal || len(e.Data) == 0 }

// DecodeEntry opens a log entry. One of the voting core's has only a position.
func DecodeEntry(e *pb.Entry) (wire.Applied, error) {
	at := protocol.PositionOf(e)
	if ofTheCore(e) {
		return wire.Applied{Position: at}, nil
	}
	entry, err := logentry.DecodeEntry(e.Data)
	if err != nil {
		return wire.Applied{}, undecodable(e, err)
	}
	return wire.Applied{Position: at, Times: entry.Times, Writes: entry.Writes, Effects: entry.Effects}, nil
}

// undecodable explains an error of decoding, and passes nil on.
func undecodable(e *pb.Entry, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("log entry %v passes its checksum but cannot be decoded: %w", protocol.PositionOf(e), err)
}

// TimeOf is the time of day at which an entry was made, or zero for one of the voting core's own.
func TimeOf(e *pb.Entry) engine.Time {
	if ofTheCore(e) {
		return 0
	}
	header, _ := logentry.DecodeEntryHeader(e.Data) // the feed reports an entry that cannot be decoded
	return header.Time.OfDay(header.Skew)
}
