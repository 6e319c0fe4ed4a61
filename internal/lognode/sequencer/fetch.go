package sequencer

import (
	"bytes"
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/lognode/copies"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// rerouteAfter is how long a store that has lost its route may still take to answer. It covers
	// a round trip across a continent, so a change of routes alone does not make every fetch go out twice.
	rerouteAfter = 100 * time.Millisecond
	// A Fetch is repeated after firstTimeout, and then ever more rarely: the
	// store may be slow rather than deaf, and repeats would slow it further.
	firstTimeout = 300 * time.Millisecond
	lastTimeout  = 2 * time.Second

	// keysPerFetch is about the most that jobs put into one fetch, which one worker answers.
	keysPerFetch = 512
	// Fetches leave at one for each fetchGap, in bursts of up to fetchBurst. Beyond that, jobs wait
	// to share them. Otherwise the messages would grow as the batches times the stores.
	fetchGap, fetchBurst = 25 * time.Microsecond, time.Millisecond
)

// want is one record that a job has asked for. Its job is nil once that is over.
type want struct {
	job    *job
	number uint32 // among the job's records
}

func (w want) key() []byte { return w.job.fetched.Keys()[w.number] }

// partition spares a new hash for what is fetched most.
func (w want) partition(secret keyhash.Secret) cluster.Partition {
	if key := w.key(); len(key) == 0 || key[0] != engine.NamespaceID && key[0] != engine.NamespaceAccount {
		return cluster.PartitionOf(secret, key)
	}
	return cluster.PartitionOfHash(w.job.fetched.KeyedHash(w.number, secret))
}

// fetch is a question that has not been answered in full. A second copy may answer any part of it.
type fetch struct {
	store   cluster.Process
	routes  *copies.Routes // when it was first sent
	request *wire.Fetch
	wants   []want // one for each of its keys
	awaited int    // of those
	sentAt  voting.Time
	timeout time.Duration
	failed  bool
	inHope  bool // it has been waiting while no store served its partition, so it is probably lost
}

// arrival is a store's answer.
type arrival struct {
	from   cluster.Process
	answer *wire.Fetched
}

// lastAnswer is how far a store has got through the fetches.
type lastAnswer struct {
	id uint64
	at voting.Time
}

// ask begins a round. Jobs share their fetches, but for those whose records may be large.
func (s *Sequencer) ask(j *job, numbers []uint32) {
	if j.owed = len(numbers); j.keysPerRound > 0 {
		numbers = numbers[:min(len(numbers), j.keysPerRound)]
	}
	if j.queue.heavy || j.keysPerRound > 0 || j.fetched.Limits() != nil {
		s.sendFetches(s.appendWants(nil, j, numbers))
	} else {
		s.unsent = s.appendWants(s.unsent, j, numbers)
	}
}

func (s *Sequencer) appendWants(wants []want, j *job, numbers []uint32) []want {
	for _, number := range numbers {
		wants = append(wants, want{j, number})
	}
	s.countAwaited(j, len(numbers))
	return wants
}

// countAwaited changes the number of records that a job awaits, and the total that is held to a limit.
func (s *Sequencer) countAwaited(j *job, change int) {
	if j.awaited += change; j.parked {
		s.parkedKeys += change
	} else if !j.queue.heavy {
		s.fetchingKeys += change
	}
}

// sendShared holds back only while an answer is due, which brings another Step unless that store stalls.
func (s *Sequencer) sendShared() {
	if s.now.Now < s.sendAt && s.fetchingKeys > len(s.unsent) {
		if len(s.unsent) > 0 {
			s.wakeBy(s.sendAt + s.limits.ParkAfter)
		}
		return
	}
	before := s.nextFetch
	for wants := range slices.Chunk(s.unsent, keysPerFetch*len(s.now.Routes.Stores)) {
		s.sendFetches(wants)
	}
	s.sendAt = min(max(s.sendAt, s.now.Now-fetchBurst), s.now.Now) + time.Duration(s.nextFetch-before)*fetchGap
	s.unsent = slices.Delete(s.unsent, 0, len(s.unsent))
}

