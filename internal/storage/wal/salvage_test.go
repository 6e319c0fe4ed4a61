package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// applying is a write of one entry, by a site that has applied the one before.
func applying(i logpos.Index) protocol.Write {
	w := single(i, 900)
	w.State.Applied = i - 1
	return w
}

// applied is like written, but all its entries but the last were applied. It also says where each lies.
func applied(t *testing.T) (*vfs.MemFS, twin, *Log) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, roomy(disk))
	var w twin
	for i := logpos.Index(1); i <= 40; i++ {
		mustAppend(t, l, applying(i))
		w = w.after(applying(i))
	}
	l.Close()
	return disk, w, l
}

// outlives demands a log that has lost no more than the entries up to an index, and no file, and that goes on.
func outlives(t *testing.T, what string, fs vfs.FS, w twin, lost logpos.Index) {
	t.Helper()
	before, _ := fs.List(testDir)
	for range 2 {
		l, err := Open(testDir, small(fs))
		if err == nil {
			err = w.differs(l, lost)
		}
		if err != nil {
			t.Fatalf("%s: %v", what, err)
		}
		next := applying(w.last().Index + 1)
		mustAppend(t, l, next)
		w = w.after(next)
		l.Close()
	}
	for _, name := range before {
		if _, err := fs.Stat(fs.PathJoin(testDir, name)); err != nil && !strings.HasSuffix(name, spareSuffix) { // a spare holds nothing, and every start removes it
			t.Fatalf("%s: %v", what, err)
		}
	}
}

func TestDamageToAppliedEntriesCostsOnlyWhatATrimWould(t *testing.T) {
	disk, w, l := applied(t)
	end := l.index.spots[len(l.index.spots)-1]
	for _, s := range l.segments {
		for at := int64(0); at < s.bytes && (s.number < end.segment || at < int64(end.offset)/sectorBytes*sectorBytes); at += 61 {
			fs := crash(disk, 0, nil)
			b := readSegment(t, fs, s.number)
			b[at] ^= 1 << (at % 8)
			writeSegment(t, fs, s.number, b)
			var lost logpos.Index // the entry of the record that was hit. A header has none.
			for n, p := range l.index.spots {
				if p.segment == s.number && int64(p.offset)/sectorBytes*sectorBytes <= at {
					lost = logpos.Index(n + 1)
				}
			}
			outlives(t, fmt.Sprintf("byte %d of segment %d", at, s.number), fs, w, lost)
		}
		if s.number == end.segment {
			break
		}
		whole := readSegment(t, disk, s.number)
		for what, content := range map[string][]byte{
			"removed": nil, "emptied": {}, "halved": whole[:len(whole)/2], "zeroed": make([]byte, len(whole)), "overwritten": readSegment(t, disk, s.number+1),
		} {
			fs := crash(disk, 0, nil)
			if writeSegment(t, fs, s.number, content); content == nil {
				fs.Remove(fs.PathJoin(testDir, s.number.fileName()))
			}
			outlives(t, fmt.Sprintf("segment %d %s", s.number, what), fs, w, l.index.lastUpTo(s.number))
		}
	}
}

// Replaced entries and resets lie among the lost records here.
func TestAnyHistoryWithDamageIsRefusedOrRight(t *testing.T) {
	forEachSegmentSize(t, testAnyHistoryWithDamageIsRefusedOrRight)
}

func testAnyHistoryWithDamageIsRefusedOrRight(t *testing.T, sized func(vfs.FS) Options) {
	opened := 0
	for seed := range uint64(150) {
		random, disk := rand.New(rand.NewPCG(seed, 1)), vfs.NewCrashableMem()
		l := mustOpen(t, sized(disk))
		var w twin
		for range 40 {
			write := w.randomWrite(random)
			write.State.Applied = write.State.Commit
			mustAppend(t, l, write)
			w = w.after(write)
		}
		l.Close()
		for range 3 {
			s := l.segments[random.IntN(len(l.segments))]
			b := readSegment(t, disk, s.number)
			if at := drawWrittenSector(random, b[:s.bytes]); s.number < l.tail.number || at < s.bytes-sectorBytes {
				clear(b[at:min(at+sectorBytes, int64(len(b)))])
			}
			writeSegment(t, disk, s.number, b)
		}
		l, err := Open(testDir, small(disk))
		if errors.Is(err, ErrDamaged) {
			continue
		}
		if err == nil {
			err = errors.Join(w.differs(l, w.state.Applied), l.Close())
		}
		if opened++; err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
	}
	if opened < 50 {
		t.Fatalf("only %d opened", opened)
	}
}

