// Package blockio reads files that are written in place, a block at a time: the log's
// segments and the witness's state.
//
// A power cut can ruin the whole block that is being written, and not only the bytes that
// change. So those files never have a block rewritten while it holds acknowledged data.
package blockio

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockBytes is the page that Linux writes back, and the physical sector of most drives.
const BlockBytes = 4096

// ReadAt fills b from an offset. It puts zeros in place of the blocks that are unreadable, and returns
// their offsets in rising order. If the file ends early, the rest of b is zeros and the error is io.EOF.
func ReadAt(file io.ReaderAt, b []byte, offset int64) (unreadable []int64, err error) {
	if err := readFull(file, b, offset); !Unreadable(err) {
		return nil, err
	}
	clear(b)
	for len(b) > 0 {
		part := b[:min(int64(len(b)), BlockBytes-offset%BlockBytes)]
		if err := readFull(file, part, offset); Unreadable(err) {
			clear(part)
			unreadable = append(unreadable, offset-offset%BlockBytes)
		} else if err != nil {
			return unreadable, err
		}
		b, offset = b[len(part):], offset+int64(len(part))
	}
	return unreadable, nil
}

func readFull(file io.ReaderAt, b []byte, offset int64) error {
	n, err := file.ReadAt(b, offset)
	if clear(b[n:]); n == len(b) {
		return nil
	}
	return err
}

// SyncBeforeReading makes sure that what is read from a file afterwards is on the disk, without
// rewriting any of it. An earlier process may have left bytes with the kernel alone. If it was killed
// before its sync, this sync saves them. If its sync failed, Linux takes their pages for clean and
// will never write them, so they are dropped from the cache.
func SyncBeforeReading(file vfs.File) error {
	if err := file.SyncData(); err != nil {
		return err
	}
	Uncache(file)
	return nil
}