// sendFetches sends one to each store that answers for some of the keys.
func (s *Sequencer) sendFetches(wants []want) {
	keys, at := s.asking[:0], logpos.Index(0)
	for _, w := range wants {
		keys, at = append(keys, w.key()), max(at, w.job.asOf)
	}
	for _, share := range s.now.Routes.SplitBy(keys, func(slot int) cluster.Partition { return wants[slot].partition(s.secret) }) {
		request := &wire.Fetch{ID: s.nextFetch, At: at, Keys: share.Keys, Abridge: true, Heavy: wants[0].job.queue.heavy}
		f := &fetch{store: share.Store, routes: s.now.Routes, request: request, wants: make([]want, len(share.Keys)), awaited: len(share.Keys), sentAt: s.now.Now, timeout: firstTimeout}
		for i, slot := range share.Slots {
			w := wants[slot]
			if f.wants[i] = w; w.job.fetched.Limit(w.number) > 0 {
				request.Limits = append(append(request.Limits, make([]uint32, i-len(request.Limits))...), w.job.fetched.Limit(w.number))
			}
		}
		if request.Heavy {
			f.timeout = lastTimeout
		}
		s.fetches[request.ID] = f
		s.nextFetch++
		s.world.Send(share.Store, request)
	}
	clear(keys)
	s.asking = keys
}

func (s *Sequencer) takeArrived() {
	for _, a := range s.arrived {
		s.onFetched(a.from, a.answer)
	}
	s.arrived = slices.Delete(s.arrived, 0, len(s.arrived))
}

// onFetched heeds a refusal only from the store that was asked first.
func (s *Sequencer) onFetched(from cluster.Process, m *wire.Fetched) {
	f := s.fetches[m.ID]
	if f == nil {
		s.takeHoldsOfPayer(from, m)
		return
	}
	if from == f.store && !f.request.Heavy {
		s.lastAnswers[f.store] = lastAnswer{m.ID, s.now.Now}
	}
	switch keys := f.request.Keys; {
	case m.Failure == "" && !m.TooLarge && m.At >= f.request.At && m.Term <= s.term && sound(keys, m):
		s.take(f, m, s.doubtsAbout(from, f.routes))
	case from != f.store:
	case m.TooLarge && len(keys) > 1:
		for _, w := range f.wants {
			if w.job != nil {
				w.job.keysPerRound = len(keys) / 2
			}
		}
		s.closeFetch(f)
	default:
		f.failed = true // it is asked again at the next tick, not in a tight loop
	}
}

// slotOf is the place among the keys asked for of an answer's value number i.
func slotOf(m *wire.Fetched, i int) int {
	if m.Slots == nil {
		return i
	}
	return int(m.Slots[i])
}

// sound reports whether an answer has a sound record for each key that it speaks of.
func sound(keys [][]byte, m *wire.Fetched) bool {
	n := len(m.Values) - len(m.Keys)
	if m.Slots == nil && n != len(keys) || m.Slots != nil && n != len(m.Slots) {
		return false
	}
	for i, value := range m.Values[:n] {
		if slot := slotOf(m, i); slot >= len(keys) || !schema.Sound(keys[slot], value) {
			return false
		}
	}
	return schema.AllSound(m.Keys, m.Values[n:])
}

