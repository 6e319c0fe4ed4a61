package sequencer

import (
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/lognode/copies"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

const (
	// fewHolds make a page that a store reads on its workers for short requests. It is also the most nominees of one page.
	fewHolds = 200
	// manyHolds are asked for if that page was full. A payer with more at one store waits for the sweep of all holds.
	manyHolds = 4096
	// maxHoldsAsked of one store bounds the searches under way, by their limits.
	maxHoldsAsked = 64 << 10
	maxPayers     = 4096
	// payerPatience is for how long a payer is remembered after its last command, and a search waits for its answers.
	payerPatience = 3 * time.Second
)

// payers has a watermark for each account on whose holds a command has lately depended while the sweep was behind.
// So a backlog of other payers' holds delays that command by one search of the stores' index of open holds by payer.
//
// Invariant: as for the sweep's watermark, only proof moves one. That is a whole list of the payer's
// open holds in every partition, with each hold that it passes over in the log as a nominee.
type payers struct {
	byName    map[string]*payer
	turns     []*payer       // the one that was searched longest ago is first
	searches  []*payerSearch // under way
	questions map[uint64]payerQuestion
}

type payer struct {
	name            string
	through         engine.Time // on the clock of the holds; none of its open holds is due by then
	limit           int         // of the next search
	neededAt, askAt voting.Time
}

// payerSearch asks every store for one payer's holds. It has a sweep to itself, with one proof.
type payerSearch struct {
	sweep
	payer      *payer
	routes     *copies.Routes
	limit      int
	unanswered int
}

type payerQuestion struct {
	search *payerSearch
	store  cluster.Process
}

// payerIsSwept is asked by the executor while holds may be overdue. It notes the payer, so that the command's next attempt can be decided.
func (s *Sequencer) payerIsSwept(name []byte) bool {
	all := &s.payers
	p := all.byName[string(name)]
	if p == nil {
		// Before format.Sixth a store may read such a page in one piece, however long that takes.
		if s.now.Format < format.Sixth || len(all.turns) >= maxPayers {
			return false
		}
		if all.byName == nil {
			all.byName, all.questions = map[string]*payer{}, map[uint64]payerQuestion{}
		}
		p = &payer{name: string(name), limit: fewHolds}
		all.byName[p.name], all.turns = p, slices.Insert(all.turns, 0, p)
	}
	p.neededAt = s.now.Now
	return p.through >= s.overdueBefore()
}

// watchPayers takes in the proofs that have become complete, and renews each watermark before it is too old to decide a command.
func (s *Sequencer) watchPayers(sweepIsBehind bool) {
	all, room := &s.payers, maxHoldsAsked
	if len(all.turns)+len(all.searches) == 0 {
		return
	}
	isOver := func(w *payerSearch) bool {
		return !w.busy() && (w.unanswered == 0 || s.now.Now-w.proofs[0].askedAt > payerPatience)
	}
	maps.DeleteFunc(all.questions, func(_ uint64, q payerQuestion) bool { return isOver(q.search) })
	all.searches = slices.DeleteFunc(all.searches, func(w *payerSearch) bool {
		if !isOver(w) {
			room -= w.limit
		} else if w.unanswered == 0 {
			w.payer.through = max(w.payer.through, w.proofs[0].through)
		}
		return isOver(w)
	})

	mayAsk := sweepIsBehind && !s.now.Frozen && s.now.Routes.Uncovered.Len() == 0
	renewBy := s.holdsDueBy() + engine.Time(nominateEvery)
	var asked []*payer
	all.turns = slices.DeleteFunc(all.turns, func(p *payer) bool {
		if s.now.Now-p.neededAt > payerPatience {
			delete(all.byName, p.name)
			return true
		}
		if !mayAsk || p.through >= renewBy || s.now.Now < p.askAt || p.limit > room {
			return false
		}
		s.askForHoldsOf(p)
		room, asked = room-p.limit, append(asked, p)
		return true
	})
	all.turns = append(all.turns, asked...)
}

// askForHoldsOf may prove something of the near future, since a hold that is yet to be made lasts for a while.
func (s *Sequencer) askForHoldsOf(p *payer) {
	routes := s.now.Routes
	w := &payerSearch{payer: p, routes: routes, limit: p.limit}
	w.holds, w.proofs = true, []proof{{askedAt: s.now.Now, through: min(s.holdsDueBy()+engine.Time(engine.ShortestHold), s.storesKnowHoldsThrough())}}
	account := append([]byte{engine.NamespaceAccount}, p.name...)
	unasked := cluster.AllPartitions()
	for _, store := range routes.Stores {
		step := &wire.PostingStep{Kind: wire.StepHolds, Partitions: routes.PartitionsOf(store), Account: account, Limit: w.limit}
		s.world.Send(store, &wire.Fetch{ID: s.nextFetch, At: routes.Applied, Postings: step})
		s.payers.questions[s.nextFetch], unasked = payerQuestion{w, store}, unasked.Without(step.Partitions)
		s.nextFetch++
		w.unanswered++
	}
	if unasked.Len() > 0 {
		w.voidProofs()
	}
	s.payers.searches, p.askAt = append(s.payers.searches, w), s.now.Now+nominateTimeout
}

// takeHoldsOfPayer ignores an answer that is not to such a question.
func (s *Sequencer) takeHoldsOfPayer(from cluster.Process, m *wire.Fetched) {
	q, ok := s.payers.questions[m.ID]
	if !ok || from != q.store {
		return
	}
	delete(s.payers.questions, m.ID)
	w, p := q.search, q.search.payer
	w.unanswered--
	if m.Failure != "" || m.Postings == nil || m.At < w.routes.Applied || m.Term > s.term || len(m.Keys) != len(m.Values) ||
		!schema.AllSound(m.Keys, m.Values) || s.doubtsAbout(from, w.routes).any {
		w.voidProofs()
		return
	}
	s.nominateDueHolds(w, m.Keys, m.Values)
	switch whole := len(m.Keys) < w.limit && !m.Postings.More; {
	case !whole && w.limit < manyHolds:
		w.voidProofs()
		p.limit, p.askAt = manyHolds, s.now.Now
	case !whole:
		w.voidProofs()
		p.askAt = s.now.Now + payerPatience
	case w.unanswered == 0 && w.proofs[0].through != 0:
		p.askAt = min(p.askAt, s.now.Now+nominateEvery)
	}
}

// nominateDueHolds runs them ahead of the sweep's backlog. The proof ends before the first hold that it leaves open.
func (s *Sequencer) nominateDueHolds(w *payerSearch, keys, records [][]byte) {
	var nominees [][]byte
	for i, key := range keys {
		switch hold := (engine.Effect{Key: key, Value: records[i], Due: schema.DueOf(key, records[i])}); {
		case hold.Due == 0:
		case hold.Due <= s.holdsDueBy() && len(nominees) < fewHolds && logentry.Urgent(hold) && !s.executor.ExpiryPaused():
			nominees = append(nominees, key)
		default:
			w.proofs[0].through = min(w.proofs[0].through, hold.Due-1)
		}
	}
	if len(nominees) > 0 {
		w.running++
		s.enqueue(0, &job{queue: &queue{sweep: &w.sweep}, nominees: nominees, bytes: engine.Sweep(nominees).Size()})
	}
}
