package lognode

import (
	"errors"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lognode/copies"
	"holdout/internal/lognode/postingquery"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

const (
	// maxPostingQueries bounds the queries that a log works on at once. A statement passes through the log's
	// memory, so it counts once more for each postingsPerQuery that it may have. Together they take about 1 GB at worst.
	maxPostingQueries = 4096
	postingsPerQuery  = 100
	// postingStepTimeout is how long a store may take over one step. By then the routes have passed over a store that has failed.
	postingStepTimeout = 2 * time.Second
)

// readPostings answers a query as of the position in a Fetch that is addressed to the gateway. It does not wait for the stores.
func (s *Server) readPostings(q *wire.PostingQuery, routes *copies.Routes, f wire.Fetch) {
	reply := func(answer *wire.Fetched, err error) {
		if err != nil {
			answer = &wire.Fetched{Failure: fmt.Sprintf("%s: %v", s.self, err)}
		}
		if answer != nil {
			answer.ID = f.ID
			send(s.net, f.ReplyTo, transport.Reads.Or(f.Heavy), answer)
		}
	}
	weight := int64(1)
	if q.Account != nil {
		weight += int64(min(q.Limit, wire.MaxPagePostings) / postingsPerQuery)
	}
	if s.postingQueries.Add(weight) > maxPostingQueries {
		s.postingQueries.Add(-weight)
		reply(nil, errors.New("overload: too many reads of postings are under way"))
		return
	}
	go func() {
		defer s.postingQueries.Add(-weight)
		reply(postingquery.Answer(postingStores{s, routes, f}, s.layout.Current().HashSecret, q))
	}()
}

// postingStores takes the steps of one query.
type postingStores struct {
	server *Server
	routes *copies.Routes
	fetch  wire.Fetch
}

func (p postingStores) Divide(partitions cluster.PartitionSet) []cluster.PartitionSet {
	return p.routes.DividePartitions(partitions)
}

// storeFor refuses a step that reads a partition whose copies disagree.
func (p postingStores) storeFor(step *wire.PostingStep) (cluster.Process, error) {
	if step.Partitions.Intersect(p.routes.Refused).Len() > 0 {
		return "", postingquery.ErrDisputed
	}
	for partition := range step.Partitions.All() {
		return p.routes.StoreOf(partition), nil
	}
	return p.routes.Stores[0], nil
}

func (p postingStores) Forward(step *wire.PostingStep) error {
	store, err := p.storeFor(step)
	if err == nil {
		p.fetch.Postings = step
		p.server.sendFetch(store, &p.fetch)
	}
	return err
}

func (p postingStores) Ask(steps []*wire.PostingStep) ([]*wire.Fetched, error) {
	questions := &p.server.questions
	pending := make([]<-chan any, len(steps))
	for i, step := range steps {
		store, err := p.storeFor(step)
		if err != nil {
			return nil, err
		}
		f := p.fetch
		f.ReplyTo, f.Postings = "", step
		f.ID, pending[i] = questions.Open(store)
		defer questions.Close(f.ID)
		p.server.sendFetch(store, &f)
	}
	timeout := time.NewTimer(postingStepTimeout)
	defer timeout.Stop()
	answers := make([]*wire.Fetched, len(steps))
	for i := range steps {
		select {
		case message := <-pending[i]:
			answers[i], _ = message.(*wire.Fetched)
		case <-timeout.C:
		}
		if answers[i] == nil {
			return nil, errors.New("no store answered in time")
		} else if answers[i].Failure != "" {
			return nil, errors.New(answers[i].Failure)
		}
	}
	return answers, nil
}
