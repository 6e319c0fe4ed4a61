package load

import (
	"context"
	"errors"
	"maps"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/lab/simtest"
)

// optionsFor is a short run. Without holds it need not wait for any to expire.
func optionsFor(t *testing.T, b *bank) Options {
	o := DefaultOptions()
	o.virtualTime = b.network != nil
	for _, entry := range []string{"nyc", "den"} {
		gateway, _ := b.gateway(t, entry)
		o.Gateways = append(o.Gateways, gateway)
	}
	o.Accounts, o.WriteRate, o.ReadRate, o.Holds = 1500, 1000, 1000, 0
	o.Warmup, o.Duration, o.Grace, o.Day, o.Timeout = 0, 400*time.Millisecond, time.Minute, 0, replyTimeout
	return o
}

func mustPass(t *testing.T, o Options) *Report {
	t.Helper()
	report, err := Run(t.Context(), o)
	if err != nil || !report.Passed || !strings.HasPrefix(report.String(), "Passed") {
		t.Fatalf("%v\n%v", err, report)
	}
	return report
}

func TestAnHonestBankPassesEveryKindOfLoadAgainAndAgain(t *testing.T) {
	t.Parallel()
	o := optionsFor(t, newBank())
	o.Holds, o.HotPayer, o.HotPayee, o.Duration, o.RollCall = 0.5, 0.33, 0.1, time.Second, true
	report := mustPass(t, o) // the hot payer starts empty, so its first payment is always refused
	c := report.Counts
	if min(c.Transfers, c.Holds, c.Captures, c.Releases, c.Expiries, c.NoFunds, c.Sets, c.Gets) == 0 || c.Holds != c.Captures+c.Releases+c.Expiries {
		t.Errorf("counts: %+v", c)
	}
	if report.Writes.Count != 1000 || report.Reads.Count != 1000 || report.Entries[1].Reads.Count != 500 {
		t.Errorf("timed %d writes and %d reads", report.Writes.Count, report.Reads.Count)
	}
	o.Holds, o.Duration, o.Accounts = 0, 300*time.Millisecond, 2500
	for _, mode := range [][2]bool{{true, false}, {false, true}, {true, true}} {
		o.Mixed, o.Pipeline = mode[0], mode[1]
		mustPass(t, o)
	}
	o.Burst = Burst{At: 100 * time.Millisecond, For: 100 * time.Millisecond, Factor: 3}
	if report := mustPass(t, o); math.Abs(float64(report.Writes.Count+report.Reads.Count-1000)) > 10 {
		t.Errorf("timed %d and %d with a burst", report.Writes.Count, report.Reads.Count)
	}
}

// unreliable fails some of the run's requests in each way that a gateway may.
func unreliable(b *bank, args []string) string {
	if args[0] == "OPEN" || args[0] == "GET" || len(args) > 100 {
		return b.execute(args)
	}
	switch b.served % 100 {
	case 10:
		return "-UNAVAILABLE no leader\r\n"
	case 20:
		return "-UNKNOWN and not done\r\n"
	case 30:
		b.execute(args)
		return "-UNKNOWN but done\r\n"
	}
	if reply := b.execute(args); b.served%500 != 40 {
		return reply
	}
	return ""
}

