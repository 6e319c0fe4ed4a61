package resident

import "sync"

// spinningLock is a sync.RWMutex for sections of a few microseconds. Whoever finds it taken tries again for about as
// long as such a section lasts, and only then sleeps. A goroutine that sleeps takes much longer than that to wake,
// and usually wakes on another core, which lacks all that it had prefetched. See journal/write-ceiling.md.
type spinningLock struct{ sync.RWMutex }

// Either number of tries takes about 20 µs. A reader's try is one load, and a writer's is three atomic operations.
const readerTries, writerTries = 16 << 10, 2 << 10

func (l *spinningLock) Lock() {
	for range writerTries {
		if l.TryLock() {
			return
		}
	}
	l.RWMutex.Lock()
}

func (l *spinningLock) RLock() {
	for range readerTries {
		if l.TryRLock() {
			return
		}
	}
	l.RWMutex.RLock()
}
