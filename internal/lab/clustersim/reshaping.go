package clustersim

import (
	"fmt"
	"slices"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/format"
	"holdout/internal/voting/quorum"
)

// Reshaping adds and retires sites and entry points, moves partitions and raises the format,
// with short faults in between. At the end of each round all is repaired, and every change must finish.
var Reshaping Plot = (*world).playReshaping

var reshapingHarms = []harm{
	(*world).cutPower, (*world).cutPower, (*world).cutPowerAtSync, (*world).cutPowerAtSync, (*world).kill, (*world).kill, (*world).stop,
	(*world).isolate, (*world).cutOneWay, (*world).spoilLink, (*world).resetConnections, (*world).freeze,
}

func (w *world) playReshaping() {
	w.keepFiles = true
	w.run(lookEvery)
	w.demandService("its start")
	w.run(time.Second + upTo(w.dice, 2*time.Second))
	for w.now() < playFor+15*time.Second {
		w.calmSince.Store(int64(never))
		for range 3 + w.dice.IntN(8) {
			switch n := w.dice.IntN(10); {
			case n < 5:
				w.reshape()
			case n < 8:
				victims := w.victims()
				if w.oneIn(3) {
					victims = w.at(oneOf(w.dice, w.layout.Places()...))
				}
				if len(victims) == 0 {
					continue
				}
				if f := w.inflict(oneOf(w.dice, reshapingHarms...), victims); f != nil && f.brief {
					w.repair(f)
				}
			case len(w.faults) > 0:
				w.repair(oneOf(w.dice, w.faults...))
			}
			w.run(upTo(w.dice, oneOf(w.dice, 100*time.Millisecond, time.Second, 4*time.Second)))
		}
		w.repairAll()
		w.demandService("changes and faults")
		if w.oneIn(2) {
			w.demandFinished()
		}
	}
	w.demandFinished()
	w.demandHealth()
	w.demandService("the last change")
}

// ReshapingLosses has single failures of every kind, lost disks and destroyed sites too, in the middle of slow changes.
var ReshapingLosses Plot = (*world).playReshapingLosses

func (w *world) playReshapingLosses() {
	w.keepFiles, w.harms = true, append(slices.Clone(reshapingHarms), (*world).emptyDisk, (*world).emptyDisk, (*world).rollBackDisk, (*world).rollBackDisk, (*world).cutPower, (*world).cutPower)
	w.run(lookEvery)
	w.demandService("its start")
	w.disturbed = -spacing
	w.run(time.Second + upTo(w.dice, 2*time.Second))
	if w.leader != nil && w.oneIn(2) {
		ask(w, w.leader, logapi.ChangeLayout, planner.Change{MoveRate: oneOf[cluster.Size](w.dice, 2<<10, 16<<10)})
	}
	for w.now() < playFor+25*time.Second {
		w.run(spacing - (w.now() - w.disturbed) - upTo(w.dice, 8*time.Second))
		for range 1 + w.dice.IntN(4) {
			w.takeSnapshots()
			w.reshape()
			w.run(upTo(w.dice, oneOf(w.dice, 100*time.Millisecond, time.Second, 4*time.Second)))
		}
		w.failOne()
	}
	w.recoverAll("the last episode")
}

func (w *world) endpoint() cluster.Endpoint {
	w.endpoints++
	return newEndpoint(w.endpoints)
}

