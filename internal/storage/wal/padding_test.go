package wal

import (
	"fmt"
	"holdout/internal/logpos"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holdout/internal/codec"
)

// unpadded is the disk of a log of a few entries, as release 1.1.0 writes it. It also says where the log ends.
func unpadded(t *testing.T, entries logpos.Index) (disk *vfs.MemFS, w twin, end int64) {
	const salt = 7
	segment := sealed(nil, header{number: 1, salt: salt}.paddedRecord(0)[prefixBytes:], headerSalt)
	for i := logpos.Index(1); i <= entries; i++ {
		write := applying(i)
		group := codec.AppendUint(appendState(nil, write.State), 1)
		segment = sealed(segment, appendChange(group, spot{}, &change{after: w.last()}, write.Entries), salt)
		w = w.after(write)
	}
	disk = vfs.NewMem()
	disk.MkdirAll(testDir, 0o700)
	writeSegment(t, disk, 1, slices.Clone(segment))
	return disk, w, int64(len(segment))
}

func TestNoBlockWithASyncedRecordIsWrittenAgain(t *testing.T) {
	disk, w, end := unpadded(t, 5)
	var synced sync.Map // from a segment's path to the end of its synced records
	synced.Store(disk.PathJoin(testDir, segmentNumber(1).fileName()), end)
	fs := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if end, ok := synced.Load(op.Path); ok && op.Kind == errorfs.OpFileWriteAt && op.Offset < roundUp(end.(int64), blockBytes) {
			t.Errorf("%s is synced up to byte %d, and was written at byte %d", op.Path, end, op.Offset)
		}
		return nil
	}))
	size := 0
	for life := range 20 {
		l := mustOpen(t, small(fs))
		if err := w.differs(l, 0); err != nil {
			t.Fatalf("start %d: %v", life, err)
		}
		for range 15 {
			write := single(w.last().Index+1, size)
			mustAppend(t, l, write)
			w, size = w.after(write), size+29
			synced.Store(l.files.path(l.tail.number.fileName()), l.tail.end)
		}
		if life%2 == 0 {
			l.fail(errorfs.ErrInjected) // so that it writes no last record, as if it were killed
		}
		l.Close()
	}
}

func TestARecordOfAnyLengthIsPaddedToTheEndOfItsBlock(t *testing.T) {
	last := logpos.Position{Term: 1 << 60, Index: 1 << 60}
	for length := range 2 * blockBytes {
		padded := int64(len(appendPadding(make([]byte, length), last)))
		if end := roundUp(padded, sectorBytes); end%blockBytes != 0 || end > roundUp(int64(length)+64, blockBytes) {
			t.Fatalf("%d bytes became %d", length, padded)
		}
	}
}

func TestAnUnpaddedSegmentIsStillReadWithoutItsHeader(t *testing.T) {
	disk, w, _ := unpadded(t, 5)
	b := readSegment(t, disk, 1)
	clear(b[:sectorBytes])
	writeSegment(t, disk, 1, b)
	l := mustOpen(t, small(disk))
	if err, damage := w.differs(l, 0), l.Shed(0); err != nil || damage == nil || !strings.Contains(damage.Error(), "header") {
		t.Fatalf("%v; it tells of %v", err, damage)
	}
}

// Upgraded logs keep such segments until they are trimmed. The last record is spared, since nothing tells damage to it from a tear.
func TestDamageToAnUnpaddedSegmentCostsOnlyWhatATrimWould(t *testing.T) {
	const entries = 8
	for lost := range logpos.Index(entries) {
		_, _, from := unpadded(t, max(lost, 1)-1)
		_, _, to := unpadded(t, lost)
		if lost == 0 { // the header
			from = 0
		}
		for at := from; at < to; at += 61 {
			disk, w, _ := unpadded(t, entries)
			b := readSegment(t, disk, 1)
			b[at] ^= 1 << (at % 8)
			writeSegment(t, disk, 1, b)
			outlives(t, fmt.Sprint("byte ", at), disk, w, lost)
		}
	}
}
