package store

import (
	"encoding/binary"
	"flag"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine"
	"holdout/internal/lab/simdisk"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/store/db"
	"holdout/internal/store/idsums"
)

var idsPerDay = flag.Int("ids-per-day", 0, "measure what a return reads of 35 days with so many ids each")

// returnCost is in bytes of the files of ids. It leaves out their index, which every start reads to make its filters.
type returnCost struct{ stored, source, receiver, check int64 }

// measureReturn has a store miss a thousand ids after 36 days, of which it keeps 35. Both ends have just been started.
func measureReturn(t *testing.T, perDay, entriesPerDay int) (cost returnCost) {
	a := newLongAbsence(t)
	a.tuning.IDSums = idsums.DefaultSizes
	a.cluster.Sites[1].Stores = a.cluster.Sites[1].Stores[:1]
	a.cluster.Sites[1].Deal()
	source, away := a.start("two/store-0"), a.start("one/store-0")
	settle := func(count int, pause time.Duration) {
		a.postings.Pass(pause)
		id, effects := a.settledNow(nil, "TRANSFER paid nobody else 1"), make([]engine.Effect, count)
		for i := range effects {
			id.Key = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{engine.NamespaceID}, a.Random.Uint64()), a.Random.Uint64())
			effects[i] = id
		}
		a.add(effects)
		time.Sleep(a.tuning.KeepVersions) // as in a real store, no segment of the buffer has ids of distant times
	}
	for range 36 * entriesPerDay {
		settle(perDay/entriesPerDay, day/time.Duration(entriesPerDay))
	}
	settle(0, time.Minute)
	time.Sleep(2 * time.Second) // the stores sum their ids unasked
	settle(0, 0)
	left := away.crashAfterFlush()
	settle(1000, time.Minute)
	time.Sleep(2 * time.Second)
	settle(0, 0)

	isIDs := func(name string) bool { return strings.HasPrefix(name, "ids-") && db.HoldsData(name) }
	sourceDisk := &readCounter{FS: simdisk.Wrap(source.crashAfterFlush()), counts: isIDs}
	a.sources, a.away = []*running{source.restartOn(sourceDisk)}, away
	a.sources[0].await(a.Last())
	atStart := sourceDisk.bytes.Load()
	disk := &readCounter{FS: simdisk.Wrap(left), counts: isIDs}
	s := a.comeBack(disk)
	s.await(a.Last())
	cost.source, cost.receiver, cost.check = sourceDisk.bytes.Load()-atStart, disk.bytes.Load(), disk.checked.Load()
	for name, content := range storetest.Contents(sourceDisk.FS, source.Dir.Current()) {
		if isIDs(name) {
			cost.stored += int64(len(content))
		}
	}
	if some := partitionRange(0, 4); !slices.Equal(s.sums(some, false), a.sources[0].sums(some, false)) {
		t.Fatal("the stores differ")
	}
	s.crash()
	a.sources[0].crash()
	return cost
}

func TestAReturnComparesTenTimesAsManyIDsForTheSameCost(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		small, large := measureReturn(t, 200, 1), measureReturn(t, 2000, 1)
		if more := large.source + large.receiver - small.source - small.receiver; large.check < 5*small.check || more > (large.stored-small.stored)/10 {
			t.Fatalf("the small return read %+v, and the large one %+v", small, large)
		}
	})
}

func TestWhatAReturnReads(t *testing.T) {
	if *idsPerDay == 0 {
		t.Skip("it is a measurement: see -ids-per-day")
	}
	simtest.Run(t, func(t *testing.T) { t.Logf("bytes: %+v", measureReturn(t, *idsPerDay, 96)) })
}
