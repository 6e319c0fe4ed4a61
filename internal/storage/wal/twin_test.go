package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/logpos"
	"holdout/internal/voting/protocol"
)

const testDir = "/log"

// firstRecord is where the first record after a header starts.
const firstRecord = blockBytes

// small gives the smallest segments, and a cache of a few entries.
func small(fs vfs.FS) Options { return Options{FS: fs, LogBytes: 1, CacheBytes: 6 << 10} }

// roomy gives segments of 14 records, if each takes one block.
func roomy(fs vfs.FS) Options {
	o := small(fs)
	o.LogBytes = segmentsPerLog * 16 * blockBytes
	return o
}

// forEachSegmentSize runs a test with segments that end after two records, and with ones that hold many.
func forEachSegmentSize(t *testing.T, test func(*testing.T, func(vfs.FS) Options)) {
	t.Run("small", func(t *testing.T) { test(t, small) })
	if !testing.Short() { // copying the larger segments is slow under the race detector
		t.Run("roomy", func(t *testing.T) { test(t, roomy) })
	}
}

func mustOpen(t testing.TB, o Options) *Log {
	t.Helper()
	l, err := Open(testDir, o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func mustAppend(t testing.TB, l *Log, writes ...protocol.Write) {
	t.Helper()
	if err := l.Append(writes); err != nil {
		t.Fatal(err)
	}
}

// entry has data that depends on its position, so that no other passes for it.
func entry(term logpos.Term, i logpos.Index, size int) *pb.Entry {
	data := bytes.Repeat(fmt.Appendf(nil, "%d@%d ", i, term), size/4+1)[:size]
	return &pb.Entry{Term: new(uint64(term)), Index: new(uint64(i)), Type: new(pb.EntryType(i % 3)), Data: data}
}

// single is a write of one entry in term 1.
func single(i logpos.Index, size int) protocol.Write {
	return protocol.Write{Entries: []*pb.Entry{entry(1, i, size)}, State: protocol.State{Commit: i}}
}

// twin is the log done naively. It is a value, and never trims.
type twin struct {
	base    logpos.Position
	entries []*pb.Entry
	state   protocol.State
	written bool
}

func (w twin) position(i logpos.Index) logpos.Position {
	if i == w.base.Index {
		return w.base
	}
	return logpos.Position{Term: logpos.Term(w.entries[i-w.base.Index-1].GetTerm()), Index: i}
}

func (w twin) last() logpos.Position { return w.position(w.base.Index + logpos.Index(len(w.entries))) }

func (w twin) after(write protocol.Write) twin {
	if write.Reset != (logpos.Position{}) {
		w.base, w.entries = write.Reset, nil
	}
	if len(write.Entries) > 0 {
		w.entries = slices.Concat(w.entries[:write.Entries[0].GetIndex()-uint64(w.base.Index)-1], write.Entries)
	}
	w.state, w.written = write.State, true
	return w
}

// randomWrite appends, replaces an uncommitted suffix, resets, or only changes the state.
func (w twin) randomWrite(random *rand.Rand) protocol.Write {
	write := protocol.Write{State: w.state}
	write.State.Vote = protocol.ID(random.Uint32())<<8 | 1 // a disk of host 1
	next, count := w.last().Index+1, random.IntN(4)
	switch dice := random.IntN(30); {
	case dice == 0 || !w.written:
		write.State.Term++
		write.Reset = logpos.Position{Term: write.State.Term, Index: w.state.Commit + 1 + logpos.Index(random.IntN(20))}
		write.State.Commit, next = write.Reset.Index, write.Reset.Index+1
	case dice < 5:
		write.State.Term++
		next = w.state.Commit + 1 + logpos.Index(random.IntN(int(next-w.state.Commit)))
	case dice < 10:
		write.State.Commit += logpos.Index(random.IntN(int(next - w.state.Commit)))
	}
	for n := range logpos.Index(count) {
		sizes := []int{0, 10, 300, 2000, 2000, 9000}
		if random.IntN(40) == 0 {
			sizes = []int{2 * minSegmentBytes}
		}
		write.Entries = append(write.Entries, entry(write.State.Term, next+n, sizes[random.IntN(len(sizes))]))
	}
	return write
}

// differs says how l is not the twin, trimmed no further than trimmed.
func (w twin) differs(l *Log, trimmed logpos.Index) error {
	if state, ok := l.State(); ok != w.written || !reflect.DeepEqual(state.Append(nil), w.state.Append(nil)) {
		return fmt.Errorf("state %+v, want %+v", state, w.state)
	}
	base, last := l.Base(), l.Last()
	if last != w.last() || base.Index < w.base.Index || base.Index > max(trimmed, w.base.Index) || base != w.position(base.Index) {
		return fmt.Errorf("log from %v to %v, want %v (or trimmed to %d) to %v", base, last, w.base, trimmed, w.last())
	}
	got, err := l.Entries(base.Index+1, last.Index+1, math.MaxUint64)
	want := w.entries[base.Index-w.base.Index:]
	if err != nil || !slices.EqualFunc(got, want, sameEntry) {
		return fmt.Errorf("%d entries unlike the %d wanted; error %w", len(got), len(want), err)
	}
	for i := base.Index; i <= last.Index; i++ {
		if term, err := l.Term(i); err != nil || term != w.position(i).Term {
			return fmt.Errorf("term %d at %v; error %w", term, w.position(i), err)
		}
	}
	if _, err := l.Entries(base.Index, last.Index+1, 1); !errors.Is(err, raft.ErrCompacted) {
		return fmt.Errorf("reading the base gave %w", err)
	}
	if _, err := l.Term(last.Index + 1); !errors.Is(err, raft.ErrUnavailable) {
		return fmt.Errorf("the term after the last gave %w", err)
	}
	return nil
}

func sameEntry(a, b *pb.Entry) bool {
	return a.GetTerm() == b.GetTerm() && a.GetIndex() == b.GetIndex() && a.GetType() == b.GetType() && bytes.Equal(a.GetData(), b.GetData())
}
