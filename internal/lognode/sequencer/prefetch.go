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
		s.startOverIfStale(j)
		s.askForMissing(j, j.fetched)
	}
}

// readyToRun reports whether the executor now sees all that j needs, as it is at the end of the log.
// If not, the rest has been asked for.
func (s *Sequencer) readyToRun(j *job) bool {
	s.startOverIfStale(j)
	s.show(j)
	return s.askForMissing(j, s.executor)
}

// show makes j's records the executor's base. They may be old, but the executor's overlay has all that came after them.
func (s *Sequencer) show(j *job) {
	s.shown = j.fetched
	s.executor.Show(j.fetched)
}

// askForMissing goes by a view of j's records, which may be old, and reports whether j needs no more.
func (s *Sequencer) askForMissing(j *job, view engine.View) (complete bool) {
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

// startOverIfStale gives a job a table for its records, unless it has one that the overlay can bring up to date.
// It picks a position that the stores have reached, so that they answer at once.
func (s *Sequencer) startOverIfStale(j *job) {
	if j.fetched != nil && j.asOf >= s.overlay.floor {
		return
	}
	s.forgetFetched(j)
	j.asOf, j.partAt = max(s.pin, s.applied()), s.now.Now+s.limits.ParkAfter
	if l := j.listed; l == nil || l.asOf != 0 && l.asOf < s.overlay.floor {
		j.listed = List(new(wire.Batch(j.batch)), s.secret)
	} else if l.asOf != 0 {
		j.asOf, j.refused = min(j.asOf, l.asOf), l.refused
	}
	if j.fetched = j.listed.records; !j.queue.heavy && !j.parked {
		j.namedKeys = len(j.fetched.Keys())
		s.aheadKeys += j.namedKeys
	}
}

// missing gives the numbers of the records that j needs, and the overlay cannot
// supply. It goes through all of a batch's commands only if a round falls short.
func (s *Sequencer) missing(j *job, view engine.View) []uint32 {
	if j.owed > 0 {
		j.owed, j.narrow = 0, nil
	}
	if listed := j.listed; listed != nil {
		j.listed = nil
		// What LookUp has followed is not followed again before the job's turn.
		if numbers := s.firstRound(j, listed, view); len(numbers) > 0 || listed.asOf != 0 && j.narrow != nil && view == engine.View(j.fetched) {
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
	if j.queue.errand != nil {
		return unfetched(j.queue.errand.keys(), view)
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

// firstRound is for the named keys that the log's memory lacks, and the accounts of the holds that it has.
func (s *Sequencer) firstRound(j *job, listed *Listed, view engine.View) []uint32 {
	var numbers []uint32
	if listed.asOf != 0 {
		numbers = s.executor.Supply(j.fetched, listed.lacking)
	} else {
		numbers = s.supply(j, listed.lacking)
	}
	if j.queue.sweep != nil || j.queue.errand != nil || !engine.MayRun(j.batch, view) {
		return nil
	}
	lackingAccounts := 0
	for _, number := range numbers {
		if j.fetched.Keys()[number][0] == engine.NamespaceAccount {
			lackingAccounts++
		}
	}
	if j.narrow = &listed.indirect; listed.asOf != 0 && lackingAccounts < len(j.batch.Commands)/2 {
		return numbers // so much is resident that the accounts of a recent hold will be too
	}
	accounts := slices.DeleteFunc(engine.Missing(j.narrow.Commands, view), func(key []byte) bool {
		return key[0] != engine.NamespaceAccount
	})
	return append(numbers, s.lacking(j, accounts)...)
}

var replyTooMuchToFetch = engine.Error("UNAVAILABLE overload: too many large values at once; send it again")

// cutDown gives up the part of a job whose records do not fit in memory. The
// refusals take the commands' places, and so are recorded like any reply.
func cutDown(j *job, view engine.View) {
	lacking := func(c engine.Command) bool { return engine.Lacks(&c, view, nil) }
	j.nominees = slices.DeleteFunc(j.nominees, func(key []byte) bool { return lacking(engine.Sweep([][]byte{key})) })
	if w := j.queue.sweep; w != nil {
		w.voidProofs()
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
