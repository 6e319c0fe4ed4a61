package lognode

import (
	"slices"

	"holdout/internal/engine"
	"holdout/internal/lognode/feed"
	"holdout/internal/lognode/sequencer"
	"holdout/internal/logpos"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// maxTailBytes bounds the log that a new leader reads back. If the stores are
// further behind, its first fetches wait for them.
const maxTailBytes = 16 << 20

// readTail reads back the log from last down to what the stores have applied,
// so that a new leader can use their answers at once. It goes at least as far
// as an entry with a time. It reports false if it must be tried again later.
func readTail(log protocol.Log, last logpos.Position, applied logpos.Index, furthest wire.Report) (sequencer.Tail, bool, error) {
	if term, err := log.Term(last.Index); err != nil || term != last.Term {
		return sequencer.Tail{}, false, nil // not synced yet
	}
	tail, timed, bytes := sequencer.Tail{Floor: last.Index}, false, 0
	for ; tail.Floor > log.Base().Index; tail.Floor-- {
		if timed && (tail.Floor <= applied || bytes >= maxTailBytes) {
			break
		}
		entries, err := log.Entries(tail.Floor, tail.Floor+1, 0)
		if protocol.IsTrimmed(err) {
			return sequencer.Tail{}, false, nil
		} else if err != nil {
			return sequencer.Tail{}, false, wal.StopError("read", err)
		}
		e, err := feed.DecodeEntry(entries[0])
		if err != nil {
			return sequencer.Tail{}, false, err
		}
		if !timed && e.Time != 0 {
			tail.Last, timed = engine.Entry{Times: e.Times, Writes: e.Writes}, true
		}
		tail.Entries = append(tail.Entries, e)
		bytes += protocol.EntryOverhead + len(entries[0].Data)
	}
	slices.Reverse(tail.Entries)
	if !timed { // the last entry with a time is trimmed, or there never was one
		tail.Last = engine.Entry{Times: furthest.Times, Writes: furthest.Writes}
		timed = wire.Reaches(furthest.Applied.Index, tail.Floor)
	}
	return tail, timed, nil
}