func (w *world) reshape() {
	if w.look(); w.leader == nil {
		return
	}
	c := w.layout
	site, entry := oneOf(w.dice, c.Sites...), oneOf(w.dice, c.Entries...)
	if w.oneIn(3) {
		if own, ok := c.Site(w.leader.Name.Place()); ok {
			site = *own
		}
	}
	var change planner.Change
	switch n := w.dice.IntN(16); {
	case n < 3 && len(c.Sites) < 5:
		added := &cluster.Site{Name: fmt.Sprint("s", w.endpoints), Copies: 1, Log: w.endpoint()}
		for range 1 + w.dice.IntN(2) {
			added.Stores = append(added.Stores, cluster.Store{Endpoint: w.endpoint()})
		}
		change.AddSite = added
	case n < 6:
		change.Retire = site.Name
		w.noteLeaving(site.Host)
	case n < 8 && len(c.Entries) < 5:
		change.AddEntry = &cluster.Entry{Name: fmt.Sprint("e", w.endpoints), Witness: w.endpoint(),
			Gateways: []cluster.Gateway{{Endpoint: w.endpoint(), Client: w.endpoint().Peer}}}
	case n < 10 && entry.Name != w.gateways[0].Entry:
		change.Retire = entry.Name
	case n == 10:
		w.noteLeaving(site.Host)
		ask(w, w.leader, logapi.Drain, site.Host)
		return
	case n == 11:
		change.Format = format.Newest
	case n == 13 && w.harms == nil:
		p := oneOf(w.dice, cluster.LogAt(site.Name), cluster.WitnessAt(entry.Name), oneOf(w.dice, c.Stores(site.Name)...))
		to := w.endpoint()
		change.Readdress, change.Addresses = p, []string{to.Peer, to.Admin}
	case n == 12:
		ask(w, w.leader, logapi.Undrain, site.Host)
		return
	default:
		w.doUpkeep()
		return
	}
	w.countIf("sites added", change.AddSite != nil)
	w.countIf("entry points added", change.AddEntry != nil)
	w.countIf("places retired", change.Retire != "")
	ask(w, w.leader, logapi.ChangeLayout, change)
}

// noteLeaving counts it as a failure if all voters but one are taken out, since nothing stands in for that one afterwards.
func (w *world) noteLeaving(h quorum.Host) {
	m := w.members()
	staying := m.Voters.Sites &^ (m.Drained | m.Retired | quorum.Hosts(h))
	for _, site := range w.layout.Sites {
		if site.Retiring {
			staying &^= quorum.Hosts(site.Host)
		}
	}
	if staying.Len() < 2 {
		w.disturbed = w.now()
	}
}

// demandFinished waits until nothing is under way.
func (w *world) demandFinished() {
	var left []string
	var asked time.Duration
	finished := func() bool {
		left = nil
		if drained := w.members().Drained &^ w.members().Retired; drained != 0 {
			left = append(left, "a drain")
			if w.leader != nil && w.now()-asked > 2*time.Second {
				asked = w.now()
				for h := range drained.All() {
					ask(w, w.leader, logapi.Undrain, h)
				}
			}
		}
		for _, site := range w.layout.Sites {
			if site.Retiring {
				left = append(left, "retiring "+site.Name)
			}
			if slices.ContainsFunc(site.Stores, func(s cluster.Store) bool { return s.Draining || s.Coming.Len()+s.Going.Len() > 0 }) {
				left = append(left, "moves at "+site.Name)
			}
		}
		for _, entry := range w.layout.Entries {
			if entry.Retiring {
				left = append(left, "retiring "+entry.Name)
			}
		}
		return left == nil
	}
	if w.count("checks that changes finish", 1); !w.await(healWithin, finished) {
		w.failWithStatus(Heals, "%v: not finished %v after the last repair", left, healWithin)
	}
}

// fileOf is the cluster file with which a node starts. A real machine keeps its first one.
func (w *world) fileOf(n *node) *cluster.Cluster {
	if !w.keepFiles {
		return w.layout
	}
	file := w.layout.Clone()
	if slices.Equal(n.file.Addresses(n.Name), w.layout.Addresses(n.Name)) && !w.oneIn(4) {
		file = n.file.Clone()
	}
	if s := &file.Settings; w.oneIn(2) { // its settings have been edited
		s.LogBytes, s.LogLimitBytes = oneOf[int64](w.dice, 16<<10, 64<<10, 4<<20), 0
		s.ElectionTimeout = oneOf(w.dice, 180*time.Millisecond, time.Second)
		s.RebuildAfter = oneOf(w.dice, time.Second, 12*time.Second, s.RebuildAfter)
		s.StoreMemoryBytes = oneOf[int64](w.dice, 8<<20, 32<<20)
		s.IDRetention = oneOf(w.dice, s.IDRetention, 24*time.Hour)
	}
	return file
}
