package clustersim

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/simnet"
)

func TestLocalReads(t *testing.T) {
	sweep(t, LocalReads, 0, map[string]int{"local reads that were behind": 2})
}

// The stories below run on the demo's layout, in virtual time. Chi leads, and sjc is the site nearest to lax.

// story runs a plot once chi leads, with local readers at every gateway whose answers are checked all along.
func story(t *testing.T, plot func(*world)) {
	replay(t, func(w *world) {
		defer w.startLocalReaders(20 * time.Millisecond).stop()
		if !w.await(time.Minute, func() bool { return w.wasWritable && w.leader != nil && w.leader.Name.Place() == "chi" }) {
			w.failWithStatus(Resumes, "chi does not lead")
		}
		w.run(2 * time.Second)
		plot(w)
		w.run(2 * time.Second)
	}, DemoSeed)
}

func (w *world) connect(entry string) *oracle.Client {
	return oracle.NewClient(w.gateways[slices.IndexFunc(w.gateways, func(g load.Gateway) bool { return g.Entry == entry })], w.dialCrowd)
}

func (w *world) connectLocally(entry string) *oracle.Client {
	c := w.connect(entry)
	w.must(c, "READONLY")
	return c
}

func (w *world) must(c *oracle.Client, words ...any) any {
	reply, err := c.Call(words...)
	if err != nil {
		w.fail(LocalPromise, "%v: %v", words, err)
	}
	return reply
}

func (w *world) timeOf(c *oracle.Client, words ...any) time.Duration {
	sent := w.now()
	w.must(c, words...)
	return w.now() - sent
}

// slowestRead sends one read after another for a while.
func (w *world) slowestRead(c *oracle.Client, period time.Duration) (slowest time.Duration) {
	for end := w.now() + period; w.now() < end; w.look() {
		slowest = max(slowest, w.timeOf(c, "GET", "counter"))
	}
	w.tracef("story", "the slowest read took %v", slowest)
	return slowest
}

func TestOnlyLocalReadsTakeOneTripToTheNearestSite(t *testing.T) {
	story(t, func(w *world) {
		const slack = 3 * time.Millisecond
		w.must(w.connect("nyc"), "OPEN", "a", 10)
		w.run(time.Second)
		for entry, trip := range map[string]time.Duration{"nyc": 6 * time.Millisecond, "den": 16 * time.Millisecond, "lax": 10 * time.Millisecond} {
			expect := func(local bool, commands ...[]any) {
				c, last := w.connectLocally(entry), len(commands)-1
				for _, words := range commands[:last] {
					w.must(c, words...)
				}
				took := w.timeOf(c, commands[last]...)
				if w.tracef("story", "%v at %s took %v", commands, entry, took); took < trip+slack != local {
					w.fail(LocalPromise, "%v at %s took %v, and the nearest site is %v away", commands, entry, took, trip)
				}
			}
			get := []any{"GET", "k"}
			for _, words := range [][]any{get, {"MGET", "k", "l"}, {"TTL", "k"}, {"BALANCE", "a"}, {"ACCOUNT", "a"}, {"STATEMENT", "a"}} {
				expect(true, words, words) // the first may have to wait for a store to connect
			}
			expect(true, []any{"READWRITE"}, []any{"MULTI"}, []any{"READONLY"}, []any{"EXEC"}, get)
			expect(false, []any{"READWRITE"}, []any{"MULTI"}, []any{"READONLY"}, []any{"DISCARD"}, get)
			expect(false, []any{"READWRITE"}, get)
			expect(false, []any{"LOOKUP", "id"})
			expect(false, []any{"WATCH", "k"})
			expect(false, []any{"WATCH", "k"}, get, get, get, get)
			expect(false, []any{"WATCH", "k"}, get, get, []any{"STATEMENT", "a"})
			expect(false, []any{"XLEN", "postings"})
			for _, words := range [][]any{{"exists", "k"}, {"STRLEN", "k"}, {"TYPE", "k"}, {"PTTL", "k"}} {
				expect(true, words, words)
			}
			for _, words := range [][]any{{"GETEX", "k"}, {"TOUCH", "k"}, {"EXPIRETIME", "k"}, {"PEXPIRETIME", "k"}, {"SETRANGE", "k", 0, ""}} {
				expect(false, words, words) // each has the opcode of a local read
			}
		}
	})
}

func TestLocalReadsGoOnThroughAFailover(t *testing.T) {
	story(t, func(w *world) {
		c := w.connectLocally("nyc")
		defer w.repair(w.inflict((*world).cutPower, w.at("chi")))
		if slowest := w.slowestRead(c, 3*time.Second); slowest > 50*time.Millisecond {
			w.fail(LocalPromise, "a local read took %v while the leader was replaced", slowest)
		}
		w.run(5 * time.Second)
		defer w.repair(w.inflict((*world).cutPower, w.at("ash")))
		if slowest := w.slowestRead(c, 3*time.Second); slowest > 400*time.Millisecond {
			w.fail(LocalPromise, "a local read took %v when the nearest site died", slowest)
		}
	})
}