func TestDoubtIsResolvedWithTheSameIDAndTheHookSeesItAll(t *testing.T) {
	t.Parallel()
	b := newBank()
	b.twist = unreliable
	o := optionsFor(t, b)
	o.Holds, o.Duration = 0.3, time.Second
	var mu sync.Mutex
	attempts, concluded, opening := int64(0), map[string]int{}, int64(0)
	o.Hooks.Baseline = func(_ Account, b Balance) { opening += b.Available }
	o.Hooks.Attempt = func(r *Request) {
		mu.Lock()
		defer mu.Unlock()
		if r.Due > r.FirstSent || r.FirstSent > r.Sent || r.Sent > r.Done {
			t.Errorf("times out of order: %+v", r)
		}
		if r.Outcome >= Unavailable {
			attempts++
		} else if r.Kind.Pays() {
			concluded[r.Kind.String()+r.ID.String()]++
		}
	}
	c := mustPass(t, o).Counts
	if min(c.Unavailable, c.Unknown, c.Lost) == 0 || attempts != c.Retries() || opening != int64(o.Accounts-1)*openingBalance {
		t.Errorf("the hook saw %d failed attempts and %d at the opening; counts: %+v", attempts, opening, c)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if !maps.EqualFunc(concluded, b.outcomes, func(times int, _ string) bool { return times == 1 }) {
		t.Errorf("the hook saw %d writes, and the bank %d", len(concluded), len(b.outcomes))
	}
}

// once tells one lie, about the first command of a name for which lie gives a reply.
func once(name string, lie func(*bank, []string) string) func(*bank, []string) string {
	told := false
	return func(b *bank, args []string) string {
		if !told && args[0] == name && len(args) < 100 {
			if reply := lie(b, args); reply != "" {
				told = true
				return reply
			}
		}
		return b.execute(args)
	}
}

// answering executes a command, and then answers as it pleases.
func answering(name, reply string) func(*bank, []string) string {
	return once(name, func(b *bank, args []string) string {
		b.execute(args)
		return reply
	})
}

// moving executes a transfer, and then moves its amount again, times over.
func moving(times int64) func(*bank, []string) string {
	return once("TRANSFER", func(b *bank, args []string) string {
		reply := b.execute(args)
		b.add(args[2], -times*number(args[4]), 0)
		b.add(args[3], times*number(args[4]), 0)
		return reply
	})
}

func TestALyingBankFailsTheRun(t *testing.T) {
	for name, lie := range map[string]struct {
		twist func(*bank, []string) string
		found string
	}{
		"a lost write":        {moving(-1), "must"},
		"a doubled write":     {moving(1), "must"},
		"a wrong balance":     {answering("TRANSFER", integer(7)), "answered 7"},
		"an overdrawing hold": {answering("HOLD", integer(-1)), "overdrawn"},
		"a hold miscaptured":  {answering("CAPTURE", integer(maxAmount+1)), "CAPTURE"},
		"a hold misreleased":  {answering("RELEASE", integer(0)), "RELEASE"},
		"a false refusal":     {answering("TRANSFER", "-NOFUNDS\r\n"), "had at least"},
		"a forgotten hold":    {answering("CAPTURE", "-NOHOLD\r\n"), "NOHOLD"},
		"a vanished hold":     {answering("LOOKUP", "*-1\r\n"), "LOOKUP"},
		"a misshapen answer":  {answering("BALANCE", "+OK\r\n"), "wrong shape"},
		"a misshapen write":   {answering("TRANSFER", "+OK\r\n"), "wrong shape"},
		"stale reads": {func(b *bank, args []string) string {
			if args[0] == "BALANCE" && len(args) == 2 {
				return "*1\r\n*2\r\n" + integer(openingBalance) + integer(0)
			}
			return b.execute(args)
		}, "BALANCE"},
		"a lost SET": {func(b *bank, args []string) string {
			if args[0] == "SET" && b.values[args[1]] != "" {
				return "+OK\r\n"
			}
			return b.execute(args)
		}, "has version 1"},
		"a damaged value": {func(b *bank, args []string) string {
			if args[0] == "SET" {
				args[2] = args[2][:ValueBytes-1] + "!"
			}
			return b.execute(args)
		}, "never sent"},
		"an old id answered anew": {func(b *bank, args []string) string {
			if args[0] == "TRANSFER" && b.outcomes[args[0]+args[1]] != "" {
				return integer(7)
			}
			return b.execute(args)
		}, "first answer"},
		"an id decided twice": {once("TRANSFER", func(b *bank, args []string) string {
			b.decide(args)
			return "-UNKNOWN\r\n"
		}), "must"},
		"a cent that only the audit can find": {once("TRANSFER", func(b *bank, _ []string) string {
			b.add(HotPayee.Name("bench:"), 0, 1)
			return "-UNAVAILABLE\r\n"
		}), "audit: bench:1 "},
		"money moved, but its id is gone": {once("TRANSFER", func(b *bank, args []string) string {
			args[1] = "another"
			return b.execute(args)
		}), "was posted"},
		"an account that is gone": {once("TRANSFER", func(b *bank, _ []string) string {
			delete(b.balances, HotPayee.Name("bench:"))
			return "-UNAVAILABLE\r\n"
		}), "is gone"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBank()
			b.twist = lie.twist
			o := optionsFor(t, b)
			// Few requests under way at once keep the bounds tight on any machine.
			o.Accounts, o.Connections, o.RollCall, o.Keys, o.Repeats = 50, 1, true, 0.2, 0
			if strings.Contains(name, "old id") {
				o.Repeats, o.repeatAfter = 0.2, 0
			}
			if strings.Contains(name, "hold") {
				o.Holds, o.Duration = 1, time.Second
			}
			report, err := Run(t.Context(), o)
			if !errors.Is(err, ErrWrong) || !strings.Contains(err.Error(), lie.found) || report.Passed || !strings.HasPrefix(report.String(), "FAILED") {
				t.Fatalf("want a wrong answer that says %q, got %v", lie.found, err)
			}
		})
	}
}

