// Package postingquery answers a gateway's query for postings, by asking the stores of one site in steps.
//
// The postings of a statement lie in other partitions than its index, and a time does not say which partition has
// its postings. A gateway would pay a round trip across the network for each step, so the log takes them for it.
// All steps are read at one position. The last step of a page of the feed goes
// from its store straight to the gateway, so the bulk of the feed never passes through the log.
package postingquery

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

// Stores are those of one site, as of one position.
type Stores interface {
	// Divide splits some partitions into those that one store each answers for.
	Divide(cluster.PartitionSet) []cluster.PartitionSet
	// Ask has each step answered by the store of its partitions, all at the same time. No answer is a failure.
	Ask(steps []*wire.PostingStep) ([]*wire.Fetched, error)
	// Forward has the store of a step answer the gateway.
	Forward(step *wire.PostingStep) error
}

// ErrDisputed is what Stores gives for a step that reads a partition whose copies disagree.
var ErrDisputed = errors.New("the copies of a partition disagree")

// Answer gives the answer that the caller must send to the gateway, or nil if a store is to send it.
func Answer(stores Stores, secret keyhash.Secret, q *wire.PostingQuery) (*wire.Fetched, error) {
	s := &search{stores: stores, secret: secret, query: *q, bound: posting.Cursor{Time: uint64(max(q.Time, 0)), Number: q.Number}}
	s.query.Limit = min(q.Limit, wire.MaxPagePostings)
	var page *wire.PostingPage
	var record []byte
	var keys, records [][]byte
	var err error
	switch {
	case (q.Past || q.Holds || q.Account != nil) && !posting.IsListKey(q.Account), (q.Past || q.Holds) && posting.IsRefKey(q.Account):
		err = errors.New("the key of a statement is not that of an account")
	case q.Holds:
		page, keys, records, err = s.openHolds()
	case q.Past:
		page, record, err = s.pastAccount()
	case q.Account != nil:
		page, err = s.statement()
	case q.ByNumber:
		page, err = s.afterNumber()
	case q.Backward:
		page, err = s.backward()
	default:
		page, err = s.forward()
	}
	if errors.Is(err, ErrDisputed) {
		page = &wire.PostingPage{Status: wire.PageDisputed}
		if err = nil; s.at == nil {
			err = s.load()
		}
	}
	if page == nil || err != nil {
		return nil, err
	}
	at := s.at
	answer := &wire.Fetched{At: at.At, Term: at.Term, Mark: at.Mark, Times: at.Times, Present: at.Present, Postings: page, Keys: keys, Values: records}
	if record != nil {
		answer.Keys, answer.Values = [][]byte{q.Account}, [][]byte{record}
	}
	return answer, nil
}

// search is the work on one query.
type search struct {
	stores Stores
	secret keyhash.Secret
	query  wire.PostingQuery
	bound  posting.Cursor

	at     *wire.Fetched     // any store's answer, for its position; nil before the first step
	probed map[uint64]*probe // by number; nil for a posting that is not kept
}

// probe is what a search needs to know of a posting.
type probe struct {
	time     uint64
	previous uint64 // the time of the posting before it
}

func (s *search) times() engine.Times { return s.at.Times }

func (s *search) ask(steps ...*wire.PostingStep) ([]*wire.Fetched, error) {
	answers, err := s.stores.Ask(steps)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(answers, func(a *wire.Fetched) bool { return a.Postings == nil }) {
		return nil, errors.New("a store has answered without postings")
	}
	s.at = answers[0]
	return answers, nil
}

func only(p cluster.Partition) (set cluster.PartitionSet) {
	set.Add(p)
	return set
}

// pick visits those of some postings that are kept, in any order. The numbers must rise, and may be none.
func (s *search) pick(numbers []uint64, visit func(span wire.PostingSpan) error) error {
	var partitions cluster.PartitionSet
	for _, number := range numbers {
		partitions.Add(cluster.PartitionOfPosting(number))
	}
	var steps []*wire.PostingStep
	for _, share := range s.stores.Divide(partitions) {
		step := &wire.PostingStep{Kind: wire.StepPick, Partitions: share}
		for _, number := range numbers {
			if share.Has(cluster.PartitionOfPosting(number)) {
				step.Numbers = append(step.Numbers, number)
			}
		}
		steps = append(steps, step)
	}
	if len(steps) == 0 { // any store can tell the position
		steps = append(steps, &wire.PostingStep{Kind: wire.StepPick})
	}
	answers, err := s.ask(steps...)
	for _, a := range answers {
		for _, span := range a.Postings.Spans {
			if _, givenUp := a.Gaps.Find(span.First); !givenUp { // a gap consists of whole blocks
				err = cmp.Or(err, visit(span))
			}
		}
	}
	return err
}

// decode visits the postings of a span from StepPick.
func decode(span wire.PostingSpan, visit func(*posting.Posting)) error {
	var d posting.Decoder
	for d.Reset(span.Block); d.Next(); {
		visit(&d.Posting)
	}
	if d.Err() != nil {
		return fmt.Errorf("a store has sent a malformed block for posting %d: %w", span.First, d.Err())
	}
	return nil
}

// seek gives the number of the first kept posting whose time is not before a given one, or else that of the next posting to be made.
func (s *search) seek(time uint64) (uint64, error) {
	number := s.times().Postings + 1
	if number == s.firstNumber() || time > s.times().PostingTime {
		return number, nil
	}
	var steps []*wire.PostingStep
	for _, share := range s.stores.Divide(partitionsOf(s.firstNumber(), s.times().Postings)) {
		steps = append(steps, &wire.PostingStep{Kind: wire.StepSeek, Partitions: share, Time: time})
	}
	answers, err := s.ask(steps...)
	for _, a := range answers {
		for _, found := range a.Postings.Numbers {
			number = min(number, found)
		}
	}
	return s.seekAmongGaps(time, number), err
}

// highestNumber is more than any cluster will reach. A bound with a higher one stands for the end of its millisecond.
const highestNumber = math.MaxInt64 >> 10
