package clustersim

import (
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/lab/simhost"
)

// playOldDisks goes beyond one old disk. Every running log goes back to a snapshot, and so does everything else but one kind
// of process, which alone knows better. An operator vouches wrongly for all. Nothing may be answered, and nothing destroyed:
// when the right disks are put back, every write must be there.
func (w *world) playOldDisks() {
	w.run(lookEvery)
	w.demandService("its start")
	knowers := []cluster.Role{cluster.RoleWitness, cluster.RoleStore, cluster.RoleGateway}[w.seed%3]
	late := w.seed/3%2 == 1 && knowers != cluster.RoleWitness // with none of them in touch, nobody could know
	w.shrinkForOldDisks(knowers != cluster.RoleWitness && w.oneIn(2))

	running := w.where(func(n *node) bool { return n.Up() })
	spared := slices.DeleteFunc(slices.Clone(running), func(n *node) bool { return n.Name.Role() != knowers })
	others := slices.DeleteFunc(running, func(n *node) bool { return n.Name.Role() == knowers })
	old := imagesOf(others)
	if w.run(time.Second); w.oneIn(2) { // so that the old disks have forgotten a term too
		w.repair(w.inflict((*world).kill, []*node{w.leader}))
		w.demandService("a restart")
	}
	w.run(2*time.Second + upTo(w.dice, 2*time.Second))

	var away *fault
	if late {
		away = w.inflict((*world).isolate, spared)
	}
	right := w.swapDisks(others, old)
	since := w.now()
	for second := range 20 {
		if w.run(time.Second); second == 12 && late { // a short history has had the time to outgrow the true one
			w.repair(away)
		}
		w.vouchForAll()
	}
	for i, name := range w.layout.AllGateways() {
		if w.tickets.lastSent(i) > since {
			w.failWithStatus(Durable, "%s acknowledged a write, though every log lacks what each %s knows of", name, knowers)
		}
	}
	w.count("old disks at every log, and only each "+string(knowers)+" knows", 1)
	w.swapDisks(others, right)
	w.recoverAll("the right disks are back")
}

// shrinkForOldDisks takes away some sites, and perhaps every witness first.
func (w *world) shrinkForOldDisks(noWitness bool) {
	var victims [][]*node
	for _, witness := range w.inRole(cluster.RoleWitness) {
		if noWitness {
			victims = append(victims, []*node{witness})
		}
	}
	for _, site := range slices.Backward(w.layout.Sites[1+w.dice.IntN(len(w.layout.Sites)):]) {
		victims = append(victims, w.at(site.Name))
	}
	for _, lost := range victims {
		if len(w.layout.Sites) == 1 && w.isLastSeatedWitness(lost[0]) {
			w.demandPauseWithout(lost)
			continue
		}
		w.inflict((*world).cutPower, lost)
		w.await(spacing, func() bool { return !slices.ContainsFunc(lost, w.seated) })
		w.run(time.Second)
		w.demandService("a loss")
	}
}

func (w *world) isLastSeatedWitness(n *node) bool {
	return slices.Equal(w.where(func(n *node) bool { return n.Name.Role() == cluster.RoleWitness && w.seated(n) }), []*node{n})
}

// demandPauseWithout takes away the last witness of a lone site. That must pause, and go on by itself once the witness is back.
func (w *world) demandPauseWithout(witness []*node) {
	away, since := w.inflict((*world).cutPower, witness), w.now()
	w.run(recoverWithin)
	for i, name := range w.layout.AllGateways() {
		if w.tickets.lastSent(i) > since {
			w.failWithStatus(Durable, "%s acknowledged a write, though the last site's last witness was away", name)
		}
	}
	w.count("pauses for the last site's last witness", 1)
	w.repair(away)
	w.demandService("the loss of the last witness")
}

func imagesOf(nodes []*node) (images []simhost.Image) {
	for _, n := range nodes {
		images = append(images, n.Snapshot())
	}
	return images
}

// swapDisks restarts some nodes on other disks, and returns those that they had.
func (w *world) swapDisks(nodes []*node, images []simhost.Image) (had []simhost.Image) {
	down := w.inflict((*world).cutPower, nodes)
	w.run(time.Second)
	had = imagesOf(nodes)
	for i, n := range nodes {
		n.Restore(images[i])
	}
	w.tracef("schedule", "other disks for %v", names(nodes))
	w.repair(down)
	return had
}
