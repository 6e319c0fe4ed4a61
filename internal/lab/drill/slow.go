package drill

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/disks"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/topology"
)

const (
	// From workedAround after a part became slow, a write's p99 should be within nearUsual of what it was before.
	workedAround = 3 * time.Second
	nearUsual    = 50 * time.Millisecond
	// slowFor outlasts the grace of a site whose stores have fallen behind.
	slowFor = 18 * time.Second
)

// A slowness strikes one site. It gives the process that status should blame, and its own cure.
type slowness struct {
	name, about string
	strike      func(s *Stage, site string) (culprit cluster.Process, cure func())
}

var (
	slowLog = slowness{"log-disk", "the syncs of a log take 500 ms", func(s *Stage, site string) (cluster.Process, func()) {
		return cluster.LogAt(site), s.slowDisks(cluster.LogAt(site))
	}}
	slowStores = slowness{"store-disks", "the syncs of a site's stores take 500 ms", func(s *Stage, site string) (cluster.Process, func()) {
		return firstStore(site), s.slowDisks(s.Demo.Cluster().Stores(site)...)
	}}
	cappedLog = slowness{"log-bytes", "the disk of a log has 10 MiB/s", func(s *Stage, site string) (cluster.Process, func()) {
		return cluster.LogAt(site), s.capDisks(disks.Caps{BytesPerSecond: 10 << 20}, cluster.LogAt(site))
	}}
	starvedStore = slowness{"store-cores", "a store runs for 10 ms in every 100", starve(firstStore)}
	starvedLog   = slowness{"log-cores", "a log runs for 10 ms in every 100", starve(cluster.LogAt)}
	slownesses   = []slowness{slowLog, slowStores, starvedStore, starvedLog}
)

func starve(process func(site string) cluster.Process) func(*Stage, string) (cluster.Process, func()) {
	return func(s *Stage, site string) (cluster.Process, func()) {
		s.Mark(string(process(site)) + " is starved")
		return process(site), s.Demo.Starve(process(site), 10*time.Millisecond, 100*time.Millisecond)
	}
}

func slowParts() Drill {
	d := Drill{Name: "slow", About: "a disk or a process is slow, and does not die"}
	add := func(name, about string, schedule func(*Stage)) {
		d.Variants = append(d.Variants, Variant{Name: name, About: about, Schedule: schedule, FaultyDisks: true, OnlySyncs: true})
	}
	for _, kind := range slownesses {
		add(kind.name, kind.about+", at the leader and then at a follower", slowInTurn(5, kind))
	}
	add("each", "all of those in a row", slowInTurn(5, slownesses...))
	add("each-of-2", "the same at two sites", slowInTurn(2, slownesses...))
	add("everywhere", "every disk is slow at once, so that nothing should move", slowEverywhere)
	add("log-bytes", cappedLog.about+", at the leader and then at a follower", slowInTurn(5, cappedLog))
	add("on-and-off", "the disk of the first leader's log is slow for 3 s in every 6", slowOnAndOff)
	d.Variants = append(d.Variants, cappedStoreVariants()...)
	return d
}

func (s *Stage) slowDisks(processes ...cluster.Process) (cure func()) {
	for _, p := range processes {
		s.setDisk(p, disks.Slow)
	}
	return func() {
		for _, p := range processes {
			s.setDisk(p, disks.Sound)
		}
	}
}

// capDisks gives each of the processes a disk with those caps.
func (s *Stage) capDisks(caps disks.Caps, processes ...cluster.Process) (cure func()) {
	set := func(caps disks.Caps) {
		for _, p := range processes {
			s.Mark("the disk of " + string(p) + " is " + caps.String())
			s.Demo.Disk(p).Cap(caps)
		}
	}
	set(caps)
	return func() { set(disks.Caps{}) }
}

func slowInTurn(sites int, kinds ...slowness) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		for _, kind := range kinds {
			slowAt(s, sites, kind, true)
			slowAt(s, sites, kind, false)
		}
	}
}

