package oracle

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/load"
)

func TestMain(m *testing.M) { demotest.MainOfOneCluster(m) }

// Each bug is planted at one gateway of a real cluster. The named checks must all
// catch it: those in during while the load runs, and those in atEnd by the verdict.
func TestPlantedBugsAreCaught(t *testing.T) {
	d := demotest.Start(t, "--no-delay", "--stores", "1")
	for _, bug := range []struct {
		name          string
		lie           lie
		during, atEnd []finder
	}{
		{"one lost write", loseOneTransfer(), []finder{{Durable, "replay"}}, nil},
		{"one lost write whose id is kept", loseOneMovement(), []finder{{Linearizable, "ledger"}}, []finder{{Durable, "audit"}}},
		{"one doubled write", doubleOneTransfer(), []finder{{Linearizable, "ledger"}}, []finder{{Durable, "audit"}}},
		{"doubled INCR", doubleIncrements, []finder{{Linearizable, "tickets"}, {Linearizable, "Porcupine"}}, nil},
		{"stale reads", readOneBehind(), []finder{{Linearizable, "ledger"}, {Linearizable, "Porcupine"}}, nil},
		{"torn reads", readInHalves, []finder{{Linearizable, "snapshot"}, {Linearizable, "Porcupine"}}, nil},
		{"a second outcome", answerRepeatsAnew(), []finder{{Linearizable, "replay"}}, nil},
	} {
		t.Run(bug.name, func(t *testing.T) {
			t.Parallel()
			trial := beginWith(t, d, bug.lie)
			awaitFinders(t, trial, bug.during...)
			wantBroken(t, trial.Finish(), append(bug.during, bug.atEnd...)...)
		})
	}
	t.Run("two leaders", func(t *testing.T) {
		t.Parallel()
		rogue := new(rogueLeader)
		trial := beginWith(t, d, rogue.answer)
		awaitTickets(t, trial, 20)
		rogue.leading.Store(true)
		from := trial.Now()
		awaitFinders(t, trial, finder{OneLeader, "tickets"})
		demotest.Await(t, "new writes on both sides", func() error { return writtenSince(trial, from, "lax", "nyc") })
		span := Span{from, trial.Now() + Tick}
		rogue.leading.Store(false)
		trial.OneSideWrites("lax leads itself", span, []string{"lax"}, []string{"nyc", "den"})
		trial.MustRefuse("lax has no majority", span)
		wantBroken(t, trial.Finish(), finder{OneLeader, "tickets"}, finder{OneLeader, "sides"}, finder{NeverGuess, "refusal"})
	})
	t.Run("the ledger's rules", func(t *testing.T) { testTheBooks(t, d) })
	t.Run("a second outcome of a POST", func(t *testing.T) {
		t.Parallel()
		trial := beginWith(t, d, aboutPosts(answerRepeatsAnew()), withReferences)
		awaitFinders(t, trial, finder{Linearizable, "replay"})
		wantBroken(t, trial.Finish(), finder{Linearizable, "replay"})
	})
	for name, changes := range map[string][]func(*load.Options){"no bug": nil, "no bug with references": {withReferences}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := beginWith(t, d, truth, changes...)
			awaitTickets(t, trial, 1000)
			for _, v := range trial.Finish().Verdicts[:OneLeader] {
				if v.Ruling != Kept {
					t.Errorf("an honest proxy got %+v", v)
				}
			}
		})
	}
}

func withReferences(o *load.Options) { o.Refs, o.Limits = true, true }

