package sequencer

import (
	"cmp"
	"slices"

	"holdout/internal/engine"
	"holdout/internal/wire"
)

// prepare takes the stores' answers, and starts rounds of fetches while there is room, first for
// the jobs that have had their answers. A job that is first in line does not depend on
// that: it asks when its turn comes.
func (s *Sequencer) prepare() {
	s.takeArrived()
	for len(s.answered) > 0 && (s.answered[0].done || s.fetchingKeys < s.limits.FetchingKeys) {
		s.prefetchFirst(&s.answered)
	}
	for len(s.unfetched) > 0 && (s.unfetched[0].done || s.fetchingKeys < s.limits.FetchingKeys && s.aheadKeys < s.limits.AheadKeys) {
		s.prefetchFirst(&s.unfetched)
	}
	s.sendShared()
}

func (s *Sequencer) prefetchFirst(jobs *[]*job) {
	j := (*jobs)[0]
	(*jobs)[0], *jobs = nil, (*jobs)[1:]
	if !j.done && !j.prepared && j.awaited == 0 && (j.keysPerRound == 0 || j.first()) {
		s.askForMissing(j, j)
	}
}

// readyToRun reports whether the executor now sees all that j needs, as it is at the end of the log.
// If not, the rest has been asked for.
func (s *Sequencer) readyToRun(j *job) bool {
	s.show(j)
	return s.askForMissing(j, s.executor)
}

// show makes j's records the executor's view, and brings them up to date.
func (s *Sequencer) show(j *job) {
	if s.view.job = j; j.fetched != nil {
		s.overlay.refresh(j.fetched)
		s.executor.Warm(j.fetched)
	}
}

// askForMissing goes by a view of j's records, which may be old, and reports whether j needs no more.
func (s *Sequencer) askForMissing(j *job, view engine.View) (complete bool) {
	if j.fetched == nil || j.asOf < s.overlay.floor { // the overlay no longer tells what changed since
		s.startOver(j)
	}
	j.refused = j.refused.Union(s.now.Routes.Refused)
	numbers := s.missing(j, view)
	if len(numbers) > 0 && j.fetchedBytes > s.limits.FetchedBytes {
		cutDown(j, view)
		numbers = s.missing(j, view)
	}
	if len(numbers) > 0 {
		s.ask(j, numbers)
	}
	j.prepared, j.changed = len(numbers) == 0, true
	return j.prepared
}

// startOver picks a position that the stores have reached, so that they answer at once.
func (s *Sequencer) startOver(j *job) {
	s.forgetFetched(j)
	if j.listed == nil {
		j.listed = List(new(wire.Batch(j.batch)))
	}
	if j.fetched = j.listed.named; !j.queue.heavy && !j.parked {
		j.namedKeys = len(j.listed.numbers)
		s.aheadKeys += j.namedKeys
	}
	j.asOf, j.partAt = max(s.pin, s.applied()), s.now.Now+s.limits.ParkAfter
}

// missing gives the numbers of the records that j needs, and the overlay cannot
// supply. It goes through all of a batch's commands only if a round falls short.
func (s *Sequencer) missing(j *job, view engine.View) []uint32 {
	if j.owed > 0 {
		j.owed, j.narrow = 0, nil
	}
	if listed := j.listed; listed != nil {
		j.listed = nil
		if numbers := s.firstRound(j, listed, view); len(numbers) > 0 {
			return numbers
		}
	}
	for { // a record from the overlay may name further keys
		keys := j.needs(view)
		numbers := s.lacking(j, keys)
		if len(numbers) == len(keys) || len(numbers) > 0 && j.narrow != nil {
			return numbers
		}
	}
}

func (j *job) needs(view engine.View) [][]byte {
	if j.queue.swap != nil {
		return missingForSwap(view)
	}
	if j.queue.sweep != nil {
		return engine.Missing([]engine.Command{engine.Sweep(j.nominees)}, view)
	}
	return engine.MissingForBatch(*cmp.Or(j.narrow, &j.batch), view)
}

// lacking lists keys among j's records, and gives the numbers of those that the overlay lacks.
func (s *Sequencer) lacking(j *job, keys [][]byte) []uint32 {
	numbers := make([]uint32, len(keys))
	for i, key := range keys {
		numbers[i] = j.fetched.Want(key)
	}
	return s.supply(j, numbers)
}

// firstRound is for the named keys that the overlay lacks, and the accounts of the holds that it has.
func (s *Sequencer) firstRound(j *job, listed *Listed, view engine.View) []uint32 {
	numbers := s.supply(j, listed.numbers)
	if j.queue.sweep != nil || j.queue.swap != nil || !engine.MayRun(j.batch, view) {
		return nil
	}
	j.narrow = &listed.indirect
	accounts := slices.DeleteFunc(engine.Missing(j.narrow.Commands, view), func(key []byte) bool {
		return key[0] != engine.NamespaceAccount
	})
	return append(numbers, s.lacking(j, accounts)...)
}

var replyTooMuchToFetch = engine.Error("UNAVAILABLE overload: too many large values at once; send it again")

// cutDown gives up the part of a job whose records do not fit in memory. The
// refusals take the commands' places, and so are recorded like any reply.
func cutDown(j *job, view engine.View) {
	lacking := func(c engine.Command) bool { return c.Lacks(view, nil) }
	j.nominees = slices.DeleteFunc(j.nominees, func(key []byte) bool { return lacking(engine.Sweep([][]byte{key})) })
	if w := j.queue.sweep; w != nil {
		w.proof.through = 0
	}
	j.narrow = nil
	refusal := replyTooMuchToFetch
	if len(j.batch.Commands) == 1 {
		refusal = engine.ReplyTooLarge
	}
	for i, c := range j.batch.Commands {
		if lacking(c) {
			j.batch.Commands[i] = c.Refused(refusal)
		}
	}
}

func (s *Sequencer) forgetFetched(j *job) {
	s.fetchedBytes -= j.fetchedBytes
	s.aheadKeys -= j.namedKeys
	j.fetched, j.fetchedBytes, j.namedKeys = nil, 0, 0
	j.owed, j.narrow = 0, nil
}