// slowAt strikes the leader, or else the follower that is nearest to it, since writes rely most on that one.
func slowAt(s *Stage, sites int, kind slowness, atLeader bool) {
	usual := s.awaitCalm(sites)
	site, followers := s.Roles()
	what := kind.name + " at the leader"
	if !atLeader {
		leader := site
		site = slices.MinFunc(followers, func(a, b string) int {
			return cmp.Compare(topology.RoundTrip(leader, a), topology.RoundTrip(leader, b))
		})
		what = kind.name + " at a follower"
	}
	from := s.Now()
	culprit, cure := kind.strike(s, site)
	defer cure()
	s.Wait(s.Pick(slowFor, 2*workedAround))
	span := s.Since(from)
	s.aimBlamed(what, culprit)
	s.MustServe(what, span)
	s.AimWait(what, span, 2*time.Second)
	if sites > 2 || kind.name != slowLog.name { // the last two keep their votes, so each write waits for that disk
		s.aimUsual(what, usual, span)
	}
}

// awaitCalm returns a span in which so many sites have voted under one leader.
func (s *Stage) awaitCalm(sites int) oracle.Span {
	for began := s.Now(); s.Now()-began < patience; {
		before := s.AwaitVoters(sites)
		span := s.Wait(s.Pick(8*time.Second, 2*time.Second))
		if after := s.AwaitWritable(); after.Term == before.Term && after.VotingSetChanges == before.VotingSetChanges {
			return span
		}
	}
	s.Abandon("the lead and the voting set do not come to rest")
	return oracle.Span{}
}

// aimUsual compares the writes' p99 from workedAround into a span with the usual one, at the entry point that has lost the most.
// It also logs what the clients have seen so far, since at the peak the audit takes longer than the drill.
func (s *Stage) aimUsual(what string, usual, span oracle.Span) {
	timeline, after := s.Timeline(), oracle.Span{From: span.From + workedAround, To: span.To}
	p99 := func(span oracle.Span, entry string) time.Duration { return timeline.Writes(span, entry).P99 }
	measure := func() (Aim, string) {
		lost := func(entry string) time.Duration { return p99(after, entry) - p99(usual, entry) }
		entry := slices.MaxFunc(timeline.Entries(), func(a, b string) int { return cmp.Compare(lost(a), lost(b)) })
		return Aim{
			fmt.Sprintf("%s: p99 after %v", what, workedAround), fmt.Sprintf("≤ %d + %d ms", p99(usual, entry).Milliseconds(), nearUsual.Milliseconds()),
			fmt.Sprintf("%d ms at %s", p99(after, entry).Milliseconds(), entry), lost(entry) <= nearUsual,
		}, entry
	}
	s.Aim(func(*Result) Aim { aim, _ := measure(); return aim })

	s.Wait(2 * time.Second) // for the last answers
	aim, entry := measure()
	var bySecond []int64
	for at := span.From; at+time.Second <= span.To; at += time.Second {
		bySecond = append(bySecond, p99(oracle.Span{From: at, To: at + time.Second}, entry).Milliseconds())
	}
	s.logf("%s: the p99 was %s (aim %s), and in each second %v", what, aim.Measured, aim.Wanted, bySecond)
	for _, milestone := range s.Status().History {
		if since := milestone.Time.Sub(s.timeAt(span.From)); since > 0 {
			s.logf("%s: after %s, %s", what, seconds(since), milestone.Text)
		}
	}
}

// aimBlamed wants status to say now that a process is slow.
func (s *Stage) aimBlamed(what string, culprit cluster.Process) {
	blamed := false
	for _, concern := range s.Status().Concerns {
		if concern.Runbook == "HoldoutWritesSlow" {
			s.Mark("status: " + concern.Text)
			blamed = blamed || strings.Contains(concern.Text, string(culprit))
		}
	}
	s.Aim(func(*Result) Aim {
		return Aim{what + ": status names " + string(culprit), "true", fmt.Sprint(blamed), blamed}
	})
}

func slowEverywhere(s *Stage) {
	const what = "every disk is slow"
	cure := s.slowDisks(s.Demo.Cluster().Processes()...)
	defer cure()
	span := s.Wait(s.Pick(2*failureGap, 2*workedAround))
	s.MustServe(what, span)
	s.AimChanges(what, span, 0, 0)
}

func slowOnAndOff(s *Stage) {
	const what, each = "a disk is slow now and then", 3 * time.Second
	usual := s.awaitCalm(5)
	leader, _ := s.Roles()
	from := s.Now()
	for s.Now()-from < s.Pick(time.Minute, 4*each) {
		cure := s.slowDisks(cluster.LogAt(leader))
		s.Wait(each)
		cure()
		s.Wait(each)
	}
	s.MustServe(what, s.Since(from))
	s.AimChanges(what, s.Since(from), 2, 1)
	s.aimUsual(what, usual, s.Since(from))
}