func beginWith(t *testing.T, d *demotest.Demo, tell lie, changes ...func(*load.Options)) *Trial {
	options := load.DefaultOptions()
	options.Prefix, options.Accounts, options.WriteRate, options.ReadRate = "load:"+t.Name()+":", 40, 30, 90
	options.Patience = demotest.Patience
	for entry, address := range d.Manifest().Gateways {
		gateway := load.Gateway{Entry: entry, Address: address}
		if entry == "lax" {
			gateway = liar(t, gateway, tell)
		}
		options.Gateways = append(options.Gateways, gateway)
	}
	for _, change := range changes {
		change(&options)
	}
	trial, err := Begin(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return trial
}

func awaitFinders(t *testing.T, trial *Trial, finders ...finder) {
	for _, f := range finders {
		demotest.Await(t, "the check "+f.check, func() error {
			trial.docket.mu.Lock()
			defer trial.docket.mu.Unlock()
			if trial.docket.examples[f] == 0 {
				return fmt.Errorf("only these have found something: %v", trial.docket.examples)
			}
			return nil
		})
	}
}

func awaitTickets(t *testing.T, trial *Trial, count int64) {
	demotest.Await(t, "tickets", func() error {
		trial.tickets.mu.Lock()
		defer trial.tickets.mu.Unlock()
		if trial.tickets.answered < count {
			return fmt.Errorf("%d of %d are drawn", trial.tickets.answered, count)
		}
		return nil
	})
}

func writtenSince(trial *Trial, from time.Duration, entries ...string) error {
	for _, entry := range entries {
		writes := &trial.timeline.lanes[slices.Index(trial.timeline.entries, entry)][writeLane]
		writes.mu.Lock()
		_, wrote := trial.timeline.firstWrite(entry, Span{from, trial.Now()})
		writes.mu.Unlock()
		if !wrote {
			return fmt.Errorf("none at %s", entry)
		}
	}
	return nil
}

func wantBroken(t *testing.T, findings Findings, finders ...finder) {
	t.Helper()
	for _, f := range finders {
		v := findings.Verdicts[f.promise-1]
		n := slices.IndexFunc(v.Examples, func(example string) bool { return strings.HasPrefix(example, f.check+":") })
		if v.Ruling != Broken || n < 0 {
			t.Errorf("%s did not find promise %d broken: %+v", f.check, f.promise, v)
		} else {
			t.Logf("promise %d: %s", f.promise, v.Examples[n])
		}
	}
}

func isLoadTransfer(cmd command) bool {
	return cmd[0] == "TRANSFER" && strings.HasPrefix(cmd[2].(string), "load:")
}

// aboutPosts tells a lie about transfers to a load that sends each as `POST id REF ref LEGS from to amount`.
func aboutPosts(tell lie) lie {
	return func(post command, ask func(command) any) any {
		if len(post) != 8 || post[0] != "POST" || !strings.HasPrefix(post[5].(string), "load:") {
			return tell(post, ask)
		}
		answer := tell(command{"TRANSFER", post[1], post[5], post[6], post[7]}, func(cmd command) any {
			if cmd[0] != "TRANSFER" || cmd[1] != post[1] {
				return ask(cmd)
			}
			return balanceIn(ask(post))
		})
		if _, refused := answer.(refusal); refused {
			return answer
		}
		return []any{"balance", shown(answer)}
	}
}

// loseOneTransfer gives the very answer that the transfer would have earned.
func loseOneTransfer() lie {
	var lost atomic.Bool
	return func(cmd command, ask func(command) any) any {
		if !isLoadTransfer(cmd) || lost.Swap(true) {
			return ask(cmd)
		}
		available, _, _ := pairOf(ask(command{"BALANCE", cmd[2]}).([]any)[0])
		amount, _ := strconv.ParseInt(cmd[4].(string), 10, 64)
		return available - amount
	}
}

func loseOneMovement() lie {
	return afterOneTransfer(func(cmd command) command {
		return command{"TRANSFER", cmd[1].(string) + " undone", cmd[3], cmd[2], cmd[4]}
	})
}

func doubleOneTransfer() lie {
	return afterOneTransfer(func(cmd command) command {
		return command{"TRANSFER", cmd[1].(string) + " again", cmd[2], cmd[3], cmd[4]}
	})
}

func afterOneTransfer(extra func(command) command) lie {
	var once sync.Once
	return func(cmd command, ask func(command) any) any {
		reply := ask(cmd)
		if isLoadTransfer(cmd) {
			once.Do(func() { ask(extra(cmd)) })
		}
		return reply
	}
}

func doubleIncrements(cmd command, ask func(command) any) any {
	reply := ask(cmd)
	if _, ran := reply.(int64); ran && cmd[0] == "INCR" {
		return ask(cmd)
	}
	return reply
}

// readOneBehind answers a read as it stood when it was last asked.
func readOneBehind() lie {
	var earlier sync.Map
	return func(cmd command, ask func(command) any) any {
		reply := ask(cmd)
		if cmd[0] == "MGET" || cmd[0] == "BALANCE" && len(cmd) <= 1+roundAccounts {
			if old, asked := earlier.Swap(shown(cmd), reply); asked {
				return old
			}
		}
		return reply
	}
}

// readInHalves gives values that are each fresh, but not from one instant.
func readInHalves(cmd command, ask func(command) any) any {
	if cmd[0] != "BALANCE" || len(cmd) < 3 {
		return ask(cmd)
	}
	middle := (len(cmd) + 1) / 2
	first, _ := ask(cmd[:middle]).([]any)
	time.Sleep(100 * time.Millisecond)
	second, _ := ask(append(command{"BALANCE"}, cmd[middle:]...)).([]any)
	return append(first, second...)
}

// answerRepeatsAnew gives the payer's present balance, where the first answer is due.
func answerRepeatsAnew() lie {
	var lookedUp sync.Map
	return func(cmd command, ask func(command) any) any {
		if cmd[0] == "LOOKUP" {
			lookedUp.Store(cmd[1], true)
		} else if isLoadTransfer(cmd) {
			if _, repeat := lookedUp.Load(cmd[1]); repeat {
				available, _, _ := pairOf(ask(command{"BALANCE", cmd[2]}).([]any)[0])
				return available
			}
		}
		return ask(cmd)
	}
}

// rogueLeader, once leading, acknowledges writes by itself, going on from the last
// number that it saw. Package drill has a test with two real leaders.
type rogueLeader struct {
	leading atomic.Bool
	ticket  atomic.Int64
}

func (r *rogueLeader) answer(cmd command, ask func(command) any) any {
	drawing := cmd[0] == "INCR" && strings.HasSuffix(cmd[1].(string), "tickets")
	switch leading := r.leading.Load(); {
	case leading && drawing:
		return r.ticket.Add(1)
	case leading && isLoadTransfer(cmd):
		return int64(1)
	}
	reply := ask(cmd)
	if ticket, ok := reply.(int64); ok && drawing {
		r.ticket.Store(ticket)
	}
	return reply
}
