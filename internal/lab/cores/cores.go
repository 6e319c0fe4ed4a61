// Package cores shares a machine's cores among the test packages that run clusters of real processes, so that
// those never need more than there are. It only counts: a holder's processes run on any core that they are allowed.
//
// Each core has a lock file, which the kernel frees however its holder ends.
package cores

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// Take waits until count of the cores that this process may use are free, or all of them if they are fewer.
// A holder must not call it again, since it could wait for itself.
func Take(count int) (release func(), err error) {
	return take(filepath.Join(os.TempDir(), fmt.Sprint("holdout-cores-", os.Getuid())), Allowed(), count)
}

func take(dir string, among []int, count int) (release func(), err error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	for ; ; time.Sleep(250 * time.Millisecond) {
		if release, err := tryToTake(dir, among, min(count, len(among))); release != nil || err != nil {
			return release, err
		}
	}
}

// tryToTake takes all of count cores or none, so that no two waiters each hold a part.
func tryToTake(dir string, among []int, count int) (release func(), err error) {
	// Waiters try one at a time, or each could spoil the other's attempt.
	turn, err := lock(filepath.Join(dir, "turn"), 0)
	if err != nil {
		return nil, err
	}
	defer unlock(turn)
	var held []*os.File
	release = func() {
		for _, file := range held {
			unlock(file)
		}
	}
	for _, core := range among {
		file, err := lock(filepath.Join(dir, fmt.Sprint(core)), syscall.LOCK_NB)
		if errors.Is(err, syscall.EWOULDBLOCK) {
			continue
		}
		if err != nil {
			release()
			return nil, err
		}
		if held = append(held, file); len(held) == count {
			return release, nil
		}
	}
	release()
	return nil, nil
}

func lock(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_CREATE|os.O_RDONLY, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|flags); err != nil {
		file.Close()
		return nil, fmt.Errorf("locking %s: %w", path, err)
	}
	return file, nil
}

// unlock does not rely on closing, since a child that was just forked shares the lock until it has started its program.
func unlock(file *os.File) {
	syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
	file.Close()
}

// firstCores numbers the cores from zero, for a system that does not say which this process may use.
func firstCores(count int) (cores []int) {
	for core := range count {
		cores = append(cores, core)
	}
	return cores
}