func TestAStallCountsAgainstRequestsThatItKeptFromBeingSent(t *testing.T) {
	t.Parallel()
	const stall = 500 * time.Millisecond
	b := newBank()
	b.twist = once("TRANSFER", func(b *bank, args []string) string {
		time.Sleep(stall)
		return b.execute(args)
	})
	o := optionsFor(t, b)
	o.Connections, o.Duration = 1, stall
	if waits := mustPass(t, o).Writes; waits.Count != 500 || waits.P50 < milliseconds(stall)/3 || waits.Max < milliseconds(stall) {
		t.Fatalf("waits: %+v", waits)
	}
}

func TestALostEntryPointsOutcomesAreLearnedElsewhere(t *testing.T) {
	simtest.Run(t, testALostEntryPointsOutcomesAreLearnedElsewhere)
}

func testALostEntryPointsOutcomesAreLearnedElsewhere(t *testing.T) {
	b := newVirtualBank(t)
	o := optionsFor(t, b)
	lax, listener := b.gateway(t, "lax")
	o.Gateways, o.Grace, o.Duration = append(o.Gateways, lax), 0, 2*time.Second
	o.Hooks.Attempt = func(r *Request) {
		if r.Entry == "lax" {
			listener.Close()
		}
	}
	b.twist = func(b *bank, args []string) string {
		if reply := b.execute(args); args[0] != "TRANSFER" || b.served%3 != 0 {
			return reply
		}
		return "-UNKNOWN\r\n"
	}
	if report := mustPass(t, o); report.UnsentWrites == 0 || report.Unsent < report.UnsentWrites || !strings.Contains(report.String(), "never sent") {
		t.Fatal(report)
	}
}

func TestOutcomesThatNeverComeFailTheRun(t *testing.T) {
	simtest.Run(t, testOutcomesThatNeverComeFailTheRun)
}

func testOutcomesThatNeverComeFailTheRun(t *testing.T) {
	b := newVirtualBank(t)
	b.twist = func(b *bank, args []string) string {
		if reply := b.execute(args); args[0] != "TRANSFER" {
			return reply
		}
		return "-UNKNOWN\r\n"
	}
	o := optionsFor(t, b)
	o.Grace, o.Patience, o.Duration = 0, 200*time.Millisecond, time.Hour
	ctx, interrupt := context.WithCancel(t.Context())
	o.Hooks.Attempt = func(r *Request) {
		if r.Outcome == Unknown {
			interrupt()
		}
	}
	if report, err := Run(ctx, o); !errors.Is(err, ErrUnresolved) || errors.Is(err, ErrWrong) || !report.Audited {
		t.Fatalf("%v\n%v", err, report)
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for n, spoil := range []func(*Options){
		func(o *Options) { o.Gateways = nil },
		func(o *Options) { o.Accounts = 2 },
		func(o *Options) { o.WriteRate = math.NaN() },
		func(o *Options) { o.WriteRate, o.ReadRate = 0, 0 },
		func(o *Options) { o.HotPayee = 0.9 },
		func(o *Options) { o.Merchants = 0 },
		func(o *Options) { o.Timeout = 0 },
		func(o *Options) { o.Retry = "home" },
		func(o *Options) { o.Shift.To = "den" },
		func(o *Options) { o.Burst.For = time.Second },
	} {
		o := DefaultOptions()
		o.Gateways = []Gateway{{Entry: "nyc", Address: "nowhere"}}
		if spoil(&o); o.validate() == nil {
			t.Errorf("case %d was accepted", n)
		}
	}
}

func TestReadsThatWereNeverSentAreNoLateWrites(t *testing.T) {
	report := Report{Writes: Waits{Count: 90, Prompt: 90}, Unsent: 50, UnsentWrites: 10}
	if text := report.String(); !strings.Contains(text, "90.00% of the writes") {
		t.Error(text)
	}
}
