package upstream

import (
	"bytes"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/reach"
	"holdout/internal/posting"
	"holdout/internal/wire"
)

func TestALookupThatLeadsIntoADisputedPartitionIsRefusedAlone(t *testing.T) {
	r := newRig(t)
	layout, block := r.Layout.Current(), posting.AppendKey(nil, 1)
	layout.Disputed.Add(cluster.PartitionOf(layout.HashSecret, block))
	lookup := r.handle("LOOKUP", "payment")
	lookup.call().Followed = [][]byte{block} // as its first round has left it
	r.Reads.Add(lookup)
	r.Reads.Add(r.handle("GET", "k"))
	r.Flush()
	read := lastSent[*wire.Read](r)
	if len(read.Keys) != 1 || string(read.Keys[0]) != "kk" {
		t.Fatalf("the leader is asked for %q", read.Keys)
	}
	r.confirmed = r.round
	r.Receive("ash/store-0", &wire.Fetched{ID: read.ID, Term: read.Term, At: 1, Slots: []uint32{0}, Values: [][]byte{nil}})
	if len(r.replies) != 2 || !bytes.Equal(r.replies[0].Text, reach.ReplyDisputed.Text) || r.replies[1].Kind != engine.Nil().Kind {
		t.Errorf("the replies are %v", r.replies)
	}
}
