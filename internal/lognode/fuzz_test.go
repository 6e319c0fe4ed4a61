package lognode

import (
	"math"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// FuzzPeer sends a running leader any message, as a gateway, a store or a log. An honest
// gateway's write must still be executed once. Voters' messages are fuzzed in package voting.
func FuzzPeer(f *testing.F) {
	senders := []cluster.Process{"nyc/gateway", "chi/store-0", "ash/log"}
	for _, m := range []wire.Message{
		&wire.Batch{Number: 1, Commands: []engine.Command{parse("TRANSFER id a b 5"), parse("CAPTURE id"), parse("SET k v PX 1")}},
		&wire.Batch{Number: 1, Confirmed: math.MaxUint64},
		&wire.Batch{Stream: 7, Number: math.MaxUint64, Commands: []engine.Command{parse("GET k")}},
		&wire.Register{Nonce: 1},
		&wire.Read{Keys: [][]byte{nil, {0xff}}},
		&wire.Read{Scan: &wire.Scan{From: math.MaxUint64, Limit: -1}},
		&wire.Hello{Echo: 1},
		&wire.Report{Applied: logpos.Position{Term: 9, Index: math.MaxUint64}, Times: engine.Times{Time: -1}, Flushed: math.MaxUint64, Serving: true},
		&wire.Fetched{At: math.MaxUint64, Slots: []uint32{9}, Values: [][]byte{{1}, nil}},
		&wire.Nominees{Keys: [][]byte{nil, {engine.NamespaceKey}, {engine.NamespaceAccount, 'a'}}},
		&wire.Voting{Message: protocol.Message{From: 2, To: 1, Body: &protocol.Heartbeat{Term: math.MaxUint64}}},
		&wire.LinkMark{Number: 1, Lane: 9, Padding: []byte{0}},
		&wire.LinkReport{Announced: 1, At: -1},
		&wire.Digested{Sums: []wire.Sums{{}}},
		&wire.Recall{Known: []logpos.Position{{Term: 9}, {Term: 1}}},
		&wire.Milestones{List: []wire.Milestone{{At: logpos.Position{Term: math.MaxUint64}, Wall: -1, Kind: "?", Text: "\xff"}}},
	} {
		for sender := range senders {
			f.Add(wire.Encode(m), uint8(sender))
		}
	}
	r := newRig(f, 1<<20, "chi")
	r.start(r.cluster.Processes()...)
	honest, hostile, writes := r.register(1), r.register(2), uint64(0)
	f.Fuzz(func(t *testing.T, frame []byte, sender uint8) {
		m, err := wire.Decode(frame)
		if err != nil {
			return
		}
		r.t = t
		defer func() { r.t = f }()
		if batch, ok := m.(*wire.Batch); ok && batch.Stream == 0 {
			batch.Stream, hostile = hostile, r.register(3+writes) // a stream's id cannot be guessed
		}
		r.logs["chi/log"].handle(senders[int(sender)%len(senders)], wire.Encode(m))
		writes++
		if reply := r.write(honest, writes, "INCRBY the-honest-gateway's-own-key 1"); reply.Int != int64(writes) {
			t.Fatalf("write %d got %+v", writes, reply)
		}
	})
}
