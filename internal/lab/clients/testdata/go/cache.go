package main

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
)

// checkFresh has several goroutines read a counter while another raises it. No read may be older than a write that was acknowledged before it began.
func checkFresh(increment, read func() int64) {
	const writes = 100
	var acknowledged atomic.Int64
	acknowledged.Store(increment())
	readOnce := func() {
		least := acknowledged.Load()
		got := read()
		check(got >= least, fmt.Sprintf("read %d after %d was acknowledged", got, least))
	}
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for acknowledged.Load() < writes {
				readOnce()
			}
		})
	}
	for acknowledged.Load() < writes {
		acknowledged.Store(increment())
		readOnce()
	}
	readers.Wait()
}

func checkCacheRefused(err error) {
	check(err != nil && strings.Contains(err.Error(), "DisableCache"), fmt.Sprint("a cached read gave the error ", err))
}
