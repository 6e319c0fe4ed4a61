package resident

import "sync"

// spinningLock is a lock for many readers or one writer, each of whom holds it for up to about 20 µs. Whoever finds it taken
// tries again for somewhat longer than that, and only then sleeps. A goroutine that sleeps takes much longer to wake,
// and usually wakes on another core, which lacks all that it had prefetched.
//
// A reader never sleeps in the RWMutex itself. That would give it the lock while it is still asleep, so the next writer
// would have to sleep too, and then the next readers, for as long as the load lasts. See journal/write-ceiling.md.
type spinningLock struct {
	shared sync.RWMutex
	gate   sync.Mutex // a writer holds it throughout, and readers sleep on it
}

// Either number of tries takes about 50 µs. A try for the gate or for reading is one load, and one for writing is three atomic operations.
const cheapTries, costlyTries = 64 << 10, 2 << 10

func (l *spinningLock) Lock() {
	l.lockGate()
	for range costlyTries {
		if l.shared.TryLock() {
			return
		}
	}
	l.shared.Lock()
}

func (l *spinningLock) lockGate() {
	for range cheapTries {
		if l.gate.TryLock() {
			return
		}
	}
	l.gate.Lock()
}

func (l *spinningLock) Unlock() {
	l.shared.Unlock()
	l.gate.Unlock()
}

func (l *spinningLock) RLock() {
	for range cheapTries {
		if l.shared.TryRLock() {
			return
		}
	}
	l.gate.Lock()
	defer l.gate.Unlock()
	l.shared.RLock()
}

func (l *spinningLock) RUnlock() { l.shared.RUnlock() }
