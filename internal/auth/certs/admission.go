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

	// withdrawn is the newest file that this process or a log has exchanged for an older one.
	withdrawn *users.List
}

// Users lists those whom the process admits. It has the serial of the newest file, and is the same pointer for as long as the list is the same.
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
	a.noteExchange(a.filed, list)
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
	a.noteExchange(a.shown[log], list)
	a.shown[log] = list
	return a.decide()
}

func (a *admission) noteExchange(old, next *users.List) {
	if old != nil && old.NewerThan(next) && (a.withdrawn == nil || old.NewerThan(a.withdrawn)) {
		a.withdrawn = old
	}
}

// DoubtedUsers gives the files that logs have shown and that the operator may have taken back since.
// Such a file should count only while its log answers, since a dead log cannot show the one that replaced it.
func (a *admission) DoubtedUsers() map[cluster.Process]*users.List {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	doubted := map[cluster.Process]*users.List{}
	for log, list := range a.shown {
		if a.withdrawn != nil && !list.NewerThan(a.withdrawn) && list.NewerThan(a.filed) {
			doubted[log] = list
		}
	}
	return doubted
}

// ForgetUsers drops a file of a log unless that has shown one since, and reports whether that changes who is admitted.
func (a *admission) ForgetUsers(log cluster.Process, list *users.List) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.shown[log] == list {
		delete(a.shown, log)
	}
	return a.decide()
}

// MissedUsers reports whether a file with this serial is newer than all that the process goes by.
func (a *admission) MissedUsers(serial int64) bool { return serial > a.Users().Serial() }

// NewestUsers gives the newest file that the process knows of, and the log that has shown it, unless it is its own.
func (a *admission) NewestUsers() (newest *users.List, shownBy cluster.Process) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.newest()
}

// overruledBy names the log, if there is one, whose file shuts out a user of the process's own.
func (a *admission) overruledBy() cluster.Process {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if bytes.Equal(a.admitted.Load().Roster(), a.filed.Roster()) {
		return ""
	}
	_, log := a.newest()
	return log
}

func (a *admission) newest() (newest *users.List, shownBy cluster.Process) {
	newest = a.filed
	for log, list := range a.shown {
		if list.NewerThan(newest) {
			newest, shownBy = list, log
		}
	}
	return newest, shownBy
}

func (a *admission) decide() (changed bool) {
	newest, _ := a.newest()
	last, next := a.admitted.Load(), a.filed.Intersect(newest)
	if !sameUsers(last, next) {
		a.admitted.Store(next)
	}
	return last == nil || !bytes.Equal(last.Roster(), next.Roster())
}

func sameUsers(old, next *users.List) bool {
	return old != nil && bytes.Equal(old.Marshal(), next.Marshal())
}
