package clustersim

import (
	"fmt"
	"holdout/internal/voting/quorum"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simnet"
)

// A fault lasts until it is repaired.
type fault struct {
	kind    string
	victims []*node
	undo    func()
	// otherEnd is set for a bad link. The cluster may do without either end.
	otherEnd []*node
	crashed  bool // its victims do not run
	brief    bool // it is repaired at once
}

// A harm makes a fault, or returns nil if it does not apply to these victims.
type harm func(w *world, victims []*node) *fault

// harms are drawn evenly, so some are listed more than once.
var harms = []harm{
	(*world).cutPower, (*world).cutPower, (*world).cutPower, (*world).cutPowerAtSync, (*world).cutPowerAtSync,
	(*world).kill, (*world).kill, (*world).stop,
	(*world).isolate, (*world).isolate, (*world).cutOneWay, (*world).spoilLink, (*world).resetConnections,
	(*world).freeze, (*world).stallDisk, (*world).upsetClock, (*world).upsetClock, (*world).setWallClock,
	(*world).emptyDisk, (*world).rollBackDisk, (*world).strandLeader,
}

// victims picks a place or one process. Voters and the leader are the likeliest.
func (w *world) victims() []*node {
	log := oneOf(w.dice, w.inRole(cluster.RoleLog)...)
	if voters := w.where(func(n *node) bool { return w.members().Voters.Sites.Has(w.hostOf(n)) }); len(voters) > 0 && !w.oneIn(4) {
		log = oneOf(w.dice, voters...)
	}
	if w.oneIn(4) && w.leader != nil {
		log = w.leader
	}
	site, gateway := log.Name.Place(), oneOf(w.dice, w.inRole(cluster.RoleGateway)...)
	switch n := w.dice.IntN(20); {
	case n < 3 && w.layout.RegionOf(site) != "":
		return w.inRegion(w.layout.RegionOf(site))
	case n < 7:
		return w.at(site)
	case n < 9:
		return []*node{log}
	case n < 16:
		if stores := slices.DeleteFunc(w.at(site), func(n *node) bool { return n == log }); len(stores) > 0 {
			return []*node{oneOf(w.dice, stores...)}
		}
		return []*node{log}
	case n < 17:
		return []*node{gateway}
	case n < 19:
		return []*node{w.node(cluster.WitnessAt(gateway.Name.Place()))}
	}
	return w.at(gateway.Name.Place())
}

func (w *world) votersByCopy() (whole, holed []string) {
	for _, log := range w.where(func(n *node) bool { return n.hampered == 0 && w.members().Voters.Sites.Has(w.hostOf(n)) }) {
		if site := log.Name.Place(); slices.ContainsFunc(w.at(site), func(n *node) bool { return n.hampered > 0 }) {
			holed = append(holed, site)
		} else {
			whole = append(whole, site)
		}
	}
	return whole, holed
}

// inflict does a harm, and keeps the books. It returns nil if the harm does not apply.
func (w *world) inflict(h harm, victims []*node) *fault {
	w.look()
	w.calmSince.Store(int64(never))
	f := h(w, victims)
	if f == nil {
		return nil
	}
	for _, n := range f.victims {
		n.hampered++
	}
	w.look()
	w.faults, w.disturbed = append(w.faults, f), w.now()
	w.tracef("schedule", "FAULT: %v", f)
	w.count("faults: "+f.kind, 1)
	w.tickets.expectRefusals(w.mustRefuse())
	return f
}

func (w *world) repair(f *fault) {
	if !slices.Contains(w.faults, f) {
		return
	}
	w.look()
	w.tickets.expectRefusals(nil)
	w.tracef("schedule", "REPAIR: %v", f)
	w.faults = slices.DeleteFunc(w.faults, func(g *fault) bool { return g == f })
	for _, n := range f.victims {
		if n.hampered--; w.seated(n) {
			w.disturbed = w.now() // a restart counts as a failure
		}
	}
	f.undo()
	w.tickets.expectRefusals(w.mustRefuse())
}

func (f *fault) String() string {
	if f.otherEnd != nil {
		return fmt.Sprintf("%s between %v and %v", f.kind, names(f.victims), names(f.otherEnd))
	}
	return fmt.Sprintf("%s, %v", f.kind, names(f.victims))
}

func names(nodes []*node) (all []cluster.Process) {
	for _, n := range nodes {
		all = append(all, n.Name)
	}
	return all
}

