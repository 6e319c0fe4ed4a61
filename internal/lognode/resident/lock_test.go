package resident

import (
	"runtime"
	"sync"
	"testing"

	"holdout/internal/logpos"
)

// Each holder yields, so that the others run out of tries and sleep, even on one core.
func TestAWriterExcludesAllOthersWhetherTheySpinOrSleep(t *testing.T) {
	const pairs, rounds = 2, 30
	var lock spinningLock
	var all sync.WaitGroup
	var begun, ended int
	for range pairs {
		all.Go(func() {
			for range rounds {
				lock.Lock()
				begun++
				runtime.Gosched()
				ended++
				lock.Unlock()
			}
		})
		all.Go(func() {
			for range rounds {
				lock.RLock()
				before := ended
				if runtime.Gosched(); begun != before {
					t.Errorf("a reader saw %d writes ended and %d begun", before, begun)
				}
				lock.RUnlock()
			}
		})
	}
	if all.Wait(); ended != pairs*rounds {
		t.Errorf("%d of %d writes were counted", ended, pairs*rounds)
	}
}

func TestMemoryStaysMappedWhileAReaderPrefetchesIt(t *testing.T) {
	c, _, _ := filled(t, 0, firstGenerationBytes) // the second generation is too large for Go's heap
	if c.filter.newest().mapping == nil {
		t.Fatal("the filter has no memory that could be unmapped")
	}
	var lines prefetcher
	c.prefetching.RLock()
	c.filter.prefetch(0, &lines)

	reset := make(chan struct{})
	go func() {
		defer close(reset)
		c.Reset(logpos.Position{})
	}()
	for c.prefetching.TryRLock() { // this fails once Reset waits for the reader
		c.prefetching.RUnlock()
		select {
		case <-reset:
			t.Fatal("the memory was freed under a reader")
		default:
			runtime.Gosched()
		}
	}
	c.Position() // the reader needs the cache's lock once more
	lines.flush()
	c.prefetching.RUnlock()
	<-reset
}
