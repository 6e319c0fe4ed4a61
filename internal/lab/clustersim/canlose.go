package clustersim

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simnet"
	"holdout/internal/voting/linkstat"
	"holdout/internal/voting/protocol"
)

// Margin demands that "can lose" is not too low. Real processes cannot be held to that at any given moment:
// a busy machine makes probes late, and status must then promise less.
var Margin Plot = (*world).playMargin

func (w *world) playMargin() {
	w.run(lookEvery)
	w.demandService("its start")
	w.demandHealth()
	w.run(2 * time.Second)
	sites := len(w.layout.Sites)
	w.demandMargin(sites-1, "after its start")

	// The only gateways of an entry point die while its links are unproven, and those links are then mended.
	entry := w.gateways[0].Entry
	thin := w.inflict(func(w *world, victims []*node) *fault {
		return &fault{kind: "thin link", victims: victims, undo: w.network.Impose(simnet.Fault{BytesPerSecond: 3 << 10, Between: func(from, to string) bool {
			return (placeOf(from) == entry) != (placeOf(to) == entry)
		}})}
	}, w.at(entry))
	w.run(spacing)
	w.inflict((*world).kill, w.where(func(n *node) bool { return n.Name.Place() == entry && n.Name.Role() == cluster.RoleGateway }))
	if w.run(spacing); w.countsOn(entry) {
		w.failWithStatus(CanLose, "status counts on a thin link to %s, which has no gateway", entry)
	}
	w.repair(thin)
	if !w.await(time.Minute, func() bool { return w.countsOn(entry) }) {
		w.failWithStatus(CanLose, "status does not count on the mended links to %s, which has no gateway", entry)
	}
	w.recoverAll("the thin links")
	w.demandHealth()
	w.run(time.Minute) // for which their stalls are remembered

	lost := oneOf(w.dice, slices.DeleteFunc(w.livingSites(), func(site string) bool { return site == w.leader.Name.Place() })...)
	w.inflict((*world).kill, w.at(lost))
	w.await(spacing, func() bool { return w.members().Voters.Sites.Len() < sites && w.members().Outgoing.Sites == 0 })
	w.demandMargin(sites-2, "once "+lost+" is dropped")
	w.recoverAll("the loss of " + lost)
}

func (w *world) demandMargin(want int, when string) {
	if w.look(); w.leader == nil || w.leader.seen.log.CanLose() != want {
		w.failWithStatus(CanLose, "%s, status does not say that %d sites can be lost", when, want)
	}
}

// countsOn reports whether the leader takes its link to a place for sound.
func (w *world) countsOn(place string) bool {
	if w.leader == nil {
		return false
	}
	links := w.leader.seen.log.Outlook.Voting.Reach[w.hostOf(w.leader)].Links
	return slices.ContainsFunc(links, func(l protocol.Link) bool { return l.To == w.layout.HostOf(place) && l.Loss < linkstat.DoubtfulLoss })
}