// The readers of the story check the answers here.
func TestASiteThatIsCutOffAnswersForUnderASecond(t *testing.T) {
	story(t, func(w *world) {
		for _, stopped := range []cluster.Process{"lax/gateway", "sjc/log"} {
			region := append(w.at("sjc"), w.at("lax")...)
			c := w.connectLocally("lax")
			if !w.await(time.Minute, func() bool { return w.timeOf(c, "GET", "counter") < 15*time.Millisecond }) {
				w.fail(LocalPromise, "reads at lax are not local")
			}
			cut := w.inflict((*world).isolate, region)
			w.clocksErred = true
			w.node(stopped).Clock.SetRate(0)
			for _, n := range region {
				n.Clock.SetWall(-time.Hour)
			}
			w.run(time.Second)
			if stopped.Role() == cluster.RoleGateway {
				time.AfterFunc(time.Second, func() { setRight(region) }) // or the read would never meet its deadline
			}
			if reply, err := c.Call("GET", "counter"); err == nil {
				w.fail(LocalPromise, "with the clock of %s stopped, a read gave %v a second after the cut", stopped, reply)
			}
			setRight(region)
			w.repair(cut)
			w.run(5 * time.Second)
		}
	})
}

func TestALocalReadIsNeverBeforeWhatItsConnectionHasSeen(t *testing.T) {
	story(t, func(w *world) {
		payer, fresh := w.connect("nyc"), w.connectLocally("lax")
		w.must(payer, "OPEN", "from", 1000)
		w.must(payer, "OPEN", "to", 0)
		defer w.network.Impose(simnet.Fault{Delay: 120 * time.Millisecond, Between: func(from, to string) bool { return from == "chi/log" && to == "sjc/log" }})()
		w.run(time.Second)
		balance, local := []any{"BALANCE", "to"}, []any{"READONLY"}
		type pipeline = [][]any
		ways := []func(id string) pipeline{
			func(id string) pipeline { return pipeline{balance, local} },
			func(id string) pipeline { return pipeline{{"SET", "k", id}, local} },
			func(id string) pipeline { return pipeline{local, {"LOOKUP", id}} },
			func(id string) pipeline { return pipeline{local, {"TRANSFER", id, "from", "to", 1}} }, // a replay
			func(id string) pipeline { return pipeline{local, {"TRANSFER", id, "from", "to", 2}} }, // a refusal
			func(id string) pipeline { return pipeline{local, {"MULTI"}, balance, {"EXEC"}} },
			func(id string) pipeline { return pipeline{local, {"WATCH", "to"}, {"UNWATCH"}} },
			func(id string) pipeline {
				return pipeline{local, {"EVAL_RO", "return redis.call('BALANCE', KEYS[1])", 1, "to"}}
			},
			func(id string) pipeline { return pipeline{local, {"XREVRANGE", "postings", "+", "-", "COUNT", 9}} },
			func(id string) pipeline { return pipeline{local, {"SCAN", 0}} },
			func(id string) pipeline { return pipeline{balance, {"RESET"}, local} },
		}
		balanceOf := func(amount int) string { return fmt.Sprintf("[[%d 0]]", amount) }
		paid, behind := 0, 0
		for _, way := range ways {
			for _, pipelined := range []bool{false, true} {
				paid++
				id, want, c := fmt.Sprint("local-", paid), balanceOf(paid), w.connect("lax")
				w.must(c, "PING")
				w.must(payer, "TRANSFER", id, "from", "to", 1)
				if got := fmt.Sprint(w.must(fresh, balance...)); got != want {
					behind++
				}
				commands := way(id)
				if pipelined {
					commands = append(commands, balance)
				}
				replies, err := c.Pipeline(commands...)
				if !pipelined {
					replies = append(replies, w.must(c, balance...))
				}
				if err != nil || fmt.Sprint(replies[len(replies)-1]) != want {
					w.fail(LocalPromise, "after %v the balance should be %s; the replies are %v (%v)", commands, want, replies, err)
				}
			}
		}
		// A reader that is blocked gets its posting from the gateway's cache.
		c := w.connectLocally("lax")
		time.AfterFunc(time.Second, func() { w.must(payer, "TRANSFER", "local-last", "from", "to", 1) })
		for cursor, page := any("$"), []any(nil); !strings.Contains(fmt.Sprint(page), "local-last"); cursor = page[len(page)-1].([]any)[0] {
			page = w.must(c, "XREAD", "BLOCK", 0, "STREAMS", "postings", cursor).([]any)[0].([]any)[1].([]any)
		}
		if got := fmt.Sprint(w.must(c, balance...)); got != balanceOf(paid+1) {
			w.fail(LocalPromise, "the balance is %s after XREAD has shown payment %d", got, paid+1)
		}
		if behind < paid/2 {
			w.fail(LocalPromise, "sjc was behind for only %d of %d payments, so the story proves too little", behind, paid)
		}
	})
}

