package admin

import (
	"time"

	"holdout/internal/cluster"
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
		if a.denies(p) {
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
		list.loss("HoldoutKeysRejected", "Shown as down, but running with other keys or users: %s (%v).", andProcesses(c, denying), a.denials[denying[0]])
	}
	return list
}
