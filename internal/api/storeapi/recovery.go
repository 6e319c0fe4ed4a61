package storeapi

import (
	"holdout/internal/logpos"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
)

// A forced recovery can go on from a site's stores when no log leads up to them. It asks what
// each has, and gives each its part in one position, before the site's log begins the era there.
const (
	// Survey changes nothing.
	Survey adminrpc.Operation[struct{}, RecoveryInventory] = "remains"
	// Align answers once the share is on the disk. It changes no data before the era begins.
	Align adminrpc.BulkOperation[Alignment, struct{}] = "align"
)

// RecoveryInventory is what a store has, whether or not its log can carry on from there.
type RecoveryInventory struct {
	At         backupfile.Moment    `json:"At"`
	Partitions cluster.PartitionSet `json:"Partitions"`
	Floor      logpos.Index         `json:"Floor"`             // the lowest that it can still go back to in memory
	Past       []RecoverableRange   `json:"Past,omitempty"`    // where its checkpoints lead, which after a crash may be beyond At
	Layout     []byte               `json:"Layout"`            // encoded
	Origin     string               `json:"Origin"`            // the backup that its data started from, if any
	Lineage    []logpos.Position    `json:"Lineage,omitempty"` // where its earlier terms ended, as far as it knows
	TableBytes uint64               `json:"TableBytes,omitempty"`
	// Unverified means that the store is being rebuilt, and has yet to read through its previous database. It then tells only that one's position.
	Unverified bool `json:"Unverified,omitempty"`
}

// A Share is some partitions as of an index that the store has applied.
type Share struct {
	At         logpos.Index         `json:"At"`
	Partitions cluster.PartitionSet `json:"Partitions"`
}

// An Alignment has a share stand for the state at which an era begins. What the store has
// applied after the share is given up, and so are any entries from there up to To.
type Alignment struct {
	Share
	Era uint64            `json:"Era"`
	To  backupfile.Moment `json:"To"`
	// Excesses are of the share's accounts, over the holds of all the shares.
	Excesses []Excess `json:"Excesses"`
}

// An Excess is how much more an account has held than some open holds add up to.
type Excess struct {
	Account []byte `json:"Account"` // its key
	Amount  int64  `json:"Amount"`
}

// passed reports whether the store is known to have applied the entry at a moment.
func (r RecoveryInventory) passed(m backupfile.Moment) bool {
	positionOf := func(m backupfile.Moment) logpos.Position {
		return logpos.Position{Term: m.Term, Index: m.Index, Mark: m.Mark}
	}
	// Each term is judged by its own end. One history of them all would give an unmarked position the benefit of the doubt.
	reaches := func(end logpos.Position) bool {
		return logpos.History{End: end}.Compare(positionOf(m)) == logpos.Contained
	}
	return reaches(positionOf(r.At)) || slices.ContainsFunc(r.Lineage, reaches)
}

// ProvesOneHistory reports whether any one of the surveyed stores, at whichever site, has passed through both moments.
func ProvesOneHistory(surveyed map[cluster.Process]RecoveryInventory, a, b backupfile.Moment) bool {
	for _, r := range surveyed {
		if r.passed(a) && r.passed(b) {
			return true
		}
	}
	return false
}
