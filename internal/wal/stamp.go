package wal

import (
	"fmt"

	"holdout/internal/folder"
)

// Every log has segments of the same names, and an operator may put back the wrong one. So each has the stamp of its log.
//
// Release 1.0.0 stamps none. An empty file therefore names the segment that was the last when this release took over,
// and no later one may lack a stamp. It is named as a spare, so that 1.0.0 removes it before it begins another.
// An earlier segment needs none of this: it must end just where the next one says.
const takeoverName = "stamped-after-%d-%x" + spareSuffix

type takeover struct {
	number segmentNumber // zero if there is none
	salt   uint64
}

// noteTakeover reports whether a file is that one.
func (f *files) noteTakeover(name string) bool {
	var t takeover
	if _, err := fmt.Sscanf(name, takeoverName, &t.number, &t.salt); err != nil || f.stamp == 0 {
		return false
	}
	if t.number > f.takeover.number {
		f.takeover = t
	}
	return true
}

// takeOver leaves it to the next start if the disk is full.
func (f *files) takeOver(last *tail) {
	if f.stamp != 0 && f.takeover.number == 0 {
		if file, err := f.openToWrite(fmt.Sprintf(takeoverName, last.number, last.salt)); err == nil {
			_ = file.Close() // it is empty
			_ = folder.SyncDirOn(f.fs, f.dir)
		}
	}
}

// isForeign reports whether a whole header is another log's.
func (f *files) isForeign(h header) bool {
	if t := f.takeover; h.stamp == 0 {
		return t.number != 0 && (h.number > t.number || h.number == t.number && h.salt != t.salt)
	}
	return f.stamp != 0 && h.stamp != f.stamp
}