// A large write on thin links holds up the log for seconds. Reads are still confirmed, and their position lacks no acknowledged write.
func TestALocalReadShowsNoKeyASecondAfterItsDeadline(t *testing.T) {
	story(t, func(w *world) {
		const life = time.Second
		writer, c := w.connect("nyc"), w.connectLocally("lax")
		w.must(c, "SET", "lock", "mine", "PX", life.Milliseconds())
		deadline := w.now() + life
		defer w.repair(w.inflict(func(w *world, victims []*node) *fault {
			return &fault{kind: "thin links", victims: victims, undo: w.limitSites("chi", 250_000)}
		}, w.at("chi")))
		var written atomic.Bool
		go func() {
			_, _ = writer.Call("SET", "large", strings.Repeat("x", 900_000)) // it takes longer than its deadline, and so gets UNKNOWN
			written.Store(true)
		}()
		w.run(deadline + time.Second - w.now())
		if written.Load() {
			w.fail(LocalPromise, "the large write no longer holds up the log, so the story proves nothing")
		}
		if reply := w.must(c, "GET", "lock"); reply != nil {
			w.fail(LocalPromise, "a local read showed %v a second after its deadline", reply)
		}
	})
}

func TestAStatementThatIsPagedThroughAPoolSkipsNoPosting(t *testing.T) {
	story(t, func(w *world) {
		payer, c := w.connect("nyc"), w.connectLocally("lax")
		w.must(payer, "OPEN", "from", 1000)
		w.must(payer, "OPEN", "to", 0)
		defer w.network.Impose(simnet.Fault{Delay: 120 * time.Millisecond, Between: func(from, to string) bool { return from == "chi/log" && to == "sjc/log" }})()
		w.run(time.Second)
		for i := range 5 {
			w.must(payer, "TRANSFER", fmt.Sprint("paged-", i), "from", "to", 1, "from", "to", 2)
			newest := w.must(payer, "STATEMENT", "to", "COUNT", 2).([]any)
			page := w.must(c, "STATEMENT", "to", "BEFORE", newest[0].([]any)[0], "COUNT", 1)
			if fmt.Sprint(page) != fmt.Sprint(newest[1:]) {
				w.fail(LocalPromise, "the statement begins with %v, but the page after its first posting is %v", newest, page)
			}
		}
	})
}

func TestASiteThatIsBehindRefusesNoCursorAfterWhichAListBegins(t *testing.T) {
	story(t, func(w *world) {
		payer, c := w.connect("nyc"), w.connectLocally("lax")
		w.must(payer, "OPEN", "from", 1000)
		w.must(payer, "OPEN", "to", 0)
		defer w.network.Impose(simnet.Fault{Delay: 120 * time.Millisecond, Between: func(from, to string) bool { return from == "chi/log" && to == "sjc/log" }})()
		w.run(time.Second)
		for i, list := range [][]any{{"STATEMENT", "to"}, {"FIND", "order"}} {
			cursor := w.must(payer, "POST", fmt.Sprint("after-", i), "REF", "order", "LEGS", "from", "to", 1, "from", "to", 2).([]any)[1]
			if got, isList := w.must(c, append(list, "AFTER", cursor, "ASC")...).([]any); !isList || len(got) != 1 {
				w.fail(LocalPromise, "one posting follows %v, and a local %v gives %v", cursor, list, got)
			}
			w.run(time.Second)
		}
	})
}

func TestASiteThatIsBehindRefusesNoPastMoment(t *testing.T) {
	story(t, func(w *world) {
		payer, c := w.connect("nyc"), w.connectLocally("lax")
		w.must(payer, "OPEN", "from", 1000)
		w.must(payer, "OPEN", "to", 0)
		defer w.network.Impose(simnet.Fault{Delay: 120 * time.Millisecond, Between: func(from, to string) bool { return from == "chi/log" && to == "sjc/log" }})()
		w.run(time.Second)
		for i := range 6 {
			receipt := w.must(payer, "POST", fmt.Sprint("past-", i), "LEGS", "from", "to", 1).([]any)
			moment, want := receipt[1], i+1 // its cursor
			if i%2 == 1 {
				moment, want = receipt[3], i // its time
			}
			if got := w.must(c, "ACCOUNT", "to", "AT", moment); fmt.Sprint(got) != fmt.Sprintf("[available %d held 0 asset ]", want) {
				w.fail(LocalPromise, "at %v the account had %d, and a local read gives %v", moment, want, got)
			}
			w.run(time.Second)
		}
	})
}
