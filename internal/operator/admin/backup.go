package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
)

// backupLateAfter is how old the newest restorable moment may be before it is a concern. A change of the archiving site takes less.
const backupLateAfter = 30 * time.Second

// BackupStatus is what the logs that answer know of the backup repository. It is zero if none of them has one.
type BackupStatus struct {
	Repository string `json:"repository"`
	Archiver   string `json:"archiver,omitempty"` // the site that archives the log at present
	// Restorable is the newest moment that a restore can reach, and Snapshot that of the snapshot it would start from.
	Restorable time.Time `json:"restorable,omitzero"`
	Snapshot   time.Time `json:"snapshot,omitzero"`
	// Archived is the time of the newest entry in the archive. Gap means that no snapshot leads to it.
	Archived time.Time `json:"archived,omitzero"`
	Gap      bool      `json:"gap"`
	// Errors says, by site, why a log cannot use the repository.
	Errors map[string]string `json:"errors,omitempty"`
	// Doubts says, by site, why a restore may fail although the log is archived.
	Doubts map[string]string `json:"doubts,omitempty"`
}

// backup believes the log that has seen the most.
func (a answers) backup(c *cluster.Cluster) (s BackupStatus) {
	for _, site := range c.Sites {
		log, ok := a.logs[site.Name]
		if !ok || log.Backup.Repository == "" {
			continue
		}
		b := log.Backup
		if s.Repository == "" || cmp.Or(b.Restorable.Compare(s.Restorable), b.Archived.Compare(s.Archived)) > 0 {
			s.Repository, s.Restorable, s.Archived, s.Gap = b.Repository, b.Restorable, b.Archived, b.Gap
		}
		if b.Snapshot.After(s.Snapshot) {
			s.Snapshot = b.Snapshot
		}
		if b.Archiving {
			s.Archiver = site.Name
		}
	}
	if s.Repository == "" {
		return s
	}
	s.Errors, s.Doubts = map[string]string{}, map[string]string{}
	for site, log := range a.logs {
		if log.Backup.Repository != s.Repository {
			s.Errors[site] = "its cluster file names another repository, or none"
		} else if log.Backup.Error != "" {
			s.Errors[site] = log.Backup.Error
		} else if log.Backup.Snapshot.IsZero() && !s.Snapshot.IsZero() && log.Backup.Archived.Sub(s.Snapshot) > backupLateAfter {
			s.Errors[site] = "it finds no snapshot there, although another site does, so its machine has a second repository at that location"
		} else if log.Backup.Doubt != "" {
			s.Doubts[site] = log.Backup.Doubt
		}
	}
	return s
}

func (b BackupStatus) age(now time.Time) time.Duration {
	return max(0, now.Sub(b.Restorable)).Round(time.Second)
}

func (b BackupStatus) upkeep(now time.Time) string {
	return when(!b.Restorable.IsZero(), fmt.Sprintf("restorable until %s (%v ago)", b.Restorable.UTC().Format(time.RFC3339), b.age(now)))
}

func (list *concerns) addBackup(b BackupStatus, writable bool, now time.Time) {
	if sites := slices.Sorted(maps.Keys(b.Errors)); len(sites) > 0 {
		list.notice("HoldoutBackupFailing", "%s cannot archive the log in %s. At %s: %s", and(sites), b.Repository, sites[0], b.Errors[sites[0]])
	}
	if sites := slices.Sorted(maps.Keys(b.Doubts)); len(sites) > 0 {
		list.notice("HoldoutBackupFailing", "A restore from %s may fail. At %s: %s", b.Repository, sites[0], b.Doubts[sites[0]])
	}
	const runbook = "HoldoutBackupBehind"
	switch newest := b.Restorable.UTC().Format(time.RFC3339); {
	case b.Restorable.IsZero() && b.Archived.IsZero():
	case b.Restorable.IsZero():
		list.notice(runbook, "Nothing can be restored from %s, because it has no snapshot. Run `holdout backup`.", b.Repository)
	case b.Gap:
		list.notice(runbook, "Nothing after %s can be restored, because the archived log has a gap there, or a forced recovery. Run `holdout backup`.", newest)
	case writable && b.age(now) > backupLateAfter:
		list.notice(runbook, "Nothing after %s can be restored yet, because the archive of the log is %v behind.", newest, b.age(now))
	}
}
