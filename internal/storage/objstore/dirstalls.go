package objstore

import (
	"fmt"
	"time"
)

// shareStallLimit is how long a small call to a directory may take. It is longer than StallLimit, since a sync also waits for others' writes.
var shareStallLimit = 30 * time.Second

// fileCalls has a slot for each call under way. One that hangs keeps a thread, and Go ends a process that has too many.
var fileCalls = make(chan struct{}, 256)

// unlessStalled gives up on a call to the file system that moves so many bytes, as on a share whose server has died.
// Nothing can interrupt such a call. So it may yet take effect, as a request to S3 may, and must share no memory with the caller.
func unlessStalled[T any](bytes int64, call func() (T, error)) (none T, _ error) {
	limit := shareStallLimit + time.Duration(bytes/slowestBytesPerSecond)*time.Second
	stalled := time.NewTimer(limit)
	defer stalled.Stop()
	select {
	case fileCalls <- struct{}{}:
		var result T
		done := make(chan error, 1)
		go func() {
			var err error
			result, err = call()
			<-fileCalls
			done <- err
		}()
		select {
		case err := <-done:
			return result, err
		case <-stalled.C:
		}
	case <-stalled.C:
	}
	return none, fmt.Errorf("%w: its directory gave no answer for %v", ErrUnavailable, limit)
}
