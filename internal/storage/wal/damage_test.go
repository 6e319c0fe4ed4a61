package wal

import (
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// written is the disk of a closed log of several segments, and its twin.
func written(t testing.TB) (*vfs.MemFS, twin, []extent) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, roomy(disk))
	var w twin
	for i := logpos.Index(1); i <= 40; i++ {
		mustAppend(t, l, single(i, 900))
		w = w.after(single(i, 900))
	}
	l.Close()
	return disk, w, l.segments
}

func readSegment(t testing.TB, fs vfs.FS, s segmentNumber) []byte {
	f, err := fs.Open(fs.PathJoin(testDir, s.fileName()))
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	b, err := io.ReadAll(f)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

func writeSegment(t testing.TB, fs vfs.FS, s segmentNumber, b []byte) {
	f, err := fs.Create(fs.PathJoin(testDir, s.fileName()), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = f.WriteAt(b, 0)
	}
	if err != nil || f.Close() != nil {
		t.Fatal(err)
	}
}

// openDamaged reports whether the damage was refused. If not, it must be harmless.
func openDamaged(t *testing.T, fs vfs.FS, w twin) bool {
	t.Helper()
	l, err := Open(testDir, small(fs))
	if errors.Is(err, ErrDamaged) {
		return true
	} else if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if err := w.differs(l, 0); err != nil {
		t.Fatalf("damage went unreported: %v", err)
	}
	return false
}

func TestAFlippedBitIsRefusedOrHarmless(t *testing.T) {
	disk, w, segments := written(t)
	refused, tried := 0, 0
	for _, s := range segments {
		for at := int64(0); at < s.bytes; at += 61 {
			fs := crash(disk, 0, nil)
			b := readSegment(t, fs, s.number)
			b[at] ^= 1 << (at % 8)
			writeSegment(t, fs, s.number, b)
			if tried++; openDamaged(t, fs, w) {
				refused++
			}
		}
	}
	if refused < tried/2 {
		t.Fatalf("only %d of %d flips hit anything", refused, tried)
	}
}

func TestLostDataIsRefused(t *testing.T) {
	disk, w, segments := written(t)
	tail := segments[len(segments)-1].number
	for name, damage := range map[string]func(vfs.FS){
		"a missing segment":     func(fs vfs.FS) { fs.Remove(fs.PathJoin(testDir, segmentNumber(2).fileName())) },
		"a segment cut short":   func(fs vfs.FS) { writeSegment(t, fs, 2, readSegment(t, fs, 2)[:firstRecord+2*sectorBytes]) },
		"a segment overwritten": func(fs vfs.FS) { writeSegment(t, fs, 2, readSegment(t, fs, 1)) },
		"an empty tail":         func(fs vfs.FS) { writeSegment(t, fs, tail, nil) },
		"a hole in the tail": func(fs vfs.FS) {
			b := readSegment(t, fs, tail)
			clear(b[firstRecord:][:blockBytes])
			writeSegment(t, fs, tail, b)
		},
	} {
		fs := crash(disk, 0, nil)
		if damage(fs); !openDamaged(t, fs, w) {
			t.Errorf("%s was not refused", name)
		}
	}
}

// The next header repeats a vote, and the log with it is the very one that was written. The last segment has no next.
func TestALostVoteAtTheEndOfASegmentIsNeverTakenBack(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, small(disk))
	var w twin
	for term := logpos.Term(1); len(l.segments) < 2; term++ {
		vote := protocol.Write{State: protocol.State{Term: term}}
		mustAppend(t, l, vote)
		w = w.after(vote)
	}
	killed := crash(disk, 100, rand.New(rand.NewPCG(1, 1)))
	l.Close()
	writeSegment(t, disk, 1, readSegment(t, disk, 1)[:l.segments[0].bytes-sectorBytes])
	l = mustOpen(t, small(disk))
	if err, damage := w.differs(l, 0), l.Shed(0); err != nil || !errors.Is(damage, ErrDamaged) {
		t.Fatalf("%v; it tells of %v", err, damage)
	}

	b := readSegment(t, killed, 2)
	b[firstRecord+prefixBytes] ^= 1
	if writeSegment(t, killed, 2, b); !openDamaged(t, killed, w) {
		t.Fatal("the log opened without its last vote")
	}
}

