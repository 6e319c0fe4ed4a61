package oracle

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"holdout/internal/lab/load"
)

const second = time.Second

var threeGateways = []load.Gateway{{Entry: "nyc"}, {Entry: "den"}, {Entry: "lax"}}

// paperTrial has no cluster. Tests write its timeline.
func paperTrial() *Trial {
	t := &Trial{options: load.Options{Gateways: threeGateways, WriteRate: 150_000}, timeline: newTimeline([]string{"nyc", "den", "lax"})}
	t.replays, t.report = newReplays(t), &load.Report{Options: t.options}
	return t
}

func (t *Trial) wrote(entry string, sent, done time.Duration) {
	t.timeline.record(&load.Request{Entry: entry, Due: sent, FirstSent: sent, Sent: sent, Done: done})
}

func (t *Trial) ruling(p Promise) Ruling {
	t.claims.judge(&t.docket)
	for _, judge := range t.duties {
		judge()
	}
	return t.docket.rule()[p-1].Ruling
}

func TestWritesMustResumeAtEachEntryPoint(t *testing.T) {
	for name, c := range map[string]struct {
		acknowledged []time.Duration
		want         Ruling
	}{
		"gaps of just 10 s": {[]time.Duration{11 * second, 21 * second}, Kept},
		"late start":        {[]time.Duration{11*second + 1, 21 * second}, Broken},
		"a later stall":     {[]time.Duration{2 * second, 13 * second, 20 * second}, Broken},
		"an early end":      {[]time.Duration{5 * second, 14 * second, 26 * second}, Broken},
		"nothing":           {nil, Broken},
	} {
		trial := paperTrial()
		for at := range time.Duration(30) {
			trial.wrote("nyc", at*second, at*second)
		}
		for _, at := range c.acknowledged {
			trial.wrote("den", 0, at)
		}
		trial.MustServe("a loss", Span{second, 25 * second}, "nyc", "den")
		if got := trial.ruling(Resumes); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestAnEntryPointThatTheLoadHasLeftOwesOnlyItsLastAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		lastDone, servedUntil time.Duration // at nyc, which the load leaves at 3 s; and at lax
		want                  Ruling
	}{
		"all is answered":               {3 * second, 30 * second, Kept},
		"the last write at nyc stalls":  {14 * second, 30 * second, Broken},
		"writes stop where the load is": {3 * second, 12 * second, Broken},
	} {
		trial := paperTrial()
		trial.report.Options.Warmup, trial.report.Options.Shift = second, load.Shift{To: "lax", At: 2 * second}
		for at := time.Duration(0); at < c.servedUntil; at += second {
			trial.wrote("lax", at, at)
		}
		trial.wrote("nyc", 2*second, 2*second)
		trial.wrote("nyc", 3*second-1, c.lastDone)
		trial.MustServe("the start", Span{0, 25 * second}, "nyc", "lax")
		if got := trial.ruling(Resumes); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestAShiftExcusesNoWriteThatNeverSucceeds(t *testing.T) {
	refuse := func(trial *Trial) {
		trial.timeline.record(&load.Request{Entry: "nyc", Due: 2500 * time.Millisecond, Done: 4 * second, Outcome: load.Unavailable})
	}
	for name, c := range map[string]struct {
		end  func(*Trial) // of the last write at nyc, which the load leaves at 3 s
		want Ruling
	}{
		"it gets no reply":                     {func(trial *Trial) { trial.report.Unresolved = 1 }, Broken},
		"it is refused, and given up":          {refuse, Broken},
		"a hold is captured after the span":    {func(trial *Trial) { refuse(trial); trial.wrote("nyc", 30*second, 30*second) }, Broken},
		"it is refused, and then acknowledged": {func(trial *Trial) { refuse(trial); trial.wrote("nyc", 2500*time.Millisecond, 5*second) }, Kept},
	} {
		trial := paperTrial()
		trial.report.Options.Shift = load.Shift{To: "lax", At: 3 * second}
		trial.wrote("nyc", 2*second, 2*second)
		c.end(trial)
		trial.MustServe("the start", Span{0, 25 * second}, "nyc")
		if got := trial.ruling(Resumes); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestALoadWithoutWritesTestsNoPromiseAboutThem(t *testing.T) {
	for _, p := range []Promise{NeverGuess, Resumes} {
		trial := paperTrial()
		trial.report.Options.WriteRate, trial.report.Options.ReadRate = 0, 1000
		trial.MustServe("the start", Span{0, 25 * second})
		trial.MustRefuse("a massacre", Span{25 * second, 50 * second})
		if got := trial.ruling(p); got != Untested {
			t.Errorf("promise %d is %s", p, got)
		}
	}
}

func TestOnlyNewWritesBreakARefusal(t *testing.T) {
	for name, c := range map[string]struct {
		sent, done time.Duration
		want       Ruling
	}{
		"under way at the fault":    {4 * second, 6 * second, Kept},
		"answered after the repair": {6 * second, 9*second + 1, Kept},
		"sent and answered within":  {5*second + 1, 9*second - 1, Broken},
	} {
		trial := paperTrial()
		trial.wrote("lax", c.sent, c.done)
		trial.MustRefuse("a massacre", Span{5 * second, 9 * second})
		if got := trial.ruling(NeverGuess); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestClaimsOverlapOnlyWhenThatIsCertain(t *testing.T) {
	for name, c := range map[string]struct {
		term   uint64
		during Span
		want   Ruling
	}{
		"before the successor":     {1, Span{1, 2}, Kept},
		"a slow answer":            {1, Span{5, 30}, Kept},
		"asked after its answer":   {1, Span{21, 22}, Broken},
		"in the successor's term":  {2, Span{1, 2}, Broken},
		"in a later term, in turn": {3, Span{21, 22}, Kept},
	} {
		trial := paperTrial()
		trial.Claim("dal", 2, Span{10, 20})
		trial.Claim("chi", c.term, c.during)
		if got := trial.ruling(OneLeader); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestFiguresCountFromWhenARequestWasDue(t *testing.T) {
	trial := paperTrial()
	for range 98 {
		trial.wrote("nyc", second, second+40*time.Millisecond)
	}
	trial.wrote("den", second, 3*second)
	trial.wrote("lax", second, 8*second)
	got := trial.timeline.Writes(Span{second, 2 * second})
	if got.Answered != 98 || got.Served != 100 || got.Prompt != 99 || got.Worst != 7*second || got.BacklogUntil != 8*second ||
		got.P50 < 40*time.Millisecond || got.P50 > 48*time.Millisecond || got.P99 < 2*second || got.P99 > 2400*time.Millisecond {
		t.Errorf("got %+v", got)
	}
}

// attempt is the hook's work for the n-th request of an even load.
func (t *Trial) attempt(n int, gap time.Duration, attempt int) {
	due := time.Duration(n) * gap
	r := load.Request{Entry: threeGateways[n%3].Entry, Kind: load.Read, Attempt: attempt, Due: due, FirstSent: due, Done: due + 40*time.Millisecond}
	if n%5 == 0 {
		r.Kind, r.ID[0], r.ID[1] = load.Transfer, byte(rand.Uint32()), byte(rand.Uint32())
	}
	t.timeline.record(&r)
	t.replays.consider(&r)
}

// Every write is a retry and none is ever replayed, which is the worst case.
func TestAQuantileBeyondTheLastClassIsNotTooLow(t *testing.T) {
	const wait = 10 * time.Minute
	timeline := newTimeline([]string{"nyc"})
	timeline.record(&load.Request{Entry: "nyc", Done: wait})
	if f := timeline.Writes(Span{0, time.Second}); f.P99 != wait {
		t.Errorf("one wait of %v has a p99 of %v", wait, f.P99)
	}
}

func TestAnHourTakesLittleMemory(t *testing.T) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	trial := paperTrial()
	for n := range int(time.Hour / (2 * time.Millisecond)) {
		trial.attempt(n, 2*time.Millisecond, 2)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	kept := (int64(after.HeapAlloc) - int64(before.HeapAlloc)) >> 20
	if t.Logf("%d MiB", kept); kept > 64 {
		t.Error("that is over 64 MiB")
	}
	runtime.KeepAlive(trial)
}

// BenchmarkAttempt is all that a trial adds to each request of the load.
func BenchmarkAttempt(b *testing.B) {
	trial := paperTrial()
	b.RunParallel(func(pb *testing.PB) {
		for n := 0; pb.Next(); n++ {
			trial.attempt(n, time.Second/750_000, 1)
		}
	})
}
