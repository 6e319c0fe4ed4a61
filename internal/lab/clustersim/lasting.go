package clustersim

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/oracle"
	"holdout/internal/lab/simnet"
)

// lastingHarms are those that nobody mends. Most leave their victims running, and in touch with some.
var lastingHarms = []harm{
	(*world).degradeLink, (*world).degradeLink, (*world).degradeLink, (*world).degradeLink,
	(*world).slowDisk, (*world).killOne,
}

// playLasting leaves a few faults in place, and then takes the leader at its word:
// it loses as many sites as status says that it can, 15 s apart, and demands service after each.
func (w *world) playLasting() {
	w.run(lookEvery)
	w.demandService("its start")
	w.run(8 * time.Second)
	for faults := oneOf(w.dice, 1, 1, 2, 3); faults > 0; {
		if w.inflict(oneOf(w.dice, lastingHarms...), w.victims()) != nil {
			faults--
			w.run(spacing)
			w.takeWord(oneOf(w.dice, 0, 0, 1))
		}
	}
	w.takeWord(len(w.layout.Sites))
	w.recoverAll("the lasting faults")
}

// takeWord loses at most so many sites. The word given before a loss holds after it, less one.
func (w *world) takeWord(most int) {
	for owed := 0; most > 0; most, owed = most-1, owed-1 {
		var downfall []string
		if w.look(); w.leader != nil && w.leader.seen.log.Writable {
			owed, downfall = max(owed, w.leader.seen.log.CanLose()), w.leader.seen.log.Downfall
		}
		w.count(fmt.Sprintf("words: can lose %d of %d", owed, len(w.livingSites())), 1)
		if owed == 0 {
			return
		}
		site := oneOf(w.dice, w.livingSites()...)
		if n := w.dice.IntN(3); n == 0 && w.leader != nil {
			site = w.leader.Name.Place()
		} else if n == 1 && len(downfall) > 0 && slices.Contains(w.livingSites(), downfall[0]) {
			site = downfall[0]
		}
		w.tracef("schedule", "the word is that %d sites can be lost, and that losing %v would stop writes", owed, downfall)
		struck := w.now()
		victims := w.lossAround(site, downfall)
		w.inflict(oneOf(w.dice, (*world).cutPower, (*world).kill), victims)
		w.run(spacing)
		w.count("losses on the word of can_lose", 1)
		pause := spacing
		for i := range w.gateways { // a bad link may strand an entry point, but not all of them
			pause = min(pause, w.tickets.longestPause(i, struck, w.now()))
		}
		if w.notePause(pause); pause > oracle.ResumeWithin {
			w.failWithStatus(CanLose, "status said %d, and after the loss of %v at %.3f s every gateway went %.1f s without a write; in force: %v",
				owed, names(victims), struck.Seconds(), pause.Seconds(), w.faults)
		}
	}
}

func (w *world) livingSites() (sites []string) {
	for _, log := range w.inRole(cluster.RoleLog) {
		if log.down == 0 {
			sites = append(sites, log.Name.Place())
		}
	}
	return sites
}

// degradeLink spoils the link between a site and any other place, one way or both.
func (w *world) degradeLink(victims []*node) *fault {
	a, b := victims[0].Name.Place(), oneOf(w.dice, w.layout.Places()...)
	if _, isSite := w.layout.Site(a); !isSite {
		b = oneOf(w.dice, w.layout.Sites...).Name
	}
	if a == b {
		return nil
	}
	if w.oneIn(2) {
		a, b = b, a
	}
	both, dice := !w.oneIn(3), w.newDice()
	link := simnet.Fault{Between: func(from, to string) bool {
		from, to = placeOf(from), placeOf(to)
		return from == a && to == b || both && from == b && to == a
	}}
	kind := oneOf(w.dice, "cut link", "slow link", "thin link", "lossy link")
	lost := oneOf(w.dice, 0.01, 0.05, 0.2, 0.4)
	switch kind {
	case "slow link":
		link.Delay = oneOf(w.dice, 100*time.Millisecond, 200*time.Millisecond, 350*time.Millisecond, time.Second)
	case "thin link":
		link.BytesPerSecond = oneOf(w.dice, 1<<10, 3<<10, 8<<10, 20<<10)
	case "lossy link":
		link.Resending = func() (delay time.Duration) {
			for timeout := 200 * time.Millisecond; dice.Float64() < lost; timeout *= 2 {
				delay += timeout
			}
			return delay
		}
		w.tracef("schedule", "%g of what is sent is lost", lost)
	}
	w.tracef("schedule", "%s from %s to %s, both ways %v, delay %v, bytes a second %d", kind, a, b, both, link.Delay, link.BytesPerSecond)
	return &fault{kind: kind, victims: w.at(a), otherEnd: w.at(b), undo: w.network.Impose(link)}
}

func (w *world) slowDisk(victims []*node) *fault {
	n := oneOf(w.dice, victims...)
	if w.hostOf(n) == 0 || n.hampered > 0 {
		return nil
	}
	extra := oneOf(w.dice, 100*time.Millisecond, 300*time.Millisecond, 700*time.Millisecond, 3*time.Second)
	w.tracef("schedule", "each sync of %s takes %v more", n.Name, extra)
	n.SlowDisk(extra)
	return &fault{kind: "slow disk", victims: []*node{n}, undo: func() { n.SlowDisk(0) }}
}

// killOne takes a store, a gateway or a witness.
func (w *world) killOne([]*node) *fault {
	role := oneOf(w.dice, cluster.RoleStore, cluster.RoleGateway, cluster.RoleWitness)
	n := oneOf(w.dice, w.inRole(role)...)
	if n.down > 0 {
		return nil
	}
	return w.crash("dead "+string(role), []*node{n}, func(n *node) { n.Kill() })
}
