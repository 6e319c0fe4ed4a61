package sequencer

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// rerouteAfter is how long a store that has lost its route may still take to answer.
	rerouteAfter = 100 * time.Millisecond
	// A Fetch is repeated after firstPatience, and then ever more rarely: the
	// store may be slow rather than deaf, and repeats would slow it further.
	firstPatience = 300 * time.Millisecond
	lastPatience  = 2 * time.Second
)

// fetch is a question that a store has not answered.
type fetch struct {
	job      *job
	store    cluster.Process
	request  *wire.Fetch
	numbers  []uint32 // of its keys, among the job's records
	sentAt   voting.Time
	patience time.Duration
	failed   bool
}

// lastAnswer is how far a store has got through the fetches.
type lastAnswer struct {
	id uint64
	at voting.Time
}

// ask begins a round: one fetch to each store that answers for some of the keys.
func (s *Sequencer) ask(j *job, numbers []uint32) {
	j.owed, j.rounds = len(numbers), j.rounds+1
	if j.keysPerRound > 0 {
		numbers = numbers[:min(len(numbers), j.keysPerRound)]
	}
	keys := s.asking[:0]
	for _, number := range numbers {
		keys = append(keys, j.fetched.Keys()[number])
	}
	shares := s.now.Routes.Split(keys)
	clear(keys)
	s.asking = keys
	for _, share := range shares {
		request := &wire.Fetch{ID: s.nextFetch, At: j.asOf, Keys: share.Keys, Abridge: true, Heavy: j.queue.heavy}
		for i, slot := range share.Slots {
			if share.Slots[i] = numbers[slot]; j.fetched.Limits() != nil {
				request.Limits = append(request.Limits, j.fetched.Limit(numbers[slot]))
			}
		}
		f := &fetch{job: j, store: share.Store, request: request, numbers: share.Slots, sentAt: s.now.Now, patience: lastPatience}
		if !request.Heavy {
			f.patience = firstPatience
			s.fetchingKeys += len(share.Keys)
		}
		s.fetches[request.ID] = f
		s.nextFetch++
		j.awaited++
		s.world.Send(share.Store, request)
	}
}

func (s *Sequencer) onFetched(m *wire.Fetched) {
	f := s.fetches[m.ID]
	if f == nil {
		return
	}
	if !f.request.Heavy {
		s.lastAnswers[f.store] = lastAnswer{m.ID, s.now.Now}
	}
	j, keys := f.job, f.request.Keys
	switch {
	case m.TooLarge && len(keys) > 1:
		j.keysPerRound = len(keys) / 2
	case m.Failure != "" || m.At < j.asOf || m.Term > s.term || !engine.AllSound(keys, m.Values):
		f.failed = true // it is asked again at the next tick, not in a tight loop
		return
	case s.fetchedBytes > s.limits.FetchedBytes && !j.first():
		j.keysPerRound = len(keys)
	default:
		j.owed = max(0, j.owed-len(keys))
		for i, value := range m.Values {
			j.fetched.Set(f.numbers[i], value)
			j.fetchedBytes += len(value)
			s.fetchedBytes += len(value)
		}
	}
	s.closeFetch(f)
}

func (s *Sequencer) closeFetch(f *fetch) {
	delete(s.fetches, f.request.ID)
	if f.job.awaited--; f.request.Heavy {
		return
	}
	if s.fetchingKeys -= len(f.request.Keys); f.job.awaited == 0 {
		s.answered = append(s.answered, f.job)
	}
}

// chaseFetches repeats overdue fetches, or closes them so that their jobs ask another store.
func (s *Sequencer) chaseFetches() {
	for _, id := range slices.Sorted(maps.Keys(s.fetches)) {
		f := s.fetches[id]
		waited := s.now.Now - f.sentAt
		rerouted := s.now.Routes.StoreOfKey(f.request.Keys[0]) != f.store
		switch {
		case f.failed:
			s.closeFetch(f)
		case rerouted && waited >= rerouteAfter:
			s.cancel(f)
			s.closeFetch(f)
		case waited >= f.patience && !s.stillComing(f):
			f.sentAt, f.patience = s.now.Now, min(2*f.patience, lastPatience)
			s.world.Send(f.store, f.request)
		}
	}
}

func (s *Sequencer) cancel(f *fetch) {
	s.world.Send(f.store, &wire.Cancel{IDs: []uint64{f.request.ID}})
}

// Close cancels the fetches that are under way, at the end of the term.
func (s *Sequencer) Close() {
	for _, id := range slices.Sorted(maps.Keys(s.fetches)) {
		s.cancel(s.fetches[id])
	}
}

// stillComing reports whether the store is working through earlier fetches.
func (s *Sequencer) stillComing(f *fetch) bool {
	last, ok := s.lastAnswers[f.store]
	return ok && last.id < f.request.ID && s.now.Now-last.at < f.patience
}