const (
	// leastCappedWrites is the rate at which a quarter of a store's need is still a few of its pieces of 512 KiB a second.
	leastCappedWrites = 25_000
	// storeBytesPerWrite is what the load makes the busier of two stores write, as measured at the peak.
	storeBytesPerWrite = 170
	// operationBytes is about what a store moves in one operation of a capped disk.
	operationBytes = 128 << 10
	// longestSilence is how long slow stores may leave all writes, or all reads, without an answer.
	longestSilence = time.Second
)

// cappedStoreVariants are the cases in which no sound store can stand in.
func cappedStoreVariants() (variants []Variant) {
	bytes := func(rate int64) disks.Caps { return disks.Caps{BytesPerSecond: rate} }
	operations := func(rate int64) disks.Caps { return disks.Caps{OperationsPerSecond: rate / operationBytes * 2} }
	for _, v := range []Variant{
		{Name: "store-bytes", About: "the disks of all stores carry a quarter of the bytes that they need", Schedule: capStores(5, bytes)},
		{Name: "store-operations", About: "the same with too few operations a second", Schedule: capStores(5, operations)},
		{Name: "last-store-bytes", About: "the stores of the last site get a quarter of their bytes", Schedule: capStores(1, bytes), Tested: true},
		{Name: "last-store-operations", About: "the same with too few operations a second", Schedule: capStores(1, operations)},
	} {
		v.FaultyDisks, v.OnlySyncs = true, true
		v.Load = func(o *load.Options) {
			if o.Pipeline = true; o.WriteRate < leastCappedWrites { // the pace raises both, and the reads would take most of the cores
				o.ReadRate = o.WriteRate / 4
			}
		}
		variants = append(variants, v)
	}
	return variants
}

func capStores(sites int, capsFor func(bytesPerSecond int64) disks.Caps) func(*Stage) {
	return func(s *Stage) {
		s.ShrinkTo(sites)
		var stores []cluster.Process
		for _, site := range s.AwaitWritable().Voters {
			stores = append(stores, s.Demo.Cluster().Stores(site)...)
		}
		writes := max(s.options.Load.WriteRate, leastCappedWrites)
		s.setPace(writes / s.options.Load.WriteRate)
		s.Wait(s.Pick(10*time.Second, 2*time.Second))
		caps := capsFor(int64(writes * storeBytesPerWrite / 4))
		cure := s.capDisks(caps, stores...)
		span := s.Wait(s.Pick(40*time.Second, 12*time.Second))
		cure()
		s.setPace(1)
		what := "the stores are " + caps.String()
		s.MustServe(what, span)
		s.AimChanges(what, span, 0, 0)
		s.expectSteadyAnswers(what+": writes", span, (*oracle.Timeline).Writes)
		s.expectSteadyAnswers(what+": reads", span, (*oracle.Timeline).Reads)
	}
}

// expectSteadyAnswers aims at no silence of over longestSilence. A busy machine can cause one, so it fails
// the drill only if such silences take a third of the span. Without pacing they take half or more.
func (s *Stage) expectSteadyAnswers(what string, span oracle.Span, figures func(*oracle.Timeline, oracle.Span, ...string) oracle.Figures) {
	s.Aim(func(r *Result) Aim {
		var silence, longest, inLongOnes time.Duration
		for at := span.From.Truncate(oracle.Tick); at < span.To; at += oracle.Tick {
			if figures(r.Timeline, oracle.Span{From: at, To: at + oracle.Tick}).Answered > 0 {
				silence = 0
				continue
			}
			if silence += oracle.Tick; silence > longestSilence+oracle.Tick {
				inLongOnes += oracle.Tick
			} else if silence > longestSilence {
				inLongOnes += silence
			}
			longest = max(longest, silence)
		}
		s.Expect(inLongOnes < (span.To-span.From)/3, "%s went unanswered for %v of %v", what, inLongOnes, span.To-span.From)
		measured := fmt.Sprintf("%s, at %.0f a second", seconds(longest), float64(figures(r.Timeline, span).Answered)/(span.To-span.From).Seconds())
		return Aim{what + ": longest time without an answer", "≤ " + seconds(longestSilence), measured, longest <= longestSilence}
	})
}
