package sequencer

import (
	"slices"

	"holdout/internal/engine"
)

// refuseDisputed takes out of a job, which is about to run, all that concerns a partition without a trusted copy.
// It goes by every partition that was refused while the job fetched its records, since those may be the wrong copy's.
func (s *Sequencer) refuseDisputed(j *job) {
	if j.refused.Len() == 0 {
		return
	}
	disputed := s.now.Routes.KeysIn(j.refused)
	engine.RefuseDisputed(j.batch.Commands, disputed, s.executor)

	nominated := len(j.nominees)
	j.nominees = slices.DeleteFunc(j.nominees, func(key []byte) bool { return engine.Touches(engine.Sweep([][]byte{key}), disputed, s.executor) })
	if len(j.nominees) < nominated {
		j.queue.sweep.proof.through = 0 // a hold that is due may be left open
	}
}
