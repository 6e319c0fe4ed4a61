package main

import (
	"fmt"
	"io"
	"sync"
)

// A promise is a claim of the documents that gets a verdict of its own.
type promise string

const (
	durable      promise = "an acknowledged write survives"
	linearizable promise = "linearizable across keys, accounts and gateways"
	refusal      promise = "without a quorum, writes are refused"
	resumption   promise = "writes resume within 10 s of a site's loss"
	pauseOnly    promise = "a failover is a pause, not an error"
	regrowth     promise = "sites leave and rejoin the vote by themselves"
	once         promise = "each command applies once, INCR too"
	inOrder      promise = "pipelined commands apply in order"
	unavailable  promise = "UNAVAILABLE never takes effect"
	unknown      promise = "UNKNOWN never applies after a later command"
	deadline     promise = "every command is answered within 10 s"
	decidedOnce  promise = "an id is decided once"
	conserved    promise = "money is conserved, and nobody overdraws"
	expiry       promise = "a hold settles once, and expires on time"
	wrongClock   promise = "one wrong clock harms no id and no hold"
	watched      promise = "EXEC fails if a watched key changed"
	scanned      promise = "SCAN gives Redis's guarantee"
	statusTrue   promise = "status answers in 2 s, with one leader a term"
	keyCommands  promise = "key commands reply as Redis does"
	moneyRules   promise = "money commands reply as documented"
	sizeLimits   promise = "the size limits are as documented"
	badInput     promise = "bad input gets an error, and harms nothing"
	demoWorks    promise = "the demo, its faults and settings work as documented"
	noCrash      promise = "no process crashes"
	unnoticed    promise = "planned work gives no client an error"
	orderlyClose promise = "a stopping gateway answers all that it ran"
	safeToStop   promise = "what is safe to stop is safe to stop"
	reshaped     promise = "a change of layout finishes by itself, evenly"
	twoCopies    promise = "with two copies, a site outlives a store"
	staysOut     promise = "drained and retired places stay out"
	canLose      promise = "the cluster can lose as many sites as status says"
	readiness    promise = "/healthz, /readyz and /metrics tell the truth"
	copiesAgree  promise = "all copies agree, whatever went before"
	scrubbed     promise = "the scrub finds a wrong copy, and never guesses"
	backedUp     promise = "a backup is one instant, with all earlier writes"
	recovered    promise = "a recovery loses only what it says, and for good"
	vouched      promise = "status names whom to vouch for, and that suffices"
	doors        promise = "every door asks who is there, and roles hold"
	rekeyed      promise = "keys are replaced live, and old ones are void"
	givesWay     promise = "a leader on thin links gives way within 10 s"
	failStop     promise = "a full or failing disk stops its process, which says so"
	exactAtPeak  promise = "every answer of the flood is exact"
	retried      promise = "a retry gets its own command's answer"
	keyDeadline  promise = "no key is read after its deadline"
	costly       promise = "a command that costs too much takes no effect"
	retained     promise = "only writable time counts towards retention"
	selfRepair   promise = "a voter can make itself whole"
	hotSpare     promise = "a dead store is rebuilt on its site's others"
	sentinel     promise = "Sentinel names a live gateway of the entry point"
	shedding     promise = "overload is refused, and ends with its cause"
	departed     promise = "what a closed connection left waiting is not run"
	rearranged   promise = "a lasting fault is worked around within 15 s"
	scripted     promise = "scripts and rewrites are atomic, and undone on error"
	upgraded     promise = "a release is rolled forward and back while it serves"
	hedged       promise = "one slow store delays nobody"
	keepsCopies  promise = "a flood that fills the links costs no copy"
)

var promises = []promise{durable, linearizable, refusal, resumption, pauseOnly, regrowth, once, inOrder, unavailable,
	unknown, deadline, decidedOnce, conserved, expiry, wrongClock, watched, scanned, statusTrue, keyCommands, moneyRules,
	sizeLimits, badInput, demoWorks, noCrash, unnoticed, orderlyClose, safeToStop, reshaped, twoCopies, staysOut, canLose,
	readiness, copiesAgree, scrubbed, backedUp, recovered, vouched, doors, rekeyed, givesWay, failStop, exactAtPeak,
	retried, keyDeadline, costly, retained, selfRepair, hotSpare, sentinel, shedding, departed, rearranged,
	scripted, upgraded, hedged, keepsCopies}

// shownFailures is how many failures of one promise each story prints.
const shownFailures = 12

// A verdict counts one story's checks.
type verdict struct {
	story           string
	out             io.Writer
	mu              sync.Mutex
	checked, failed map[promise]int
}

func newVerdict(story string, out io.Writer) *verdict {
	return &verdict{story: story, out: out, checked: map[promise]int{}, failed: map[promise]int{}}
}

func (v *verdict) check(p promise, ok bool, format string, args ...any) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.checked[p]++
	if !ok {
		if v.failed[p]++; v.failed[p] <= shownFailures {
			v.say("BROKEN (%s): %s", p, fmt.Sprintf(format, args...))
		}
	}
	return ok
}

// passed counts checks that were made without check, which is too slow for the flood.
func (v *verdict) passed(p promise, checks int) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.checked[p] += checks
}

func (v *verdict) say(format string, args ...any) {
	fmt.Fprintf(v.out, "%-10s %s\n", v.story, fmt.Sprintf(format, args...))
}

// summarize prints a line for each promise. In a whole run, one that nothing checked is a failure.
func summarize(out io.Writer, verdicts []*verdict, whole bool) (passed bool) {
	passed = true
	fmt.Fprintln(out)
	for _, p := range promises {
		checked, broken := 0, ""
		for _, v := range verdicts {
			checked += v.checked[p]
			if n := v.failed[p]; n > 0 {
				broken += fmt.Sprintf("  %d in %s", n, v.story)
			}
		}
		word := "held"
		if broken != "" {
			word, passed = "BROKEN", false
		} else if checked == 0 {
			word, passed = "unchecked", passed && !whole
		}
		fmt.Fprintf(out, "%-9s  %-55s %8d checks%s\n", word, p, checked, broken)
	}
	return passed
}
