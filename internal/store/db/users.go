package db

import (
	"sync"
	"sync/atomic"
	"time"
)

// userLock is read-locked by whoever needs the database to stay open.
type userLock struct {
	sync.RWMutex
	barred atomic.Bool
}

// TryRLock fails once the database is being closed.
func (l *userLock) TryRLock() bool { return !l.barred.Load() && l.RWMutex.TryRLock() }

// lockForGood waits for the users to leave. It polls, because a user may first have to see a connection
// close, and a simulated network can show that only while nobody waits for a mutex.
func (l *userLock) lockForGood() {
	for l.barred.Store(true); !l.TryLock(); {
		time.Sleep(time.Millisecond)
	}
}
