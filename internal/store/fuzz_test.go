package store

import (
	"holdout/internal/logpos"
	"math"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// FuzzPeer has a running store's own log send it two messages. Whatever they
// say, the store must go on answering, if only to refuse, and stop cleanly.
func FuzzPeer(f *testing.F) {
	const entries = 3
	all := cluster.PartitionSet{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	next := func(effects ...engine.Effect) *wire.Apply {
		return &wire.Apply{Base: db.Genesis, Partitions: all, Prev: logpos.Position{Term: 2, Index: db.Genesis + entries}, Entries: []wire.Applied{
			{Position: logpos.Position{Term: 2, Index: db.Genesis + entries + 1}, Times: engine.Times{Time: -1}, Effects: effects},
		}}
	}
	seeds := []wire.Message{
		next(engine.Effect{Key: storetest.Universe[0], Value: []byte("x"), Due: 1}, engine.Effect{Key: storetest.Universe[1], Due: math.MaxInt64}),
		next(engine.Effect{Value: []byte{}, Due: -1}, engine.Effect{}),
		&wire.Apply{Base: math.MaxUint64, Unwanted: math.MaxUint64},
		&wire.Fetch{At: 2, Exact: true, Keys: [][]byte{storetest.Universe[0], nil}, Slots: []uint32{7}},
		&wire.Fetch{ReplyTo: "atlantis/gateway", At: math.MaxUint64},
		&wire.Fetch{Scan: &wire.Scan{From: math.MaxUint64, Limit: -1}},
		&wire.Nominate{Partitions: all, Until: math.MaxInt64, Limit: math.MaxInt},
		&wire.Nominate{Partitions: all, Until: -1, Limit: -1},
		&wire.Digest{ID: 1, At: db.Genesis + entries, Partitions: all, RestPerWork: math.MaxInt},
		&wire.Digest{At: math.MaxUint64, RestPerWork: -1},
	}
	f.Add(wire.Encode(&wire.Digest{ID: 1, At: db.Genesis + entries, Partitions: cluster.PartitionSet{1}}),
		wire.Encode(&wire.Outvoted{ID: 1, Losses: []wire.Loss{{Majority: []cluster.Process{"two/store-0", "atlantis/log", ""}}, {Partition: 255}}}))
	for n, m := range seeds {
		f.Add(wire.Encode(seeds[n%2]), wire.Encode(m))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		if !decodes(first) || !decodes(second) {
			return
		}
		r := newRig(t)
		r.log("one").silent.Store(true)
		s := r.start("one/store-0")
		s.receive(t.Context(), s.ownLog(), wire.Encode(r.Apply(db.Genesis, r.Churn(entries))))
		s.await(r.Last())
		for _, frame := range [][]byte{first, second} {
			// All but the log's own messages come from a peer that does not listen for the answer.
			s.receive(t.Context(), s.ownLog(), onlyIf[*wire.Apply](frame))
			s.receive(t.Context(), "two/log", onlyIf[*wire.Nominate](frame))
			s.receive(t.Context(), "two/log", onlyIf[*wire.Digest](frame))
			s.receive(t.Context(), "two/log", onlyIf[*wire.Outvoted](frame))
			if m, _ := wire.Decode(frame); onlyIf[*wire.Fetch](frame) != nil && m.(*wire.Fetch).ReplyTo != s.ownLog() {
				s.receive(t.Context(), "two/log", frame)
			}
			r.eventually("the store has taken the message", func() bool {
				return len(s.applier.applies)+len(s.fetches)+len(s.prefetches)+len(s.keyExpiryRequests) == 0
			})
		}
		s.fetch(wire.Fetch{Keys: storetest.Universe[:10]}) // it must still answer or refuse
	})
}

func decodes(frame []byte) bool {
	_, err := wire.Decode(frame)
	return err == nil
}

func onlyIf[M wire.Message](frame []byte) []byte {
	m, _ := wire.Decode(frame)
	if _, ok := m.(M); !ok {
		return nil
	}
	return frame
}
