package sequencer

import (
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/reach"
	"holdout/internal/keyhash"
	"holdout/internal/lognode/copies"
)

// doubts is what the rulings say of one store's answer. The store read its records at
// some time between the question and the answer, so the rulings of both times count.
type doubts struct {
	any             bool
	losing, refused cluster.PartitionSet
	secret          keyhash.Secret
}

func (s *Sequencer) doubtsAbout(store cluster.Process, then *copies.Routes) doubts {
	now := s.now.Routes
	losing, refused := then.LosingCopies(store).Union(now.LosingCopies(store)), then.Refused.Union(now.Refused)
	return doubts{losing.Union(refused).Len() > 0, losing, refused, s.secret}
}

// admit reports whether a job may have a record of the answer. Every record passes here, whether it was asked for
// or sent along. One from a losing copy is dropped, and the job asks another store. One of a refused partition
// is kept, since no store has a better one, and the job then refuses the commands that need it.
func (d *doubts) admit(j *job, key []byte) bool {
	if !d.any {
		return true
	}
	j.refused = j.refused.Union(d.refused)
	return !d.losing.Has(cluster.PartitionOf(d.secret, key))
}

// refuseDisputed takes out of a job, which is about to run, all that concerns a partition without a trusted copy.
// It goes by every partition that was refused while the job fetched its records, since those may be the wrong copy's.
func (s *Sequencer) refuseDisputed(j *job) {
	if j.refused.Len() == 0 {
		return
	}
	disputed := s.now.Routes.KeysIn(j.refused)
	reach.RefuseDisputed(j.batch.Commands, disputed, s.executor)

	nominated := len(j.nominees)
	j.nominees = slices.DeleteFunc(j.nominees, func(key []byte) bool { return reach.Touches(engine.Sweep([][]byte{key}), disputed, s.executor) })
	if len(j.nominees) < nominated {
		j.queue.sweep.voidProofs() // a hold that is due may be left open
	}
}
