package votingsim

import (
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// start does nothing to a host that is up, or that its own layout does not list.
func (h *host) start() {
	if h.process != nil {
		return
	}
	if h.enterEra(); !h.w.layouts[h.w.knows[h.id]].listed.Has(h.id) {
		return
	}
	h.w.tracef("%v starts", h)
	h.starts++
	if allSites.Has(h.id) {
		h.startSite()
	} else {
		h.witness = voting.NewWitness(h.w.config(h.id), h.disk.witness, h.now())
		h.process = h.witness
	}
	h.output()
}

// kill cuts the power. Half the time every unsynced write is lost; otherwise
// the first few may have reached the disk.
func (h *host) kill() {
	if h.process == nil {
		return
	}
	h.swapped = h.swapped && (h.suspect() || len(h.disk.pending) > 0)
	unsynced := len(h.disk.pending)
	kept := h.w.dice.IntN(2) * h.w.dice.IntN(unsynced+1)
	h.w.tracef("%v dies, and keeps %d of %d unsynced writes", h, kept, unsynced)
	h.disk.losePower(kept)
	h.process, h.site, h.witness, h.paused, h.unread = nil, nil, nil, false, nil
}

func (h *host) restart() {
	h.kill()
	h.start()
}

func (h *host) pause() {
	h.w.tracef("%v is paused", h)
	h.paused = h.process != nil
	h.pauses = append(h.pauses[max(0, len(h.pauses)-2):], pause{from: h.w.now})
}

func (h *host) resume() {
	if !h.paused {
		return
	}
	h.w.tracef("%v resumes", h)
	unread := h.unread
	h.paused, h.unread, h.pauses[len(h.pauses)-1].to = false, nil, h.w.now
	for _, give := range unread {
		h.input(give)
	}
}

// replaceDisk kills the host and leaves it down, with other contents on its disk.
func (h *host) replaceDisk(with image) {
	h.kill()
	h.lost, h.swapped = append(h.lost, h.disk.backup()), true
	h.disk.image = with.backup()
	h.w.tracef("%v's disk is replaced: %s", h, h.describe())
}

func (h *host) emptyDisk() {
	var blank image
	if allSites.Has(h.id) {
		blank.apply(voting.Blank(h.id, h.w.dice.Uint64()))
	} else {
		blank.witness = voting.WitnessBlank(h.id, h.w.dice.Uint64())
	}
	h.replaceDisk(blank)
}

func (h *host) stallDisk() {
	h.w.tracef("%v's disk stalls", h)
	h.disk.stalled = true
}

func (h *host) slowDisk(sync time.Duration) {
	h.w.tracef("%v's disk takes up to %v to sync", h, sync)
	h.disk.slowest = sync
}

func (h *host) mendDisk() {
	if h.disk.stalled || h.disk.slowest != usualSync {
		h.w.tracef("%v's disk recovers", h)
	}
	h.disk.stalled, h.disk.slowest = false, usualSync
	h.sync()
}

func (h *host) killStore() {
	h.w.tracef("%v loses a store", h)
	h.stores.dead = true
}

func (h *host) stallStores() {
	h.w.tracef("%v's stores stall", h)
	h.stores.stalled = true
}

func (h *host) chillStores() {
	h.w.tracef("%v's stores are cold", h)
	h.stores.cold = true
}

func (h *host) crampLog() {
	h.w.tracef("%v's log has no room to grow", h)
	h.stores.cramped = true
}

func (h *host) mendStores() {
	if h.stores.dead || h.stores.stalled || h.stores.cold {
		h.w.tracef("%v's stores recover", h)
	}
	h.stores.dead, h.stores.stalled, h.stores.cold, h.stores.trailBy = false, false, false, 0
}

// mend undoes all that is wrong with the host itself.
func (h *host) mend() {
	h.mendDisk()
	h.mendStores()
	h.mendClock()
	h.resume()
	h.start()
}

// cutOneWay stops what some hosts send to others. Chance decides whether it is
// lost, or arrives when the cut heals.
func (w *world) cutOneWay(from, to quorum.HostSet) {
	holds := w.dice.IntN(3) == 0
	w.tracef("cut from %s to %s (delivers on healing: %v)", names(from), names(to), holds)
	w.net.cut(from, to, holds)
}

func (w *world) cut(a, b quorum.HostSet) {
	w.cutOneWay(a, b)
	w.cutOneWay(b, a)
}

func (w *world) isolate(set quorum.HostSet) { w.cut(set, allHosts&^set) }

func (w *world) heal(a, b quorum.HostSet) {
	w.tracef("links heal between %s and %s", names(a), names(b))
	w.net.heal(a, b)
	w.net.heal(b, a)
}

// flap cuts and heals links in turn, until the whole network is healed.
func (w *world) flap(a, b quorum.HostSet, down, up time.Duration) {
	heals := w.heals
	w.cut(a, b)
	w.after(down, func() {
		if w.heals == heals {
			w.heal(a, b)
		}
	})
	w.after(down+up, func() {
		if w.heals == heals {
			w.flap(a, b, down, up)
		}
	})
}

// shape changes links in both directions.
func (w *world) shape(a, b quorum.HostSet, change func(*link)) {
	visit := func(_, _ quorum.Host, l *link) { change(l) }
	w.net.eachLink(a, b, visit)
	w.net.eachLink(b, a, visit)
}

func (w *world) throttle(a, b quorum.HostSet, bitsPerSecond float64) {
	w.tracef("links between %s and %s carry %g bit/s", names(a), names(b), bitsPerSecond)
	w.shape(a, b, func(l *link) { l.bitsPerSecond = bitsPerSecond })
}

func (w *world) delay(a, b quorum.HostSet, roundTrip time.Duration) {
	w.tracef("round trips between %s and %s take %v", names(a), names(b), roundTrip)
	w.shape(a, b, func(l *link) { l.delay = roundTrip / 2 })
}

func (w *world) spoil(a, b quorum.HostSet, loss float64) {
	w.tracef("links between %s and %s lose %g of their messages", names(a), names(b), loss)
	w.shape(a, b, func(l *link) { l.loss = loss })
}

func (w *world) healNetwork() {
	w.tracef("the network heals")
	w.heals++
	w.net.weather = weather{}
	w.net.heal(allHosts, allHosts)
	w.dropFilters()
}

func (w *world) healEverything() {
	w.healNetwork()
	w.each(allHosts, (*host).learnLayout)
	w.each(allHosts, (*host).mend)
	w.clients.idle, w.clients.deadGateways = false, 0
}

// handOver does what an operator might: it asks a leader to make way.
func (h *host) handOver(to quorum.Host) {
	h.input(func() {
		_, err := h.site.node.HandOver(h.now(), to)
		h.w.tracef("%v is asked to hand over to %s (error: %v)", h, placeNames[to], err)
	})
}
