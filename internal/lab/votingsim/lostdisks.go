package votingsim

import (
	"slices"
	"time"

	"holdout/internal/voting"
	"holdout/internal/voting/quorum"
)

// This file keeps random schedules within the stated limits on old and empty
// disks, and knows when those limits make refusing the right answer.

type backup struct {
	image
	taken time.Duration
}

func (s *schedule) takeBackups() {
	for id := range allHosts.All() {
		s.backups[id] = append(s.backups[id], backup{s.hosts[id].disk.backup(), s.now})
	}
}

func (s *schedule) keepBackups() {
	s.takeBackups()
	s.after(100*time.Millisecond+upTo(s.dice, time.Second), s.keepBackups)
}

// mayLoseDisk is the limit of one host at a time: the last to lose its disk
// must be clean, its copy rebuilt, and the lost disk's seat given up if it was emptied.
func (s *schedule) mayLoseDisk(h *host) bool {
	if s.damaged == 0 {
		return true
	}
	last := s.hosts[s.damaged]
	if s.judge.seating.seats(s.damaged, s.lostID) && s.lostID != last.self() {
		return false
	}
	return last == h || !last.suspect() && len(last.disk.pending) == 0 && last.disk.whole()
}

// rollBack picks a backup, most often a recent one.
func (s *schedule) rollBack(h *host) {
	all := s.backups[h.id]
	s.restore(h, all[len(all)-1-s.dice.IntN(min(len(all), oneOf(s.world, 1, 3, 10, 1000)))])
}

// restore gives a host an old disk, unless that is beyond the limits.
func (s *schedule) restore(h *host, old backup) {
	if !s.mayLoseDisk(h) {
		return
	}
	s.noteLoss(h)
	s.tracef("%v is rolled back to %.3f", h, old.taken.Seconds())
	h.replaceDisk(old.image)
}

// empty gives a host a blank disk, unless the cluster cannot do without the one it has.
func (s *schedule) empty(h *host) {
	if s.mayLoseDisk(h) && (!s.indispensable(h.id) || s.takesStandIn(h.id)) {
		s.noteLoss(h)
		h.emptyDisk()
	}
}

// takesStandIn reports whether a host is a witness of a last site that is clean, and so can do with any disk of it.
func (w *world) takesStandIn(h quorum.Host) bool {
	st := w.judge.seating
	return allWitnesses.Has(h) && !st.joint && st.new.sites.Len() == 1 && !w.hosts[listed(st.new.sites)[0]].suspect()
}

func (s *schedule) noteLoss(h *host) {
	s.damaged, s.lostID = h.id, h.self()
	s.outcome.LostDisks++
}

// seatingsInPlay lists the last committed seating, and any older one that a
// site seated in it would restart with.
func (w *world) seatingsInPlay() []seating {
	all := []seating{w.judge.seating}
	w.each(w.judge.seating.hosts()&allSites, func(h *host) {
		if st := seatingOf(h.disk.state.Members); st.hosts() != 0 {
			all = append(all, st)
		}
	})
	return all
}

// seatingsProposed lists the changes that wait in the logs of the voters that
// are not away. Whoever leads with one in its log has to go through with it.
func (w *world) seatingsProposed(away quorum.HostSet) []seating {
	var all []seating
	w.each(w.voters()&^away, func(h *host) {
		for i := h.disk.state.Applied + 1; i <= h.disk.Last().Index; i++ {
			if members, ok := voting.MembershipIn(h.disk.entry(i)); ok {
				all = append(all, seatingOf(members))
			}
		}
	})
	return all
}

// indispensable reports whether all the others together are no quorum.
func (w *world) indispensable(h quorum.Host) bool {
	others := allHosts &^ quorum.Hosts(h)
	return slices.ContainsFunc(w.seatingsInPlay(), func(st seating) bool { return !st.quorumIn(others) })
}

// mayBeStranded reports whether a lost disk, or a host that is still away,
// excuses a healed cluster from resuming.
func (w *world) mayBeStranded(away quorum.HostSet) bool {
	return slices.ContainsFunc(append(w.seatingsInPlay(), w.seatingsProposed(away)...), func(st seating) bool {
		gone := away | where(st.hosts(), func(h quorum.Host) bool { return !st.seats(h, w.hosts[h].self()) })
		return w.lostOnlyCopy(st, gone) || w.lostWhatWasSkipped(st, gone) || w.lostOnlyLink(st, gone&st.hosts()) || w.lonerWentBack(st)
	})
}

// lostOnlyCopy reports whether a witness has recorded an entry that no voter
// has, although half of them had synced it, as a marker requires.
func (w *world) lostOnlyCopy(st seating, gone quorum.HostSet) bool {
	voters := (st.old.sites | st.new.sites) &^ gone
	beyondAll := where(allWitnesses, func(witness quorum.Host) bool {
		marker := w.hosts[witness].disk.witness.Marker
		had := where(allSites, func(h quorum.Host) bool { return w.hosts[h].hasSynced(marker) })
		behind := where(voters, func(h quorum.Host) bool { return w.hosts[h].disk.Last().Before(marker) })
		return behind == voters && halfOf(st.old.sites, had) && halfOf(st.new.sites, had)
	})
	return beyondAll != 0
}

// lostWhatWasSkipped reports whether a voter has a marker for an entry that no voter has, although its leader had synced it.
func (w *world) lostWhatWasSkipped(st seating, gone quorum.HostSet) bool {
	voters := (st.old.sites | st.new.sites) &^ gone
	return where(voters, func(site quorum.Host) bool {
		marker := w.hosts[site].disk.state.Skipped.Marker
		behind := where(voters, func(h quorum.Host) bool { return w.hosts[h].disk.Last().Before(marker) })
		return behind == voters && w.hosts[w.judge.leaders[marker.Term]].hasSynced(marker)
	}) != 0
}

func halfOf(all, set quorum.HostSet) bool { return 2*(all&set).Len() >= all.Len() }

// lostOnlyLink reports whether a seated disk is gone, and with one
// suspect, or alone, could have decided something that the others never heard of.
func (w *world) lostOnlyLink(st seating, gone quorum.HostSet) bool {
	accomplices := where(st.hosts(), func(h quorum.Host) bool {
		both := gone | quorum.Hosts(h)
		return w.hosts[h].suspect() && (st.old.quorumIn(both) || st.new.quorumIn(both))
	})
	return gone != 0 && (accomplices != 0 || !st.quorumIn(allHosts&^gone))
}

// lonerWentBack reports whether a site that is a quorum by itself is on an old disk, and not yet clean.
// Nobody can tell what it went on to acknowledge, so nobody may lead.
func (w *world) lonerWentBack(st seating) bool {
	return where(st.loners(), func(h quorum.Host) bool { return w.hosts[h].swapped && w.hosts[h].suspect() }) != 0
}
