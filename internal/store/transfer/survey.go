package transfer

import (
	"context"
	"fmt"
	"iter"
	"net"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
)

// Answer is what a peer said when it was asked for an offer.
type Answer struct {
	Peer cluster.Process
	Offer
	Refusal error
}

// Peers asks the other stores what they have.
type Peers struct {
	storeconf.Environment
	layout  *cluster.Live
	self    cluster.Process
	network *transport.Network
	own     *Sender // answers for the store's own previous database
}

// NewPeers returns the peers of the store that own belongs to.
func NewPeers(network *transport.Network, own *Sender) *Peers {
	own.routes.peers = &Peers{Environment: own.Environment, layout: own.layout, self: own.self, network: network, own: own}
	return own.routes.peers
}

// Holders lists the other stores, of any site, that the layout gives some of the
// partitions. For no partitions it lists them all.
func (s *Peers) Holders(partitions cluster.PartitionSet) (found []cluster.Process) {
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

// PossibleSources lists whom to ask for partitions: their holders or, once those have failed,
// every store. One that has lost them by the layout keeps them until a holder has them.
func (s *Peers) PossibleSources(partitions cluster.PartitionSet, failed bool) []cluster.Process {
	if failed {
		return s.Holders(cluster.PartitionSet{})
	}
	return s.Holders(partitions)
}

// AskAll asks peers at once, and gives their answers as they come. An offer from before the index counts as a refusal.
func (s *Peers) AskAll(ctx context.Context, asked []cluster.Process, atLeast logpos.Index) iter.Seq[Answer] {
	return s.askAll(ctx, asked, askForOffer(atLeast))
}

func (s *Peers) askAll(ctx context.Context, asked []cluster.Process, q request) iter.Seq[Answer] {
	return func(yield func(Answer) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		answers := make(chan Answer, len(asked))
		for _, peer := range asked {
			go func() { answers <- s.ask(ctx, peer, q) }()
		}
		for range asked {
			a := <-answers
			if a.Refusal == nil && a.At.Index < q.since {
				a.Refusal = db.BehindError(a.At.Index, q.since)
			}
			if !yield(a) {
				return
			}
		}
	}
}

// Survey asks peers at once, until they have offered all the wanted partitions from
// an index on. It gives an applied state that none of those offers is before.
func (s *Peers) Survey(ctx context.Context, asked []cluster.Process, wanted cluster.PartitionSet, atLeast logpos.Index) (lowest db.AppliedState, err error) {
	lowest = db.AppliedState{Position: logpos.Position{Index: db.Latest}}
	var refusals []string
	for a := range s.AskAll(ctx, asked, atLeast) {
		if a.Refusal != nil {
			refusals = append(refusals, fmt.Sprintf("%s: %v", a.Peer, a.Refusal))
			continue
		}
		left := wanted.Without(a.Partitions)
		if (left != wanted || left.Len() == 0) && a.At.Index < lowest.Index {
			lowest = a.At
		}
		if wanted = left; left.Len() == 0 {
			return lowest, nil
		}
	}
	return db.AppliedState{}, errNoSource(wanted, atLeast, refusals)
}

func errNoSource(partitions cluster.PartitionSet, atLeast logpos.Index, refusals []string) error {
	err := fmt.Errorf("no other site can supply %d of its partitions from index %d on", partitions.Len(), atLeast)
	if len(refusals) == 0 { // so there is nobody to bring back
		return err
	}
	slices.Sort(refusals)
	return fmt.Errorf("%w; bring back one that holds them (%s)", err, strings.Join(refusals, "; "))
}

// ask gets a peer's offer. The peer waits a moment if it is not yet at the index.
func (s *Peers) ask(ctx context.Context, peer cluster.Process, q request) Answer {
	ctx, cancel := context.WithTimeout(ctx, s.Tuning.CopyStall)
	defer cancel()
	a := Answer{Peer: peer}
	in, err := s.dial(ctx, peer)
	if err != nil {
		a.Refusal = err
		return a
	}
	defer in.conn.Close()
	defer context.AfterFunc(ctx, func() { in.conn.Close() })()
	if a.Refusal = in.send(q.encode()); a.Refusal == nil {
		a.Offer, a.Refusal = in.receiveOffer()
	}
	return a
}

func (s *Peers) dial(ctx context.Context, peer cluster.Process) (*stream, error) {
	if peer == s.self { // for its previous database
		near, far := net.Pipe()
		go func() {
			defer far.Close()
			s.own.Serve(context.WithoutCancel(ctx), peer, far) // until the near end is closed
		}()
		return &stream{conn: near, timeout: s.Tuning.CopyStall}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.Tuning.CopyStall)
	defer cancel()
	conn, err := s.network.Dial(ctx, peer)
	if err != nil {
		return nil, err
	}
	return &stream{conn: conn, timeout: s.Tuning.CopyStall}, nil
}
