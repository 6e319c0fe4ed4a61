package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/keys"
	"holdout/internal/lognode"
)

// expiryNotice matches the alert HoldoutCertificateExpiring.
const expiryNotice = 30 * 24 * time.Hour

func (a answers) firstExpiry() (first time.Time) {
	for _, ring := range a.keys {
		if ring != nil && (first.IsZero() || ring.Expires.Before(first)) {
			first = ring.Expires
		}
	}
	return first
}

// keyConcerns quotes one process for each kind of trouble, since all tend to have the same.
func (a answers) keyConcerns(c *cluster.Cluster, now time.Time) (list concerns) {
	var expiring, rejecting, denying []cluster.Process
	for _, p := range c.Processes() {
		ring := a.keys[p]
		if ring != nil && ring.Expires.Sub(now) < expiryNotice {
			expiring = append(expiring, p)
		}
		if ring != nil && ring.Problem != "" {
			rejecting = append(rejecting, p)
		}
		if a.denials[p] != nil {
			denying = append(denying, p)
		}
	}
	if expiring != nil {
		list.notice("HoldoutCertificateExpiring", "Certificates expire from %s on, at %s. Replace them: `holdout cert issue --all`.",
			a.firstExpiry().Format(time.DateOnly), andProcesses(c, expiring))
	}
	if rejecting != nil {
		list.notice("HoldoutKeysRejected", "The key files at %s cannot be used, and would fail a restart: %s.", andProcesses(c, rejecting), a.keys[rejecting[0]].Problem)
	}
	if denying != nil {
		list.notice("HoldoutKeysRejected", "Shown as down, but running with other keys or users: %s (%v).", andProcesses(c, denying), a.denials[denying[0]])
	}
	return list
}

// cureForOneVoice is for hosts that are kept out on the word of a single gateway, witness or store. That word may be
// true, or a thief's. The cure voids the key, and a process that runs repeats what it truly knows.
func (a answers) cureForOneVoice(c *cluster.Cluster) string {
	voices := a.unsupportedVoices(c)
	if len(voices) != 1 || voices[0].Role() == cluster.RoleLog || !slices.ContainsFunc(slices.Collect(maps.Values(a.keys)), func(k *keys.Status) bool { return k != nil }) {
		return ""
	}
	return fmt.Sprintf(" But only %s says so. If you know of no restored disk and no recovery, its key may be stolen. Then do not recover: "+
		"run `holdout authority add`, `switch` and `drop`, and restart the logs and witnesses. See \"A false word\" in docs/security.md.", voices[0])
}

// unsupportedVoices is the processes that keep a host out with word of a recovery, or of an entry that no log has.
// A log that merely lags is behind many honest ones.
func (a answers) unsupportedVoices(c *cluster.Cluster) []cluster.Process {
	voices, logs := slices.Concat(slices.Collect(maps.Values(a.keptOut))...), slices.Collect(maps.Values(a.logs))
	for _, log := range logs {
		for who, at := range log.Voting.Ahead {
			has := func(other *lognode.Status) bool {
				_, told := other.Voting.Ahead[who]
				return !told && !other.Voting.Last.Lacks(at)
			}
			if !slices.ContainsFunc(logs, has) {
				voices = append(voices, cmp.Or(c.VoterAt(c.HostOf(who)), cluster.Process(who)))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(voices)))
}
