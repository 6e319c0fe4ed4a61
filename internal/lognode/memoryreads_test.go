package lognode

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/lab/simtest"
	"holdout/internal/lognode/hedge"
	"holdout/internal/lognode/resident"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/wire"
)

// answersTo sends the leader one read, and gives the answers once they have all its keys.
func (b *bank) answersTo(read wire.Read) (answers []*wire.Fetched) {
	b.t.Helper()
	lacking := 0
	b.ask(transport.Reads.Or(read.Heavy), func() wire.Message {
		b.reads, answers, lacking = b.reads+1, nil, len(read.Keys)
		read.ID, read.Term = b.reads, b.leader().standing().Term
		return &read
	}, func(m wire.Message) bool {
		if f, ok := m.(*wire.Fetched); ok && f.ID == b.reads && f.Failure == "" {
			answers, lacking = append(answers, f), lacking-len(f.Slots)
		}
		return lacking == 0
	})
	return answers
}

func (b *bank) expectAvailable(account string, want int64) {
	b.t.Helper()
	if reply, _ := b.read("BALANCE " + account); len(reply.Items) != 1 || len(reply.Items[0].Items) != 2 || reply.Items[0].Items[0].Int != want {
		b.t.Fatalf("the balance of %s is %v, want %d", account, reply, want)
	}
}

func keysOf(lines ...string) [][]byte {
	var commands []engine.Command
	for _, line := range lines {
		commands = append(commands, parse(line))
	}
	return engine.Named(commands).Keys()
}

func TestTheLeaderAnswersForAccountsAsAStoreWould(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newBank(t, nil, "ash")
		b.awaitWarm()
		b.batch("OPEN alice 100", "OPEN bob 0", "HOLD h alice bob 20", "INCRBY short 7", "INCRBY long 1234567890")
		read := wire.Read{Keys: keysOf("GET long", "BALANCE alice nobody", "GET short", "BALANCE bob"), Limits: []uint32{0, 0, 0, 100}}
		merged := func(answers []*wire.Fetched) wire.Fetched {
			all := wire.Fetched{At: answers[0].At, Term: answers[0].Term, Mark: answers[0].Mark, Times: answers[0].Times, Values: make([][]byte, len(read.Keys))}
			for _, f := range answers {
				if f.At != all.At || f.Term != all.Term || f.Mark != all.Mark || f.Times != all.Times || f.Present != answers[0].Present {
					t.Fatalf("one read got %+v and %+v", answers[0], f)
				}
				for i, slot := range f.Slots {
					all.Values[slot] = f.Values[i]
				}
			}
			return all
		}
		light := b.answersTo(read)
		if !reflect.DeepEqual(light[0].Slots, []uint32{1, 2, 4}) && !reflect.DeepEqual(light[len(light)-1].Slots, []uint32{1, 2, 4}) {
			t.Fatalf("the accounts did not come in an answer of their own: %+v", light[0])
		}
		read.Heavy = true // which goes to the stores whole
		if got, want := merged(light).Values, merged(b.answersTo(read)).Values; !reflect.DeepEqual(got, want) {
			t.Fatalf("the records are %q, and the stores have %q", got, want)
		}
		b.requireNoMismatch()
	})
}

func TestEachBalanceShowsTheLastPaymentThroughFailovers(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		b := newBank(t, nil, "ash", "chi", "dal")
		b.batch("OPEN alice 100", "OPEN bob 0")
		paid := 0
		for range 3 {
			b.awaitWarm()
			leader := b.leader()
			for range 10 {
				paid++
				b.expect(fmt.Sprintf("TRANSFER t%d alice bob 1", paid), 100-paid)
				b.expectAvailable("bob", int64(paid))
			}
			b.requireNoMismatch()
			checked := leader.memory.status().Checked
			b.expectAvailable("alice", int64(100-paid))
			b.await("a store has confirmed the read", func() bool { return leader.memory.status().Checked > checked })
			b.stop(leader.self)
			b.expectAvailable("bob", int64(paid))
			b.start(leader.self)
			b.await("three sites vote", func() bool { p, _ := b.leader().voter.watch(); return p.voters == 3 })
		}
	})
}

func TestTheStoresAnswerForAMemoryThatCannot(t *testing.T) {
	for name, spoil := range map[string]func(*Server){
		"it is empty":            func(s *Server) { s.memory.Exclude(cluster.AllPartitions()) },
		"it has missed a layout": func(s *Server) { plantAmnesia(s); s.memory.heeded.Store(nil) },
	} {
		t.Run(name, func(t *testing.T) {
			simtest.Run(t, func(t *testing.T) {
				b := newBank(t, nil, "ash")
				b.batch("OPEN alice 100")
				b.awaitWarm()
				spoil(b.leader())
				b.expectAvailable("alice", 100)
			})
		})
	}
}

func TestAReadWaitsOnlyBrieflyForAMemoryThatHasStopped(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		running := newBank(t, nil, "ash").leader()
		stopped := &Server{clock: running.clock, memory: &memory{Cache: resident.New(keyhash.Secret{}, 1<<20)}}
		stopped.memory.Reset(logpos.Position{Term: 1, Index: 10})
		var asked []logpos.Index
		hedger := hedge.New(running.self, running.stores.routes.Load, func(_ cluster.Process, f *wire.Fetch) {
			if len(f.Keys) > 0 {
				asked = append(asked, f.At)
			}
		})
		for _, at := range []logpos.Index{11, 11 + mostEntriesBehind} {
			fetch := &wire.Fetch{At: at, Exact: true, Keys: keysOf("BALANCE alice")}
			stopped.readFromMemory(routedRead{fetch: fetch, at: logpos.Position{Term: 1, Index: at}, routes: running.stores.routes.Load(), hedger: hedger})
		}
		for ticks, want := range [][]logpos.Index{{15}, {15}, {15, 11}, {15, 11}} {
			if !slices.Equal(asked, want) {
				t.Fatalf("after %d ticks the stores have been asked at %v, want %v", ticks, asked, want)
			}
			stopped.passOnLateReads()
		}
	})
}
