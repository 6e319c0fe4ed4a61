package store

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// offer is a peer's word that it can supply some partitions.
type offer struct {
	peer       cluster.Process
	partitions cluster.PartitionSet
	at         mark
	refusal    error
}

// survey asks the stores of all other sites at once for the wanted partitions,
// and picks one source for each. Those that answer first are the nearest, and
// win unless they have let us down before. If some partition is not to be had,
// the error says why, and the offers cover the rest.
func (f *follower) survey(ctx context.Context, wanted cluster.PartitionSet, atLeast voting.Index) ([]offer, error) {
	ctx, cancel := context.WithTimeout(ctx, f.tuning.copyStall)
	defer cancel()
	answers, asked := f.askPeers(ctx, wanted, atLeast)

	var chosen, reserve []offer
	var refusals []string
	choose := func(o offer) {
		if o.partitions = o.partitions.Intersect(wanted); o.partitions.Len() > 0 {
			chosen, wanted = append(chosen, o), wanted.Without(o.partitions)
		}
	}
	for ; asked > 0 && wanted.Len() > 0; asked-- {
		switch o := <-answers; {
		case o.refusal != nil:
			refusals = append(refusals, fmt.Sprintf("%s: %v", o.peer, o.refusal))
		case f.failures[o.peer] > 0:
			reserve = append(reserve, o)
		default:
			choose(o)
		}
	}
	slices.SortStableFunc(reserve, func(a, b offer) int { return f.failures[a.peer] - f.failures[b.peer] })
	for _, o := range reserve {
		choose(o)
	}
	if wanted.Len() == 0 {
		f.unsupplied = 0
		return chosen, nil
	}
	f.unsupplied++
	slices.Sort(refusals)
	return chosen, fmt.Errorf("no other site can supply %d of its partitions from index %d on; bring back one that holds them (%s)",
		wanted.Len(), atLeast, strings.Join(refusals, "; "))
}

// askPeers gives a channel that will get one answer for each peer asked.
func (s *Server) askPeers(ctx context.Context, wanted cluster.PartitionSet, atLeast voting.Index) (<-chan offer, int) {
	var peers []offer
	for _, site := range s.layout.Current().Sites {
		for _, peer := range s.layout.Current().Stores(site.Name) {
			if shared := s.layout.Current().PartitionsOf(peer).Intersect(wanted); peer != s.self && shared.Len() > 0 {
				peers = append(peers, offer{peer: peer, partitions: shared})
			}
		}
	}
	answers := make(chan offer, len(peers))
	for _, o := range peers {
		go func() {
			o.refusal = s.request(ctx, o.peer, copyRequest{o.partitions, atLeast, true}, func(_ *stream, at mark) error {
				o.at = at
				return nil
			})
			answers <- o
		}()
	}
	return answers, len(peers)
}

// request opens a stream to a peer and, if the peer agrees, hands it to use.
func (s *Server) request(ctx context.Context, peer cluster.Process, q copyRequest, use func(*stream, mark) error) error {
	dialling, cancel := context.WithTimeout(ctx, s.tuning.copyStall)
	conn, err := s.network.Dial(dialling, peer)
	cancel()
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()

	in := &stream{conn: conn, patience: s.tuning.copyStall}
	if err := in.send(q.encode()); err != nil {
		return err
	}
	frame, err := in.receive()
	if err != nil {
		return err
	}
	at, err := decodeOffer(frame)
	if err != nil {
		return err
	}
	if at.Index < q.atLeast {
		return fmt.Errorf("it offers index %d, behind %d", at.Index, q.atLeast)
	}
	return use(in, at)
}
