package ids

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/pagefile"
)

// The table is made again from the blocks, so after a restart it could not tell what a bad one held.
// A file therefore lists the hashes of each of its blocks: a number, a count, the hashes, and a checksum.
// It is written at each seal, by when a run has taken over most blocks of a busy store. Only Losses come of it: what it lacks is unknown.
//
// Invariant: the file never speaks of an earlier use of a block's number. Open replaces it before any
// is used again, and release 1.0.0 removes it, as it does any file of ids that it does not know.
const (
	tailName      = filePrefix + "tail.hashes"
	tailHeadBytes = 8 + 2
)

// tail is the appender's end of that file.
type tail struct {
	file    vfs.File // nil if the file is to be replaced
	pending []byte   // at most half as large as the table
}

func (t *tail) add(block uint64, s salt, hashes []uint64) {
	start := len(t.pending)
	t.pending = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(t.pending, block), uint16(len(hashes)))
	for _, hash := range hashes {
		t.pending = binary.LittleEndian.AppendUint64(t.pending, hash)
	}
	t.pending = binary.LittleEndian.AppendUint32(t.pending, crc32.Update(uint32(s), castagnoli, t.pending[start:]))
}

// end lets go of the file, whose blocks a run has taken over.
func (t *tail) end() {
	if t.file != nil {
		_ = t.file.Close() // nothing depends on its last writes
	}
	*t = tail{pending: t.pending[:0]}
}

// saveTail does without the file on a full disk, where a store must still start and flush.
func (a *Archive) saveTail() error {
	err := a.writeTail()
	if blockio.Full(err) {
		return a.removeTail()
	}
	return err
}

func (a *Archive) writeTail() (err error) {
	t := &a.appender.tail
	pending := t.pending
	if t.pending = pending[:0]; t.file != nil {
		return a.write(t.file, pending)
	}
	if len(pending) == 0 {
		return a.removeTail()
	}
	if t.file, err = a.Files.Create(a.path(draftName(tailName)), vfs.WriteCategoryUnspecified); err != nil {
		return err
	}
	if err := errors.Join(a.write(t.file, pending), t.file.Sync()); err != nil {
		return err
	}
	return errors.Join(a.Files.Rename(a.path(draftName(tailName)), a.path(tailName)), a.syncDir())
}

func (a *Archive) removeTail() error {
	a.appender.tail.end()
	for _, name := range []string{draftName(tailName), tailName} {
		if err := a.Files.Remove(a.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return a.syncDir()
}

// readTail gives the hashes of those of its blocks that the file lists, as far as it is sound.
func (s *Snapshot) readTail() map[uint64][]uint64 {
	a, blocks := s.archive, map[uint64][]uint64{}
	rest, _ := datadir.ReadFileOn(a.Files, a.path(tailName))
	for len(rest) >= tailHeadBytes {
		hashes := make([]uint64, binary.LittleEndian.Uint16(rest[8:]))
		end := tailHeadBytes + 8*len(hashes)
		if len(rest) < end+pagefile.ChecksumBytes {
			break
		}
		block := binary.LittleEndian.Uint64(rest)
		if g := s.generationOf(block); g != nil {
			if binary.LittleEndian.Uint32(rest[end:]) != crc32.Update(uint32(g.salt), castagnoli, rest[:end]) {
				break
			}
			for i := range hashes {
				hashes[i] = binary.LittleEndian.Uint64(rest[tailHeadBytes+8*i:])
			}
			blocks[block] = hashes
		}
		rest = rest[end+pagefile.ChecksumBytes:]
	}
	return blocks
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)