func (w *world) crash(kind string, victims []*node, how func(*node)) *fault {
	for _, n := range victims {
		how(n)
		n.down++
	}
	return &fault{kind: kind, victims: victims, crashed: true, undo: func() {
		for _, n := range victims {
			if n.down--; n.down == 0 && !n.destroyed && (w.layout.Has(n.Name) || w.keepFiles && w.oneIn(2)) {
				if w.layout.Has(n.Name) {
					n.Start(w.fileOf(n))
				} else {
					n.Start(n.file) // it has left, and has not heard
				}
			}
		}
	}}
}

func (w *world) cutPower(victims []*node) *fault {
	return w.crash("power cut", victims, func(n *node) { n.CutPower() })
}

func (w *world) cutPowerAtSync(victims []*node) *fault {
	first := oneOf(w.dice, victims...)
	first.CutPowerAtSync(w.dice.IntN(6), 5*time.Second)
	return w.crash("power cut during a sync", victims, func(n *node) { n.CutPower() })
}

func (w *world) kill(victims []*node) *fault {
	return w.crash("kill", victims, func(n *node) { n.Kill() })
}

func (w *world) stop(victims []*node) *fault {
	if slices.ContainsFunc(victims, func(n *node) bool { return n.hampered > 0 }) {
		return nil // a stalled disk or a stopped clock may hold it up for good
	}
	return w.crash("orderly stop", victims, func(n *node) { n.Stop(); w.look() })
}

func (w *world) emptyDisk(victims []*node) *fault {
	n := oneOf(w.dice, victims...)
	// An emptied seat stays silent until it is voted out, for which the others must be a quorum.
	others := w.standingWithout([]*node{n})
	if w.storming { // all will be back, and an operator may vouch for them
		others.hosts, others.suspects = w.hostsOf(w.where(func(o *node) bool { return o != n })), 0
	}
	if !w.mayLoseDisk(n) || w.seated(n) && !w.hasQuorum(others) {
		return nil
	}
	return w.loseDisk("empty disk", n, n.Wipe)
}

func (w *world) rollBackDisk(victims []*node) *fault {
	n := oneOf(w.dice, victims...)
	old := oneOf(w.dice, n.snapshots...)
	if !w.mayLoseDisk(n) {
		return nil
	}
	w.tracef("schedule", "%s goes back to its disk of %.3f", n.Name, old.taken.Seconds())
	return w.loseDisk("old disk", n, func() { n.Restore(old.image) })
}

func (w *world) loseDisk(kind string, n *node, replace func()) *fault {
	alone := n.seen.log.Voting.Leading && n.seen.log.Voting.Voters == quorum.Hosts(w.hostOf(n))
	f := w.crash(kind, []*node{n}, func(n *node) { n.CutPower() })
	if replace(); n.Name.Role() != cluster.RoleGateway {
		n.lostAt = w.now()
	}
	if w.storming && w.seated(n) {
		w.lostSeats, w.lostLastSite = append(w.lostSeats, n), w.lostLastSite || alone
	}
	f.brief, w.disksLost = true, w.disksLost+1
	return f
}

// among matches the hosts of some nodes. An entry point's clients go with its gateways.
func among(nodes []*node) func(host string) bool {
	set := map[string]bool{}
	for _, n := range nodes {
		if set[string(n.Name)] = true; len(nodes) > 1 && n.Name.Role() == cluster.RoleGateway {
			set[n.Name.Place()+"/clients"] = true
		}
	}
	return func(host string) bool { return set[host] }
}

func (w *world) cut(kind string, victims []*node, between func(from, to string) bool) *fault {
	return &fault{kind: kind, victims: victims, undo: w.network.Impose(simnet.Fault{Between: between})}
}

func (w *world) isolate(victims []*node) *fault {
	inside := among(victims)
	return w.cut("isolation", victims, func(from, to string) bool { return inside(from) != inside(to) })
}

func (w *world) cutOneWay(victims []*node) *fault {
	inside, outward := among(victims), w.oneIn(2)
	return w.cut("one-way cut", victims, func(from, to string) bool { return inside(from) == outward && inside(to) != outward })
}

