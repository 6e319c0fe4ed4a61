// Package votingsim runs the real voting core on a fake network, fake disks and fake
// clocks, in one goroutine and from one seed, so that any run can be repeated.
//
// A world holds the demo's five sites and three entry points. Faults are done
// to it by a Story, or by a random schedule (RunSeed). All the while a judge,
// who knows the true time and sees every disk, holds it to the five promises.
// The judge shares no arithmetic with the core.
package votingsim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"time"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/policy"
	"holdout/internal/voting/quorum"
)

// Options say how closely a run is watched. They never change what happens in it.
type Options struct {
	Trace     io.Writer // receives faults, decisions and their reasons
	Messages  bool      // trace each message and each write to a disk too
	Porcupine bool      // have Porcupine check the clients' history as well
}

// A Violation is a broken promise, or an unmet expectation, that ended a run.
type Violation struct {
	At    time.Duration
	Check string // which check it failed, such as "promise 3"
	Text  string
}

func (v *Violation) Error() string {
	return fmt.Sprintf("at %.3f s, %s: %s", v.At.Seconds(), v.Check, v.Text)
}

type world struct {
	burst burst
	agenda
	Options
	dice   *rand.Rand
	net    network
	timing voting.Timing
	format format.Version
	// lacksEvidence keeps the released position from the witnesses, as a leader of release 1.0.0 did.
	lacksEvidence bool
	policy        voting.Policy
	hosts         [hostSlots]*host
	clients       clients
	judge         judge

	layouts []layout       // by version
	knows   [hostSlots]int // the version that each host holds

	keepEntries logpos.Index // sites trim their logs to this many; 0 keeps all
	encodes     bool         // messages pass through their codec
	filters     []*filter
	lastStep    time.Duration // of any clock
	heals       int           // counts heals of the whole network, which end flapping
	scratch     []byte
	said        []saying
}

// A saying is a reason that the core gave for something it did.
type saying struct {
	host quorum.Host
	text string
}

// newWorld creates a cluster with every host still down.
func newWorld(seed uint64, options Options) *world {
	w := &world{Options: options, dice: rand.New(rand.NewPCG(seed, 0)), timing: voting.DefaultTiming(), format: format.Newest, policy: policy.Advise}
	w.layouts = []layout{{listed: allHosts}}
	w.net = network{agenda: &w.agenda, dice: w.dice}
	w.net.heal(allHosts, allHosts)
	for id := range allHosts.All() {
		w.hosts[id] = newHost(w, id)
	}
	w.judge = newJudge(w)
	w.clients = clients{w: w, pace: usualPace}
	for entry := range allWitnesses.All() {
		w.clients.run(entry, true)
	}
	return w
}

var hostNames = func() map[quorum.Host]string {
	all := map[quorum.Host]string{}
	for h := range allHosts.All() {
		all[h] = placeNames[h]
	}
	return all
}()

func (w *world) config(h quorum.Host) voting.Config {
	l := w.layouts[w.knows[h]]
	return voting.Config{
		Host: h, Sites: allSites & l.listed, Witnesses: allWitnesses & l.listed, Retired: l.retired, Regions: l.regions,
		Names: hostNames, Timing: w.timing, Format: w.format, Policy: func(s *voting.Survey) voting.Advice { return w.policy(s) }, Seed: w.dice.Uint64(),
	}
}

// play runs a script to its end, or to the first violation. A panic in the
// core is one.
func (w *world) play(script func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
			return
		case *Violation:
			err = cause
		default:
			err = &Violation{At: w.now, Check: "panic", Text: fmt.Sprintf("%v\n%s", cause, debug.Stack())}
		}
		w.tracef("FAILED %v", err)
		w.traceHosts()
	}()
	script()
	if w.Porcupine && !w.clients.history.linearizable() {
		w.fail(linearizable, "Porcupine finds no order for the clients' history")
	}
	return nil
}

func (w *world) fail(check, format string, args ...any) {
	panic(&Violation{At: w.now, Check: check, Text: fmt.Sprintf(format, args...)})
}

func (w *world) tracef(format string, args ...any) {
	if w.Trace != nil {
		fmt.Fprintf(w.Trace, "%9.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

func (w *world) traceHosts() {
	for id := range allHosts.All() {
		w.tracef("  %s: %s", placeNames[id], w.hosts[id].describe())
	}
}

// up is the set of hosts that have been started and not killed.
func (w *world) up() quorum.HostSet {
	return where(allHosts, func(h quorum.Host) bool { return w.hosts[h].process != nil })
}

// elected is the set of sites that believe they lead, rightly or not.
func (w *world) elected() quorum.HostSet {
	return where(allSites, func(h quorum.Host) bool { return w.hosts[h].term() != 0 })
}

// leader is the elected site with the highest term, or nobody.
func (w *world) leader() quorum.HostSet {
	var leader quorum.HostSet
	var newest logpos.Term
	for h := range allSites.All() {
		if term := w.hosts[h].term(); term > newest {
			leader, newest = quorum.Hosts(h), term
		}
	}
	return leader
}

// voters is the last committed voting set; during a change, the old one.
func (w *world) voters() quorum.HostSet { return w.judge.seating.old.sites }

// hasSaid reports whether one of the hosts gave a reason that holds each part
// of the pattern in order. The parts are separated by "...".
func (w *world) hasSaid(hosts quorum.HostSet, pattern string, since int) bool {
	for _, s := range w.said[since:] {
		if hosts.Has(s.host) && resembles(s.text, pattern) {
			return true
		}
	}
	return false
}

func resembles(text, pattern string) bool {
	for part := range strings.SplitSeq(pattern, "...") {
		var found bool
		if _, text, found = strings.Cut(text, part); !found {
			return false
		}
	}
	return true
}

// pick draws one host of a set, as a set; from nobody, nobody.
func (w *world) pick(set quorum.HostSet) quorum.HostSet {
	if set.Len() <= 1 {
		return set
	}
	return quorum.Hosts(listed(set)[w.dice.IntN(set.Len())])
}

// each does something to every host of a set.
func (w *world) each(set quorum.HostSet, do func(*host)) {
	for h := range set.All() {
		do(w.hosts[h])
	}
}
