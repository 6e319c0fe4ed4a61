package cluster

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/voting/quorum"
	"holdout/internal/voting/recovery"
)

// Layout is the part of a cluster's description that the log replicates.
//
// Invariant: a layout leaves the leader only once it is released. So layouts
// have one history, and of any two the one with the higher Version is the newer.
type Layout struct {
	Version uint64 `toml:"version,omitempty" json:"version"` // 0 until the first change
	// Format is the active format, and at least format.Oldest. It never falls, not even with a later Version: see Live.Raise.
	Format format.Version `toml:"format" json:"format"`
	// MoveRate limits the bytes a second at which one store takes over partitions.
	MoveRate Size      `toml:"move_rate,omitempty" json:"move_rate,omitempty"`
	Sites    []Site    `toml:"site" json:"sites"` // in rank order
	Entries  []Entry   `toml:"entry" json:"entries"`
	Retired  []Retired `toml:"retired,omitempty" json:"retired,omitempty"`
	// Era is zero until a recovery is forced.
	Era recovery.Era `toml:"era,omitempty" json:"era,omitzero"`
	// Order is an admin's name and Proof of OrderText, since format.Second. Only the layouts of an era that has begun have it.
	// Since format.Fourth, the founder's signature of the same text follows.
	Order string `toml:"order,omitempty" json:"order,omitempty"`
	// Disputed is the partitions that are refused because their copies disagree: see Ruling.
	Disputed PartitionSet `toml:"disputed,omitzero" json:"disputed,omitzero"`
}

// Retired is a place that has left for good. Its name and number are never used again.
type Retired struct {
	Name string      `toml:"name" json:"name"`
	Host quorum.Host `toml:"host" json:"host"`
}

const defaultMoveRate = 32 << 20

// MoveBytesPerSecond is MoveRate, or its default.
func (l *Layout) MoveBytesPerSecond() int64 { return int64(cmp.Or(l.MoveRate, defaultMoveRate)) }

// Clone gives a copy that may be changed until it is shared.
func (c *Cluster) Clone() *Cluster {
	clone := *c
	clone.Sites, clone.Entries, clone.Retired = slices.Clone(c.Sites), slices.Clone(c.Entries), slices.Clone(c.Retired)
	for i := range clone.Sites {
		clone.Sites[i].Stores = slices.Clone(clone.Sites[i].Stores)
	}
	for i := range clone.Entries {
		clone.Entries[i].Gateways = slices.Clone(clone.Entries[i].Gateways)
	}
	return &clone
}

// InEra gives the first layout of an era. Its version is above any that the lost
// voters can have made, so theirs give way to it like any older ones.
func (c *Cluster) InEra(era recovery.Era) *Cluster {
	next := c.Clone()
	next.Era, next.Version, next.Order = era, uint64(era.FirstTerm()), ""
	return next
}

// OrderText is what an admin signs to begin an era.
func (c *Cluster) OrderText(era uint64) string {
	return fmt.Sprintf("holdout recovery\x00%s\x00%s\x00%d", c.FullID(), c.RestoredFrom, era)
}

// fingerprint covers all that decides who holds data, who votes and who takes clients. It leaves out
// addresses, which an operator may edit in the files of a stopped cluster, and the format.
func (l *Layout) fingerprint() string {
	var b strings.Builder
	fmt.Fprintln(&b, l.Version, l.Retired)
	if l.Era.Number != 0 {
		b.WriteString(eraText(l.Era))
	}
	for _, site := range l.Sites {
		fmt.Fprintln(&b, site.Name, site.Host, site.Retiring)
		for _, store := range site.Stores {
			fmt.Fprintln(&b, store.Number, store.Partitions, store.Coming, store.Going, store.Draining, store.Failed)
		}
	}
	for _, entry := range l.Entries {
		fmt.Fprintln(&b, entry.Name, entry.Host, entry.Retiring)
		for _, gateway := range entry.Gateways {
			fmt.Fprintln(&b, gateway.Number, gateway.Leaving)
		}
	}
	for _, site := range l.Sites {
		b.WriteString(regionText(site.Name, site.Region))
	}
	for _, entry := range l.Entries {
		b.WriteString(regionText(entry.Name, entry.Region))
	}
	for p := range l.Ruled().All() {
		r := l.RulingOn(p)
		fmt.Fprintln(&b, p, r.Disputed, r.Suspects, r.Trusted)
	}
	return fmt.Sprintf("%016x", xxhash.Sum64String(b.String()))
}

// FirstFingerprint identifies a layout that has never changed. Each process takes that one from its own cluster file, and
// each log derives the founding voters from it. Peers must compare it, or they could count different quorums.
// It is empty once the log has changed the layout.
func (l *Layout) FirstFingerprint() string {
	if l.Version != 0 {
		return ""
	}
	return l.fingerprint()
}

// regionText is a place's region in a fingerprint. A place without one adds nothing, so that older files keep their fingerprints.
func regionText(place, region string) string {
	if region == "" {
		return ""
	}
	return fmt.Sprintln(place, "in", region)
}

// eraText is an era's part of a fingerprint. Cluster files outlive releases, so
// the first line is as release 1.0.0 printed its struct, and what is newer adds nothing while it is zero.
func eraText(e recovery.Era) string {
	var kept []string
	marks := []logpos.Mark{e.End.Mark}
	for _, s := range e.Kept {
		kept, marks = append(kept, fmt.Sprintf("{%d %d %t}", s.Term, s.Index, s.Committed)), append(marks, s.Mark)
	}
	text := fmt.Sprintf("{%d %d %d@%d %v %d}\n", e.Number, e.Founder, e.End.Index, e.End.Term, kept, e.Changes)
	if len(e.Lineage) > 0 || slices.Max(marks) != 0 {
		text += fmt.Sprintln(marks, e.Lineage)
	}
	return text
}

// Agrees reports whether two layouts have the same version, places and placement.
func (l *Layout) Agrees(other *Layout) bool { return l.fingerprint() == other.fingerprint() }
