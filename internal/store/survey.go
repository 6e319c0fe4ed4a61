package store

import (
	"context"
	"fmt"
	"iter"
	"net"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/net/transport"
	"holdout/internal/voting"
)

// Answer is what a peer said when it was asked for an offer.
type Answer struct {
	peer cluster.Process
	offer
	refusal error
}

// peers asks the other stores what they have.
type peers struct {
	Environment
	layout  *cluster.Live
	self    cluster.Process
	network *transport.Network
	own     *sender // answers for the store's own previous database
}

// newPeers returns the peers of the store that own belongs to.
func newPeers(network *transport.Network, own *sender) *peers {
	return &peers{Environment: own.Environment, layout: own.layout, self: own.self, network: network, own: own}
}

// holders lists the other stores, of any site, that the layout gives some of the
// partitions. For no partitions it lists them all.
func (s *peers) holders(partitions cluster.PartitionSet) (found []cluster.Process) {
	c := s.layout.Current()
	for _, site := range c.Sites {
		for _, peer := range c.Stores(site.Name) {
			if peer != s.self && (partitions.Len() == 0 || c.PartitionsOf(peer).Intersect(partitions).Len() > 0) {
				found = append(found, peer)
			}
		}
	}
	return found
}

// possibleSources lists whom to ask for partitions: their holders or, once those have failed,
// every store. One that has lost them by the layout keeps them until a holder has them.
func (s *peers) possibleSources(partitions cluster.PartitionSet, failed bool) []cluster.Process {
	if failed {
		return s.holders(cluster.PartitionSet{})
	}
	return s.holders(partitions)
}

// askAll asks peers at once, and gives their answers as they come. An offer from before the index counts as a refusal.
func (s *peers) askAll(ctx context.Context, asked []cluster.Process, atLeast voting.Index) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan Answer, len(asked))
		for _, peer := range asked {
			go func() { answers <- s.ask(ctx, peer, atLeast) }()
		}
		for range asked {
			a := <-answers
			if a.refusal == nil && a.at.Index < atLeast {
				a.refusal = BehindError(a.at.Index, atLeast)
			}
			if !yield(a) {
				return
			}
		}
	}
}

// survey asks peers at once, until they have offered all the wanted partitions from
// an index on. It gives a mark that none of those offers is before, and the worst footing among them.
func (s *peers) survey(ctx context.Context, asked []cluster.Process, wanted cluster.PartitionSet, atLeast voting.Index) (lowest AppliedState, worst Reliability, err error) {
	lowest = AppliedState{Position: voting.Position{Index: latest}}
	var refusals []string
	for a := range s.askAll(ctx, asked, atLeast) {
		if a.refusal != nil {
			refusals = append(refusals, fmt.Sprintf("%s: %v", a.peer, a.refusal))
			continue
		}
		left := wanted.Without(a.partitions)
		if (left != wanted || left.Len() == 0) && a.at.Index < lowest.Index {
			lowest = a.at
		}
		if left != wanted {
			worst = max(worst, a.Reliability())
		}
		if wanted = left; left.Len() == 0 {
			return lowest, worst, nil
		}
	}
	return AppliedState{}, SourceDurable, errNoSource(wanted, atLeast, refusals)
}

func errNoSource(partitions cluster.PartitionSet, atLeast voting.Index, refusals []string) error {
	slices.Sort(refusals)
	return fmt.Errorf("no other site can supply %d of its partitions from index %d on; bring back one that holds them (%s)",
		partitions.Len(), atLeast, strings.Join(refusals, "; "))
}

// ask gets a peer's offer. The peer waits a moment if it is not yet at the index.
func (s *peers) ask(ctx context.Context, peer cluster.Process, index voting.Index) Answer {
	ctx, cancel := context.WithTimeout(ctx, s.tuning.copyStall)
	defer cancel()
	a := Answer{peer: peer}
	in, err := s.dial(ctx, peer)
	if err != nil {
		a.refusal = err
		return a
	}
	defer in.conn.Close()
	defer context.AfterFunc(ctx, func() { in.conn.Close() })()
	if a.refusal = in.send(askForOffer(index).encode()); a.refusal == nil {
		a.offer, a.refusal = in.receiveOffer()
	}
	return a
}

func (s *peers) dial(ctx context.Context, peer cluster.Process) (*stream, error) {
	if peer == s.self { // for its previous database
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			s.own.Serve(context.WithoutCancel(ctx), peer, far) // until the near end is closed
		}()
		return &stream{conn: near, patience: s.tuning.copyStall}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.tuning.copyStall)
	defer cancel()
	conn, err := s.network.Dial(ctx, peer)
	if err != nil {
		return nil, err
	}
	return &stream{conn: conn, patience: s.tuning.copyStall}, nil
}
