//go:build !linux || !(amd64 || arm64)

package sched

// WriteAndSync does nothing on this system, and leaves the caller to write in the ordinary way.
func WriteAndSync(fd uintptr, b []byte, offset int64) (written bool, syncErr error) {
	return false, nil
}
