package planner

import (
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
)

func (e *edit) reviseRulings() error {
	var refused, served cluster.PartitionSet
	for _, r := range e.Revisions {
		if !e.next.RulingOn(r.Partition).Equal(r.From) {
			return fmt.Errorf("the ruling on partition %d changed meanwhile", r.Partition)
		}
		for name, store := range e.next.AllStores() {
			if at, ok := r.Repaired[name]; ok {
				store.Repaired = at
			}
		}
		if e.next.SetRuling(r.Partition, r.To); r.To.Disputed {
			refused.Add(r.Partition)
		} else {
			served.Add(r.Partition)
		}
	}
	if refused.Len() > 0 {
		e.did("partitions %v are refused, because their copies disagree", refused)
	}
	if repairing := served.Intersect(e.next.Ruled()); repairing.Len() > 0 {
		e.did("partitions %v are served from their trusted copies", repairing)
	}
	if agreed := served.Without(e.next.Ruled()); agreed.Len() > 0 {
		e.did("the copies of partitions %v agree again", agreed)
	}
	return nil
}

// trust settles the disputes in which a site or a store has a copy. Every other copy becomes
// suspect, even one that is away, until the scrub has seen it agree or has had it replaced.
//
// Invariant: exactly one copy is trusted. A ruling does not say which parties agree with
// each other, so two of one site may be the very copies that differ, and both would be served.
func (e *edit) trust() error {
	if e.Trust == "" {
		return nil
	}
	disputed := e.next.Disputed.Intersect(e.TrustFor)
	if disputed.Len() == 0 {
		return errors.New("no partition is disputed")
	}
	var settled cluster.PartitionSet
	for p := range disputed.All() {
		var r cluster.Ruling
		meant := e.next.RulingOn(p).PartiesAt(e.Trust)
		for name, store := range e.next.AllStores() {
			// Only a party can be chosen: another store may have no copy at all.
			if store.Suspect.Has(p) && slices.Contains(meant, name) {
				r.Trusted = append(r.Trusted, name)
			} else { // the layout does not show what a store has kept, so each must tell the scrub
				r.Suspects = append(r.Suspects, name)
			}
		}
		if r.Trusted != nil && len(meant) > 1 {
			return fmt.Errorf("%s has partition %d on %v, and those copies may differ from each other; "+
				"choose one with `holdout scrub --trust STORE`, after `holdout scrub --last` has shown how they differ", e.Trust, p, meant)
		}
		if r.Trusted != nil {
			e.next.SetRuling(p, r)
			settled.Add(p)
		}
	}
	if settled.Len() == 0 {
		return fmt.Errorf("%q is no site or store with a disputed copy; `holdout scrub --last` names those", e.Trust)
	}
	e.did("an operator trusts the copy at %s of partitions %v", e.Trust, settled)
	return nil
}

// mayBeRight is the partitions whose copies differ, and in which that of a site is trusted or may yet be.
func mayBeRight(c *cluster.Cluster, site *cluster.Site) (set cluster.PartitionSet) {
	for _, store := range site.Stores {
		set = set.Union(store.MayBeRight(c.Disputed))
	}
	return set
}

// refuseIfParty keeps a site from retiring during its dispute. A retirement cannot be undone, and the site may prove the sound one.
func refuseIfParty(c *cluster.Cluster, site *cluster.Site) error {
	if disputed := mayBeRight(c, site).Intersect(c.Disputed); disputed.Len() > 0 {
		return fmt.Errorf("the copies of partitions %v disagree, and that of %s may be the right one; "+
			"first choose one with `holdout scrub --trust`", disputed, site.Name)
	}
	return nil
}
