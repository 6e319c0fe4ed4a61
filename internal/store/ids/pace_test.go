package ids

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func (p *pair) runsOfTier(tier uint64) int {
	return len(slices.DeleteFunc(slices.Clone(p.head().runs), func(r run) bool { return r.tier != tier }))
}

// Time stands still here unless the test sleeps, so a merge waits at each of its rests.
func TestALongMergeRestsAndHoldsUpNeitherSmallMergesNorDeletions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const life = 1000
		p := newPair(t, vfs.NewMem(), tinyMemory)
		for p.runsOfTier(1) < fanIn {
			p.fill(1, life)
			time.Sleep(time.Millisecond)
			if synctest.Wait(); p.runsOfTier(2) > 0 {
				t.Fatal("a merge of a megabyte has not rested")
			}
		}
		for p.runsOfTier(0) < fanIn {
			p.fill(1, life)
		}
		for synctest.Wait(); p.runsOfTier(0) >= fanIn; synctest.Wait() {
			time.Sleep(time.Millisecond)
		}
		if p.runsOfTier(2) > 0 {
			t.Fatal("the small merge has waited for the large one")
		}
		p.twin.now += 2 * life
		p.fill(2, life)
		for first := p.durable.Load().first; p.head().First() < first; synctest.Wait() {
			time.Sleep(time.Millisecond)
		}
		if p.runsOfTier(1) < fanIn {
			t.Fatal("lapsed records have waited for the large merge, or its parts are gone")
		}
		p.awaitRest()
		p.must(p.differences())
	})
}

func TestStoresThatTakeTheSameIDsDoNotSpillTogether(t *testing.T) {
	records, value := make([]Record, staggeredTableSlots/2+1), binary.BigEndian.AppendUint64(nil, forever)
	for n := range records {
		records[n] = Record{Key: keyOf(n), Value: value}
	}
	var sizes []uint64
	for range 4 {
		p := newPair(t, vfs.NewMem(), 20*8*staggeredTableSlots)
		p.must(p.Append(records, 0))
		sizes = append(sizes, p.head().runs[0].entries())
	}
	if slices.Min(sizes) == slices.Max(sizes) {
		t.Errorf("all have spilled after %d ids", sizes[0])
	}
}

func TestAnArchiveClosesWhileAMergeHasBrokenOffToMakeAFilter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mostReads = 1000
		var p *pair
		var closes atomic.Bool
		var reads atomic.Int64
		p = newPair(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && closes.Load() {
				if p.cancel(); reads.Add(1) > mostReads {
					return errors.New("it goes on reading")
				}
			}
			return nil
		})), tinyMemory)
		for p.runsOfTier(1) < fanIn {
			p.fill(1, 1000)
			time.Sleep(time.Millisecond)
			synctest.Wait()
		}
		p.change(func(s *Snapshot) { // while the merge of those runs rests
			for i := range s.runs {
				s.runs[i].filter = filter{}
			}
		})
		closes.Store(true)
		if <-p.tended; reads.Load() > mostReads {
			t.Fatal("it makes the filter again and again")
		}
	})
}
