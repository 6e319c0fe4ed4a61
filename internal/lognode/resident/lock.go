package resident

import "sync"

// spinningLock is a sync.RWMutex for sections of up to about 20 µs. Whoever finds it taken tries again for somewhat
// longer than that, and only then sleeps. A goroutine that sleeps takes much longer than that to wake,
// and usually wakes on another core, which lacks all that it had prefetched. See journal/write-ceiling.md.
type spinningLock struct{ sync.RWMutex }

// Either number of tries takes about 50 µs. A reader's try is one load, and a writer's is three atomic operations.
const readerTries, writerTries = 64 << 10, 2 << 10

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