// take gives the jobs those records of an answer that they still wait for. The accounts of a
// hold are asked for at once, unless they came with it, so that no round waits for another store's.
func (s *Sequencer) take(f *fetch, m *wire.Fetched, doubts doubts) {
	n := len(m.Values) - len(m.Keys)
	extraKeys, extras := m.Keys, m.Values[n:]
	full := s.fetchedBytes > s.limits.FetchedBytes
	for i, value := range m.Values[:n] {
		slot := slotOf(m, i)
		j, number := f.wants[slot].job, f.wants[slot].number
		if j != nil && (j.done || !doubts.admit(j, f.request.Keys[slot])) {
			j = nil
		} else if j != nil && full && !j.first() {
			j.keysPerRound, j = len(f.wants), nil
		} else if j != nil {
			s.keep(j, number, value)
			j.owed--
		}
		for _, account := range schema.AccountsOfHold(f.request.Keys[slot], value) {
			came := len(extraKeys) > 0 && bytes.Equal(extraKeys[0], account)
			if j != nil && !j.queue.heavy {
				s.follow(j, account, extras, came && doubts.admit(j, account))
			}
			if came {
				extraKeys, extras = extraKeys[1:], extras[1:]
			}
		}
		s.closeWant(f, slot)
	}
}

// follow has j get the account of a hold, which is the first of the extras if it came.
func (s *Sequencer) follow(j *job, account []byte, extras [][]byte, came bool) {
	listed := len(j.fetched.Keys())
	switch number := j.fetched.Want(account); {
	case int(number) < listed:
	case came:
		s.keep(j, number, extras[0])
	default:
		numbers := s.supply(j, []uint32{number})
		s.unsent, j.owed = s.appendWants(s.unsent, j, numbers), j.owed+len(numbers)
	}
}

func (s *Sequencer) keep(j *job, number uint32, value []byte) {
	j.fetched.Set(number, value)
	j.fetchedBytes, j.changed = j.fetchedBytes+len(value), true
	s.fetchedBytes += len(value)
}

func (s *Sequencer) closeWant(f *fetch, slot int) {
	j := f.wants[slot].job
	if j == nil {
		return
	}
	f.wants[slot].job = nil
	if f.awaited--; f.awaited == 0 {
		delete(s.fetches, f.request.ID)
	}
	if s.countAwaited(j, -1); j.awaited == 0 && !j.queue.heavy {
		s.answered = append(s.answered, j)
	}
}

// closeFetch gives up what has not come. Its jobs ask for that again.
func (s *Sequencer) closeFetch(f *fetch) {
	for slot := range f.wants {
		s.closeWant(f, slot)
	}
}

// chaseFetches repeats overdue fetches, or closes them so that their jobs ask another store.
func (s *Sequencer) chaseFetches() {
	for _, id := range slices.Sorted(maps.Keys(s.fetches)) {
		f := s.fetches[id]
		waited := s.now.Now - f.sentAt
		p := cluster.PartitionOf(s.secret, f.request.Keys[0])
		rerouted, uncovered := s.now.Routes.StoreOf(p) != f.store, s.now.Routes.Uncovered.Has(p)
		f.inHope = f.inHope || uncovered
		switch {
		case f.failed:
			s.closeFetch(f)
		case rerouted && waited >= rerouteAfter:
			s.cancel(f)
			s.closeFetch(f)
		case f.inHope && !uncovered && !rerouted: // its store is back, so the pauses that grew in its absence end
			f.sentAt, f.inHope = s.now.Now, false
			if !f.request.Heavy {
				f.timeout = firstTimeout
			}
			s.world.Send(f.store, f.request)
		case waited >= f.timeout && !s.stillComing(f):
			f.sentAt, f.timeout = s.now.Now, min(2*f.timeout, lastTimeout)
			s.world.Send(f.store, f.request)
		}
	}
}

func (s *Sequencer) cancel(f *fetch) {
	s.world.Send(f.store, &wire.Cancel{IDs: []uint64{f.request.ID}})
}

// Close cancels the fetches that are under way, at the end of the term.
func (s *Sequencer) Close() {
	s.takeArrived()
	for _, id := range slices.Sorted(maps.Keys(s.fetches)) {
		s.cancel(s.fetches[id])
	}
}

// stillComing reports whether the store is working through earlier fetches.
func (s *Sequencer) stillComing(f *fetch) bool {
	last, ok := s.lastAnswers[f.store]
	return ok && last.id < f.request.ID && s.now.Now-last.at < f.timeout
}
