package wal

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

// elections writes a term for each entry, and applies it a write later. Each first gets another term's entry, which is replaced.
func elections(t *testing.T, l *Log, from, to logpos.Index, after func(logpos.Lineage)) {
	state, _ := l.State()
	for i := from; i <= to; i++ {
		before := state.Lineage
		for _, term := range []logpos.Term{logpos.Term(2 * i), logpos.Term(2*i + 1)} {
			state.Applied, state.Lineage = i-1, append(slices.Clip(before), logpos.Span{Term: term, Mark: logpos.Mark(term), First: i, Last: i})
			mustAppend(t, l, protocol.Write{Entries: []*pb.Entry{entry(term, i, 900)}, State: state})
		}
		after(state.Lineage)
	}
}

func TestTheLineageOutlastsTrimsAndPowerCuts(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, small(disk))
	recalls := func(want logpos.Lineage) {
		t.Helper()
		l.Trim(want[len(want)-1].First - 1)
		again := mustOpen(t, small(crash(disk, 0, nil)))
		if state, _ := again.State(); !slices.Equal(state.Lineage, want) || again.Last() != l.Last() || again.Last().Mark == 0 {
			t.Fatalf("it ends at %v with %v, and had %v", again.Last(), state.Lineage, want)
		}
		again.Close()
	}
	elections(t, l, 1, 100, recalls)
	if l.Base().Index < 90 || l.Base().Mark == 0 {
		t.Errorf("it is trimmed to %#v", l.Base())
	}

	// A trim comes between the start of a segment and its first record.
	if err := l.rotate(freshSpare); err != nil {
		t.Fatal(err)
	}
	if l.Trim(100); len(l.segments) < 2 {
		t.Error("no segment has the whole lineage")
	}
}

// A start may begin a segment, and the process may be killed before it writes a record there.
func TestTheLineageOutlastsSegmentsThatStayEmpty(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, small(disk))
	var want logpos.Lineage
	elections(t, l, 1, 20, func(all logpos.Lineage) { want = all })
	for range 2 {
		if err := l.rotate(freshSpare); err != nil {
			t.Fatal(err)
		}
	}
	l.Trim(20)
	l.keeper.stop()
	if state, _ := mustOpen(t, small(crash(disk, 0, nil))).State(); !slices.Equal(state.Lineage, want) {
		t.Fatalf("it has %d of its %d terms", len(state.Lineage), len(want))
	}
}

// A false span would be evidence against the true history, and an entry without its mark would spread as another leader's.
func TestDamageLeavesNothingFalseInTheLineage(t *testing.T) {
	disk := vfs.NewCrashableMem()
	l := mustOpen(t, small(disk))
	var want logpos.Lineage
	elections(t, l, 1, 20, func(all logpos.Lineage) { want = all })
	l.Close()
	opened := 0
	for _, s := range l.segments {
		for at := int64(20); at < s.bytes; at += sectorBytes {
			for _, sectors := range []int64{1, 8} {
				fs := crash(disk, 0, nil)
				b := readSegment(t, fs, s.number)
				clear(b[at:min(at+sectors*sectorBytes-20, int64(len(b)))])
				writeSegment(t, fs, s.number, b)
				again, err := Open(testDir, small(fs))
				if err != nil {
					continue
				}
				state, _ := again.State()
				for _, span := range state.Lineage {
					if span.First <= state.Applied && !slices.Contains(want, span) {
						t.Fatalf("after damage at byte %d of segment %d it has %v", at, s.number, span)
					}
				}
				for i := max(again.Base().Index, 1); i <= again.Last().Index; i++ {
					if term, _ := again.Term(i); again.Marked(logpos.Position{Term: term}).Mark != logpos.Mark(term) {
						t.Fatalf("after damage at byte %d of segment %d, entry %d has lost its mark", at, s.number, i)
					}
				}
				opened++
				again.Close()
			}
		}
	}
	if opened < 50 {
		t.Errorf("it outlived only %d of them", opened)
	}
}

func TestALineageLongerThanASegmentIsNotWrittenWithEveryRecord(t *testing.T) {
	l := mustOpen(t, small(vfs.NewMem()))
	state, _ := l.State()
	const terms = 5000
	for i := range logpos.Index(terms) {
		state.Lineage = append(state.Lineage, logpos.Span{Term: logpos.Term(i + 1), Mark: 7, First: i + 1, Last: i + 1})
	}
	state.Applied = terms
	mustAppend(t, l, protocol.Write{Reset: logpos.Position{Term: terms, Index: terms}, State: state})
	for i := range logpos.Index(20) {
		mustAppend(t, l, protocol.Write{Entries: []*pb.Entry{entry(terms, terms+1+i, 10)}, State: state})
	}
	if len(l.segments) > 2 {
		t.Errorf("it has begun %d segments", len(l.segments))
	}
}
