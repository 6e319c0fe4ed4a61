package mvcc

import (
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
)

// AppliedState says how far into the log some state is.
type AppliedState struct {
	logpos.Position
	engine.Times
	Writes uint64
}

// Append appends the encoding of the state.
func (state AppliedState) Append(b []byte) []byte {
	b = logclock.AppendTimes(logpos.AppendPosition(b, state.Position), state.Times)
	return codec.AppendUint(b, state.Writes)
}

// ReadAppliedState is the reverse of AppliedState.Append.
func ReadAppliedState(r *codec.Reader) AppliedState {
	state := AppliedState{Position: logpos.ReadPosition(r)}
	state.Times = logclock.ReadTimes(r)
	state.Writes = r.Uint()
	return state
}

// Moment returns the state as a backup or a recovery names it.
func (state AppliedState) Moment(active format.Version) backupfile.Moment {
	return backupfile.Moment{Format: active, Term: state.Term, Index: state.Index, Mark: state.Mark, Times: state.Times, Writes: state.Writes}
}