func TestATearInAnyOrderOfSectorsIsDropped(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, small(disk))
	mustAppend(t, l, single(1, 100))
	start := l.tail.end
	// A client's value that holds a record of this very segment must not pass for one.
	forged := single(2, 6*sectorBytes)
	for at := 0; at < 6*sectorBytes; at += prefixBytes + 1 {
		copy(forged.Entries[0].Data[at:], readSegment(t, disk, 1)[firstRecord:][:prefixBytes])
	}
	mustAppend(t, l, forged)
	sectors := (l.tail.end - start) / sectorBytes
	for lost := 1; lost < 1<<sectors; lost++ {
		fs := crash(disk, 0, nil)
		b := readSegment(t, fs, 1)
		for n := range sectors {
			if lost>>n&1 == 1 {
				clear(b[start+n*sectorBytes:][:sectorBytes])
			}
		}
		writeSegment(t, fs, 1, b)
		if openDamaged(t, fs, twin{}.after(single(1, 100))) {
			t.Fatalf("losing sectors %b of the last record was taken for damage", lost)
		}
	}
}

// The last site may have no witness to tell it that its log has grown shorter.
func TestDamageToTheLastRecordOfAKilledProcessIsRefused(t *testing.T) {
	for _, starts := range []int{1, 2} {
		disk := vfs.NewMem()
		l := mustOpen(t, small(disk))
		mustAppend(t, l, single(1, 100))
		start := l.tail.end
		mustAppend(t, l, single(2, 100))
		if starts == 2 {
			mustOpen(t, small(disk))
		}
		b := readSegment(t, disk, 1)
		b[start+prefixBytes+50] ^= 1
		writeSegment(t, disk, 1, b)
		if _, err := Open(testDir, small(disk)); !errors.Is(err, ErrDamaged) {
			t.Errorf("after %d starts, opening gave %v", starts, err)
		}
	}
}

func TestDamageFoundByAReadPoisonsTheLog(t *testing.T) {
	disk, _, _ := written(t)
	l := mustOpen(t, small(disk))
	b := readSegment(t, disk, 1)
	b[firstRecord+300] ^= 1
	writeSegment(t, disk, 1, b)
	if _, err := l.Entries(1, 5, math.MaxUint64); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the read gave %v", err)
	}
	if err := l.Append([]protocol.Write{single(41, 1)}); !errors.Is(err, ErrDamaged) {
		t.Fatalf("the next write gave %v", err)
	}
}

// FuzzOpen seals whatever it is given, so that the decoders and the replay see
// it, and adds loose bytes behind for the search for records.
func FuzzOpen(f *testing.F) {
	disk, _, _ := written(f)
	segment := readSegment(f, disk, 1)
	head, _ := payloadAt(segment, headerSalt, 0)
	h, _ := decodeHeader(head)
	group, _ := payloadAt(segment, h.salt, firstRecord)
	f.Add(head, group, []byte{})
	f.Add([]byte("\rholdout log 7"), group, []byte{})
	f.Add(head, group[:20], segment[:firstRecord+sectorBytes])
	f.Fuzz(func(t *testing.T, head, group, loose []byte) {
		h, ofHeader := decodeHeader(head)
		b := sealed(nil, head, headerSalt)
		b = append(sealed(b, group, h.salt), loose...)
		fs := vfs.NewMem()
		fs.MkdirAll(testDir, 0o700)
		writeSegment(t, fs, 1, b)
		l, err := Open(testDir, small(fs))
		if errors.Is(ofHeader, format.ErrUnsupported) {
			if !errors.Is(err, format.ErrUnsupported) || errors.Is(err, ErrDamaged) { // a damaged log is moved aside
				t.Fatalf("a log of another version gave %v", err)
			}
			return
		}
		if _, _, ofGroup := decodeGroup(group, spot{}, nil); ofHeader != nil || h.number == 1 && ofGroup != nil {
			if !errors.Is(err, format.ErrUnsupported) || errors.Is(err, ErrDamaged) {
				t.Fatalf("a whole record that does not decode gave %v", err)
			}
			return
		}
		if errors.Is(err, ErrDamaged) || errors.Is(err, format.ErrUnsupported) && len(loose) > 0 {
			return
		} else if err != nil {
			t.Fatal(err)
		}
		defer l.Close()
		if _, err := l.Entries(l.Base().Index+1, l.Last().Index+1, math.MaxUint64); errors.Is(err, ErrDamaged) {
			t.Fatalf("the log opened, and then: %v", err)
		}
	})
}

func sealed(segment, payload []byte, salt uint64) []byte {
	record := slices.Concat(make([]byte, prefixBytes), payload)
	finishRecord(record, salt, int64(len(segment)))
	return slices.Concat(segment, record, make([]byte, roundUp(int64(len(record)), sectorBytes)-int64(len(record))))
}
