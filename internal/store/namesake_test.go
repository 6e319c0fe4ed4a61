package store

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/format"
	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
	"holdout/internal/wire"
)

// The stores of a site have other partitions, in files of the same names.
func TestAnotherStoresFileOfIDsIsDamage(t *testing.T) {
	t.Parallel()
	for active := format.Oldest; active <= format.Newest; active++ {
		t.Run(fmt.Sprint("format ", active), simtest.Subtest(func(t *testing.T) { testAnotherStoresFileOfIDsIsDamage(t, active) }))
	}
}

func testAnotherStoresFileOfIDsIsDamage(t *testing.T, active format.Version) {
	l := newLedger(t, 200, time.Hour)
	l.cluster.Format = active
	l.trade(1, 200)
	stores := l.startSite("two")
	disks := []*vfs.MemFS{stores[0].crashAfterFlush(), stores[1].crashAfterFlush()}
	l.trim("two")
	const name = "ids-000000000000.records"
	files := [][]byte{storetest.Contents(disks[0], stores[0].Dir.Current())[name], storetest.Contents(disks[1], stores[1].Dir.Current())[name]}
	n := 0
	if len(files[1]) < len(files[0]) { // one that is too short was always noticed
		n = 1
	}
	s := stores[n]
	storetest.Rewrite(t, disks[n], disks[n].PathJoin(s.Dir.Current(), name), func([]byte) []byte { return files[1-n] })
	s = s.restartOn(disks[n])
	l.eventually("it serves, or says that it is damaged", func() bool { return s.Status().Serving || strings.Contains(s.Status().Problem, "damaged") })
	if s.Status().Serving {
		t.Fatalf("it serves: %v", l.differs(s, wire.Fetch{}))
	}
	disk := s.crash()
	storetest.Rewrite(t, disk, disk.PathJoin(s.Dir.Current(), name), func([]byte) []byte { return files[n] })
	l.expect(s.restartOn(disk))
}
