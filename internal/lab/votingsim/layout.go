package votingsim

import (
	"slices"

	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

// A layout is one version of the cluster's description. Hosts learn of versions
// when a story or a schedule says so, which may be long after the others have.
type layout struct {
	listed, retired quorum.HostSet
	era             recovery.Era
	regions         quorum.Regions
}

func (w *world) layout() layout { return w.layouts[len(w.layouts)-1] }

// foundWithout makes the cluster anew, before it starts. The absent have empty disks.
func (w *world) foundWithout(absent quorum.HostSet) {
	w.layouts = []layout{{listed: allHosts &^ absent, regions: w.layout().regions}}
	w.each(allSites&^absent, func(h *host) { h.disk.apply(voting.Genesis(w.config(h.id))) })
	w.each(absent, func(h *host) { h.emptyDisk(); h.lost, h.swapped = nil, false })
	w.judge = newJudge(w)
}

func (w *world) publish(next layout) {
	w.layouts = append(w.layouts, next)
	w.tracef("layout %d lists %s, and retires %s", len(w.layouts)-1, names(next.listed), names(next.retired))
}

// join lists new hosts, and starts them. Nobody else knows of them yet.
func (w *world) join(set quorum.HostSet) {
	l := w.layout()
	if set &^= l.listed | l.retired; set != 0 {
		w.publish(layout{l.listed | set, l.retired, l.era, l.regions})
		w.each(set, func(h *host) { h.learnLayout(); h.start() })
	}
}

func (w *world) retire(set quorum.HostSet) {
	l := w.layout()
	w.publish(layout{l.listed, l.retired | set&l.listed, l.era, l.regions})
}

// forgetTheGone stops listing the retired hosts that the membership has done with.
func (w *world) forgetTheGone() {
	if l, gone := w.layout(), w.judge.members.Gone(); l.listed&gone != 0 {
		w.publish(layout{l.listed &^ gone, l.retired, l.era, l.regions})
	}
}

// learnLayout gives the host the newest layout. A host that is no longer listed
// is never told, and goes on as it was.
func (h *host) learnLayout() {
	w := h.w
	if newest := len(w.layouts) - 1; w.knows[h.id] != newest && w.layout().listed.Has(h.id) {
		w.knows[h.id] = newest
		w.tracef("%v learns of layout %d", h, newest)
		h.input(func() {
			if h.site != nil {
				h.site.node.Reconfigure(h.now(), w.config(h.id))
			} else {
				h.witness.Reconfigure(w.config(h.id))
			}
		})
	}
}

// forgetLayout restarts the host with an earlier layout, as from its cluster file.
func (h *host) forgetLayout(version int) {
	if h.w.layouts[version].listed.Has(h.id) {
		h.kill()
		h.w.tracef("%v goes back to layout %d", h, version)
		h.w.knows[h.id] = version
		h.start()
	}
}

// fullySeated allows fewer seats than fullSeating in one case: each witness that is left out would make the loss of a further region fatal.
func (w *world) fullySeated() bool {
	l, now, full := w.layout(), w.judge.seating.new, w.fullSeating()
	if now == full {
		return true
	}
	seat := func(witnesses quorum.HostSet) half {
		h := seatsFor(full.sites | witnesses)
		h.twins = l.makesTwins(h)
		return h
	}
	fatalRegions := func(h half) int {
		return len(slices.DeleteFunc(slices.Clone(l.regions), func(region quorum.HostSet) bool { return h.quorumIn(allHosts &^ region) }))
	}
	seated := now.panel & full.panel & allWitnesses
	return now == seat(seated) && now.twins == full.twins && seated != 0 &&
		where(full.panel&allWitnesses&^seated, func(h quorum.Host) bool { return fatalRegions(seat(seated|quorum.Hosts(h))) <= fatalRegions(now) }) == 0
}

// fullSeating is where a healthy cluster ends up.
func (w *world) fullSeating() half {
	serving := w.layout().listed &^ w.layout().retired
	sites := w.layout().oneOfEachRegion(serving&allSites&^w.judge.members.Drained, w.judge.seating.new.sites)
	if sites == 0 {
		return w.judge.seating.new // the last voter stays, drained or not
	}
	full := seatsFor(sites | serving&allWitnesses)
	full.twins = w.layout().makesTwins(full)
	return full
}
