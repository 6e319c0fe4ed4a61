package certs

import (
	"bytes"
	"sync"
	"sync/atomic"

	"holdout/internal/auth/users"
	"holdout/internal/cluster"
)

// admission decides which users a process admits. It may have missed a copy of the file, so the logs show it theirs.
//
// Invariant: it admits only a user who stands alike in its own file and in the newest that a log has. So no peer can add one.
type admission struct {
	admitted atomic.Pointer[users.List]

	mutex   sync.Mutex
	filed   *users.List
	refiled chan struct{}
	shown   map[cluster.Process]*users.List // only each log's last, so that an operator can put an older file back
}

// Users lists those whom the process admits. It is the same pointer for as long as the list is the same.
func (a *admission) Users() *users.List { return a.admitted.Load() }

// FiledUsers gives the process's own file of users, and a channel that is closed when that changes.
func (a *admission) FiledUsers() (*users.List, <-chan struct{}) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.filed, a.refiled
}

// file takes the process's own file, and reports whether it has changed.
func (a *admission) file(list *users.List) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if sameUsers(a.filed, list) {
		return false
	}
	if a.refiled != nil {
		close(a.refiled)
	}
	a.filed, a.refiled = list, make(chan struct{})
	a.decide()
	return true
}

// HeedUsers takes the file that a log has shown, and reports whether that changes who is admitted.
func (a *admission) HeedUsers(log cluster.Process, list *users.List) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.shown == nil {
		a.shown = map[cluster.Process]*users.List{}
	}
	a.shown[log] = list
	return a.decide()
}

func (a *admission) decide() (changed bool) {
	newest := a.filed
	for _, list := range a.shown {
		if list.NewerThan(newest) {
			newest = list
		}
	}
	next := a.filed.Intersect(newest)
	if changed = !sameUsers(a.admitted.Load(), next); changed {
		a.admitted.Store(next)
	}
	return changed
}

func sameUsers(old, next *users.List) bool {
	return old != nil && bytes.Equal(old.Marshal(), next.Marshal())
}