// strandLeader cuts the leader off together with an entry point, and stops its clock.
// By that clock its lease never ends, and it still has clients.
func (w *world) strandLeader([]*node) *fault {
	if w.leader == nil || w.leader.destroyed {
		return nil
	}
	leader := w.leader
	f := w.isolate(slices.Concat(w.at(leader.Name.Place()), w.at(oneOf(w.dice, w.layout.Entries...).Name)))
	w.clocksErred = true
	leader.Clock.SetRate(0)
	heal := f.undo
	f.kind, f.undo = "stranded leader", func() { heal(); setRight([]*node{leader}) }
	return f
}

// spoilLink cuts or delays the link between a site and one other place.
func (w *world) spoilLink(victims []*node) *fault {
	a, b := victims[0].Name.Place(), oneOf(w.dice, w.inRole(cluster.RoleLog)...).Name.Place()
	if a == b {
		return nil
	}
	link := simnet.Fault{Between: func(from, to string) bool {
		from, to = placeOf(from), placeOf(to)
		return from == a && to == b || from == b && to == a
	}}
	kind := "cut link"
	if w.oneIn(2) {
		kind, link.Delay = "slow link", time.Millisecond+upTo(w.dice, time.Second)
		w.tracef("schedule", "%v more each way between %s and %s", link.Delay, a, b)
	}
	return &fault{kind: kind, victims: w.at(a), otherEnd: w.at(b), undo: w.network.Impose(link)}
}

func (w *world) resetConnections(victims []*node) *fault {
	inside := among(victims)
	w.network.Reset(func(from, _ string) bool { return inside(from) })
	return &fault{kind: "reset connections", victims: victims, undo: func() {}, brief: true}
}

func (w *world) stallDisk(victims []*node) *fault {
	if w.hostsOf(victims) == 0 {
		return nil
	}
	stall := func(stalled bool) {
		for _, n := range victims {
			n.StallDisk(stalled)
		}
	}
	stall(true)
	return &fault{kind: "stalled disk", victims: victims, undo: func() { stall(false) }}
}

// freeze pauses machines with their clocks, which may or may not catch up when they wake.
func (w *world) freeze(victims []*node) *fault {
	began, catchesUp := w.now(), w.oneIn(2)
	w.clocksErred = true
	for _, n := range victims {
		n.Clock.SetRate(0)
		n.Pause(true)
		n.frozen = true
	}
	return &fault{kind: "freeze", victims: victims, undo: func() {
		for _, n := range victims {
			if n.Clock.SetRate(1); catchesUp {
				n.Clock.Jump(w.now() - began)
			}
			n.Clock.SetWall(0)
			n.Pause(false)
			n.frozen = false
		}
	}}
}

// upsetClock has clocks stop, crawl, race or jump while their processes go on.
func (w *world) upsetClock(victims []*node) *fault {
	rate, jump := oneOf(w.dice, 0, 0, 0.1, 1, 3), time.Duration(0)
	if rate > 1 && !w.mayBeAhead(victims) {
		return nil
	}
	if rate == 1 {
		jump = upTo(w.dice, oneOf(w.dice, 2*time.Second, time.Minute, 48*time.Hour))
	}
	w.clocksErred = true
	w.tracef("schedule", "the clocks of %v jump by %v and run at %v", names(victims), jump, rate)
	for _, n := range victims {
		n.Clock.SetRate(rate)
		n.Clock.Jump(jump)
	}
	return &fault{kind: "wrong clock", victims: victims, brief: rate == 1, undo: func() { setRight(victims) }}
}

func (w *world) setWallClock(victims []*node) *fault {
	ahead := oneOf(w.dice, -48*time.Hour, -10*time.Second, 10*time.Second, 48*time.Hour)
	if ahead > 0 && !w.mayBeAhead(victims) {
		return nil
	}
	w.tracef("schedule", "the time of day at %v is ahead by %v", names(victims), ahead)
	for _, n := range victims {
		n.Clock.SetWall(ahead)
	}
	return &fault{kind: "wrong time of day", victims: victims, undo: func() { setRight(victims) }}
}

// mayBeAhead lets the wall clocks of only one place in a run be ahead, since several can rightly bring expiry forward.
func (w *world) mayBeAhead(victims []*node) bool {
	if w.wasAhead || slices.ContainsFunc(victims, func(n *node) bool { return n.Name.Place() != victims[0].Name.Place() }) {
		return false
	}
	w.wasAhead = true
	return true
}

func setRight(nodes []*node) {
	for _, n := range nodes {
		n.Clock.SetRate(1)
		n.Clock.SetWall(0)
	}
}
