package wal

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"

	"holdout/internal/logpos"
)

// skipping makes Open read as few segments as it can.
func skipping(o Options) Options {
	o.CheckBytes = 1
	return o
}

func unreadEntries(l *Log) (n int) {
	for _, p := range l.index.spots {
		if p.isUnread() {
			n++
		}
	}
	return n
}

// longLog is a closed log, all of whose entries but the last were applied.
func longLog(t *testing.T, entries logpos.Index) (*vfs.MemFS, twin) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, roomy(disk))
	var w twin
	for i := logpos.Index(1); i <= entries; i++ {
		mustAppend(t, l, applying(i))
		w = w.after(applying(i))
	}
	l.Close()
	return disk, w
}

// meteredDisk counts the bytes that are read.
type meteredDisk struct {
	vfs.FS
	bytes atomic.Int64
}

type meteredFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (d *meteredDisk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(name, options...)
	return meteredFile{file, &d.bytes}, err
}

func (f meteredFile) ReadAt(b []byte, offset int64) (int, error) {
	f.bytes.Add(int64(len(b)))
	return f.File.ReadAt(b, offset)
}

func TestOpeningReadsOneBlockOfAnOldSegment(t *testing.T) {
	disk, w := longLog(t, 600)
	metered := &meteredDisk{FS: disk}
	l := mustOpen(t, skipping(roomy(metered)))
	const wholeSegments = 4 // the oldest, the tail, and at most two before the tail
	if read, limit := metered.bytes.Load(), int64(len(l.segments))*blockBytes+wholeSegments*l.files.segmentBytes; read > limit {
		t.Errorf("opening %d segments read %d bytes, want at most %d", len(l.segments), read, limit)
	}
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() {
			if err := w.differs(l, 0); err != nil {
				t.Error(err)
			}
		})
	}
	readers.Wait()
	if n := unreadEntries(l); n != 0 {
		t.Errorf("%d entries are unread after all were read", n)
	}
}

func TestOpeningReadsEveryEntryThatWasNotApplied(t *testing.T) {
	const lastApplied = 100
	disk := vfs.NewMem()
	l := mustOpen(t, roomy(disk))
	for i := logpos.Index(1); i <= 200; i++ {
		write := applying(i)
		write.State.Applied = min(write.State.Applied, lastApplied)
		mustAppend(t, l, write)
	}
	l.Close()
	l = mustOpen(t, skipping(roomy(disk)))
	if unreadEntries(l) == 0 || slices.ContainsFunc(l.index.spots[lastApplied:], spot.isUnread) {
		t.Errorf("the places of the entries are %v", l.index.spots)
	}
}

func TestAnyHistoryReadsBackFromSkippedSegments(t *testing.T) {
	skipped := 0
	for seed := range uint64(60) {
		random, disk := rand.New(rand.NewPCG(seed, 2)), vfs.NewMem()
		var w twin
		var trimmed logpos.Index
		for range 3 {
			l := mustOpen(t, skipping(small(disk)))
			skipped += unreadEntries(l)
			for range 25 {
				write := w.randomWrite(random)
				write.State.Applied = write.State.Commit
				mustAppend(t, l, write)
				if w = w.after(write); random.IntN(40) == 0 {
					trimmed = max(trimmed, logpos.Index(random.IntN(int(w.state.Commit))))
					l.Trim(trimmed)
				}
				if random.IntN(8) == 0 {
					if err := w.differs(l, trimmed); err != nil {
						t.Fatalf("seed %d: %v", seed, err)
					}
				}
			}
			l.Close()
		}
	}
	if skipped < 100 {
		t.Errorf("only %d entries were ever skipped", skipped)
	}
}

// shedDamage reads the whole log as its owner would, and returns the last damage that it got past.
func shedDamage(t *testing.T, l *Log) (damage error) {
	t.Helper()
	state, _ := l.State()
	for range 3 {
		_, err := l.Entries(l.Base().Index+1, l.Last().Index+1, math.MaxUint64)
		damage = errors.Join(damage, l.Shed(state.Applied))
		if !errors.Is(err, raft.ErrCompacted) {
			break
		}
	}
	return damage
}

func TestDamageToASkippedSegmentCostsOnlyWhatATrimWould(t *testing.T) {
	disk, w := longLog(t, 100)
	const victim segmentNumber = 3
	whole := readSegment(t, disk, victim)
	versions := map[string][]byte{"removed": nil, "halved": whole[:len(whole)/2], "overwritten": readSegment(t, disk, victim+1)}
	for at := blockBytes + 100; at < len(whole)-blockBytes; at += blockBytes {
		flipped := slices.Clone(whole)
		flipped[at] ^= 1
		versions[fmt.Sprint("flipped at byte ", at)] = flipped
	}
	for what, content := range versions {
		for _, beforeOpening := range []bool{true, false} {
			fs := crash(disk, 0, nil)
			damage := func() {
				if writeSegment(t, fs, victim, content); content == nil {
					fs.Remove(fs.PathJoin(testDir, victim.fileName()))
				}
			}
			lost := mustOpen(t, roomy(crash(disk, 0, nil))).index.lastUpTo(victim)
			if beforeOpening {
				damage()
			}
			l := mustOpen(t, skipping(roomy(fs)))
			if !beforeOpening {
				damage()
			}
			if err := shedDamage(t, l); !errors.Is(err, ErrDamaged) {
				t.Errorf("a segment that was %s is reported as: %v", what, err)
			}
			if err := errors.Join(w.differs(l, lost), l.Err()); err != nil {
				t.Errorf("with a segment that was %s: %v", what, err)
			}
		}
	}
}

// Two headers cannot show a reset within one term. The entries that it jumped over are then missed by the first read.
func TestEntriesThatAResetJumpedOverAreNeverInvented(t *testing.T) {
	for _, jump := range []logpos.Index{5, 1 << 40} {
		disk, w := longLog(t, 50)
		l := mustOpen(t, roomy(disk))
		for i := 51 + jump; i < 120+jump; i++ {
			write := applying(i)
			if i == 51+jump {
				write.Reset = logpos.Position{Term: 1, Index: i - 1}
			}
			mustAppend(t, l, write)
			w = w.after(write)
		}
		l.Close()
		l = mustOpen(t, skipping(roomy(disk)))
		_ = shedDamage(t, l)
		if err := w.differs(l, 0); err != nil {
			t.Errorf("after a jump of %d: %v", jump, err)
		}
	}
}

func TestAReaderThatIsFarBehindDoesNotHideAReset(t *testing.T) {
	for _, restartAtOnce := range []bool{false, true} {
		disk, _ := longLog(t, 50)
		l := mustOpen(t, roomy(disk))
		const base = 55
		write := applying(base + 1)
		write.Reset = logpos.Position{Term: 1, Index: base}
		if mustAppend(t, l, write); restartAtOnce {
			l.Close()
			l = mustOpen(t, skipping(roomy(disk)))
		}
		for i := logpos.Index(base + 2); i < 125; i++ {
			mustAppend(t, l, applying(i))
			l.Trim(10)
		}
		l.Close()
		if got := mustOpen(t, skipping(roomy(disk))).Base().Index; got != base {
			t.Errorf("with restartAtOnce = %v, the log claims the entries after %d", restartAtOnce, got)
		}
	}
}
