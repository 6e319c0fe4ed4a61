package admin

import (
	"fmt"
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
)

// repairNotice is how long a repair stays a concern: a machine that once kept wrong data may again.
const repairNotice = time.Hour

func (list *concerns) addScrub(status scrubapi.Status, now time.Time) {
	var disputed, outvoted []scrubapi.Finding
	for _, f := range status.Findings {
		switch {
		case f.State == scrubapi.Disputed:
			disputed = append(disputed, f)
		case f.State == scrubapi.Repairing, f.State == scrubapi.Repaired && now.Sub(f.Since) <= repairNotice:
			outvoted = append(outvoted, f)
		}
	}
	if disputed != nil {
		list.loss("HoldoutCopiesDisagree", "COPIES DISAGREE, and no majority says which is right. The first of %d: %v. "+
			"Bring back more sites, or choose a copy with `holdout scrub --trust SITE`.", len(disputed), disputed[0])
	}
	if outvoted != nil {
		list.notice("HoldoutCopyWasWrong", "The scrub has outvoted a wrong copy; suspect its machine. The first of %d: %v.", len(outvoted), outvoted[0])
	}
}

// scrubbing says in a few words how the comparison of copies stands, or nothing before the first.
func (s Status) scrubbing() string {
	switch current, last := s.Scrub.Current, s.Scrub.Last; {
	case current.Number != 0:
		return fmt.Sprintf("scrubbing: %d of %d partitions compared", current.Partitions, cluster.Partitions)
	case last.Number != 0:
		return fmt.Sprintf("last scrub %s: %s records, %d partitions differed", last.Ended.Local().Format(time.Stamp), thousands(last.Records), last.Differing)
	}
	return ""
}