// drawWrittenSector gives the offset of a sector that is not all zeros, if there is one. To zero a record's padding would damage nothing.
func drawWrittenSector(random *rand.Rand, segment []byte) int64 {
	for _, n := range random.Perm(len(segment) / sectorBytes) {
		if !bytes.Equal(segment[n*sectorBytes:][:sectorBytes], zeros[:sectorBytes]) {
			return int64(n * sectorBytes)
		}
	}
	return 0
}

func TestAGoodCopyOfADamagedSegmentCanBePutBack(t *testing.T) {
	disk, w, _ := applied(t)
	good := readSegment(t, disk, 2)
	writeSegment(t, disk, 2, nil)
	l := mustOpen(t, small(disk))
	l.Trim(l.Base().Index - 1) // for a store that needs what was lost
	l.Close()
	writeSegment(t, disk, 2, good)
	outlives(t, "put back", disk, w, 0)
}

// A file that was to be reused, and has lost its new header, still has the records of its earlier life.
func TestOldRecordsDoNotPassForTheEndOfTheLog(t *testing.T) {
	disk, w, l := applied(t)
	b := bytes.Clone(readSegment(t, disk, 1))
	clear(b[:sectorBytes])
	if writeSegment(t, disk, l.tail.number+1, b); !openDamaged(t, disk, w) {
		t.Fatal("the log opened")
	}
}

// Any seal fits some salt. Under the wrong one the first record is whole, and all later ones are invisible.
func TestADamagedSealGivesNoSalt(t *testing.T) {
	disk, w, l := applied(t)
	b := readSegment(t, disk, l.tail.number)
	b[prefixBytes] ^= 1
	b[firstRecord+8] ^= 1
	if writeSegment(t, disk, l.tail.number, b); !openDamaged(t, disk, w) {
		t.Fatal("the log opened")
	}
}

func TestAReadThatFindsAnAppliedEntryDamagedStopsNothing(t *testing.T) {
	for what, damage := range map[string]func(vfs.FS){
		"a flipped bit": func(fs vfs.FS) {
			b := readSegment(t, fs, 1)
			b[firstRecord+300] ^= 1
			writeSegment(t, fs, 1, b)
		},
		"a missing file": func(fs vfs.FS) { fs.Remove(fs.PathJoin(testDir, segmentNumber(1).fileName())) },
	} {
		disk, w, _ := applied(t)
		l := mustOpen(t, small(disk))
		damage(disk)
		if _, err := l.Entries(1, 5, math.MaxUint64); !errors.Is(err, raft.ErrCompacted) {
			t.Fatalf("%s: the read gave %v", what, err)
		}
		if l.Shed(0) != nil || l.Base().Index != 0 || !errors.Is(l.Shed(39), ErrDamaged) || l.Base().Index == 0 || l.Base().Index > 4 {
			t.Fatalf("%s: the log begins after %v", what, l.Base())
		}
		l.Trim(20)
		mustAppend(t, l, applying(41))
		if err := errors.Join(w.after(applying(41)).differs(l, 20), l.Close()); err != nil {
			t.Fatalf("%s: %v", what, err)
		}
	}
}

func TestDamageThatWasOutlivedDoesNotAddUp(t *testing.T) {
	disk, w, l := applied(t)
	for _, at := range []int{prefixBytes, firstRecord + prefixBytes} { // the header, and the record that gave its salt
		b := readSegment(t, disk, l.tail.number)
		b[at] ^= 1
		writeSegment(t, disk, l.tail.number, b)
		outlives(t, fmt.Sprint("byte ", at), disk, w, w.last().Index)
		for range 2 { // as outlives has
			w = w.after(applying(w.last().Index + 1))
		}
	}
}
