// Package procfs reads what a process has cost from Linux's /proc, and what its folder takes.
package procfs

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// ticksPerSecond is the unit of CPU time in /proc.
const ticksPerSecond = 100

// Usage counts from the start of a process. The bytes are those of the disk, and not of the kernel's cache.
type Usage struct {
	CPUSeconds, BytesWritten, BytesRead float64
	PeakBytes                           float64 // the most that was ever resident
	Parent                              int
}

// UsageOf fails for a process that has ended.
func UsageOf(pid int) (Usage, error) {
	var err error
	read := func(file string) string {
		text, failure := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
		if failure != nil {
			err = failure
		}
		return string(text)
	}
	// number is the nth word after a mark, from 0.
	number := func(text, mark string, n int) (value float64) {
		_, rest, _ := strings.Cut(text, mark)
		words := strings.Fields(rest)
		if len(words) <= n {
			err = fmt.Errorf("/proc/%d has no figure after %q", pid, mark)
		} else if _, failure := fmt.Sscan(words[n], &value); failure != nil {
			err = failure
		}
		return value
	}
	stat, io, status := read("stat"), read("io"), read("status")
	u := Usage{
		CPUSeconds:   (number(stat, ") ", 11) + number(stat, ") ", 12)) / ticksPerSecond,
		BytesWritten: number(io, "\nwrite_bytes:", 0),
		BytesRead:    number(io, "\nread_bytes:", 0),
		PeakBytes:    number(status, "\nVmHWM:", 0) * 1024,
		Parent:       int(number(stat, ") ", 1)),
	}
	if err != nil {
		return Usage{}, err
	}
	return u, nil
}

// FolderBytes adds up the sizes of all the files in a folder. A checkpoint's hard links count once.
func FolderBytes(dir string) (bytes int64) {
	sizes := map[uint64]int64{} // by inode
	filepath.WalkDir(dir, func(_ string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // a compaction took it
		}
		if info, err := entry.Info(); err == nil {
			sizes[info.Sys().(*syscall.Stat_t).Ino] = info.Size()
		}
		return nil
	})
	for _, size := range sizes {
		bytes += size
	}
	return bytes
}
