package store

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/lab/simtest"
	"holdout/internal/lab/storetest"
)

// spoilID changes a bit where the source's disk has an id, in place.
func (a *absence) spoilID(disk *vfs.MemFS, id string) {
	dir := a.sources[0].Dir.Current()
	for name, content := range storetest.Contents(disk, dir) {
		if at := bytes.Index(content, []byte(id)); at >= 0 && strings.HasSuffix(name, ".records") {
			file, err := disk.OpenReadWrite(disk.PathJoin(dir, name), vfs.WriteCategoryUnspecified)
			if err == nil {
				_, err = file.WriteAt([]byte{content[at] ^ 1}, int64(at))
				err = errors.Join(err, file.Sync(), file.Close())
			}
			if err != nil {
				a.Fatal(err)
			}
			return
		}
	}
	a.Fatalf("no file has the id %s", id)
}

// spoilIDAtSource restarts the only source of site one's store with a bad block where it has an id.
func (a *absence) spoilIDAtSource(id string) {
	disk := a.sources[0].crashAfterFlush()
	a.spoilID(disk, id)
	a.sources[0] = a.sources[0].restartOn(disk)
}

// newAbsenceFromOneSource has the ids up to t1010 at both stores, and the next thousand only at the source.
func newAbsenceFromOneSource(t *testing.T) *absence {
	a := newAbsence(t)
	a.cluster.Sites[1].Stores = a.cluster.Sites[1].Stores[:1]
	a.cluster.Sites[1].Deal()
	a.trade(200, 5)
	a.sources = a.startSite("two")
	a.sources[0].awaitFlushed(a.Last())
	a.trade(2, 5)
	a.away = a.startSite("one")[0]
	a.disk = a.away.crashAfterFlush()
	a.BeginTerm(4, 0x44)
	a.trade(200, 5)
	a.sources[0].awaitFlushed(a.Last())
	a.trim("one")
	a.trim("two")
	return a
}

func TestAStoreCatchesUpFromASourceThatHasLostOnlyIDsWhichItHasItself(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsenceFromOneSource(t)
		a.spoilIDAtSource("t500")
		a.expectEqual(a.away.restartOn(a.disk))
	})
}

func TestAStoreDoesNotCatchUpFromASourceThatHasLostALaterID(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		a := newAbsenceFromOneSource(t)
		a.spoilIDAtSource("t1500")
		s := a.away.restartOn(a.disk)
		s.awaitProblem("may be lost in every copy")
		if s.expectRefusal(); s.databases.StrandedDB() == nil {
			t.Error("it has not stayed as it was")
		}
	})
}

// The catch-up begins at the source's applied position, and its own reading then finds the damage.
func TestACatchUpOutlivesDamageAtASourceThatHadNotFlushedAsFar(t *testing.T) {
	for name, restarts := range map[string]bool{"the source stays up": false, "the source restarts": true} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			a := newAbsenceFromOneSource(t)
			usual := a.tuning
			a.tuning.FlushEvery = time.Hour
			disk := a.sources[0].crash()
			source := a.sources[0].restartOn(disk)
			a.spoilID(disk, "t500")
			a.tuning = usual
			a.trade(3, 5)
			source.await(a.Last())
			if !restarts { // so that the store cannot go back
				a.trim("one")
			}
			release := holdCopies(source)
			s := a.away.restartOn(a.disk)
			a.eventually("a catch-up begins", func() bool { return s.Status().CatchUp.ByDifference })
			if restarts {
				disk = source.crash()
				a.restartLog("two")
				source.restartOn(disk)
			}
			release()
			s.expectAll()
			a.expectPostings([]*running{s}, a.Last())
			a.expectOneDigest(s, a.startSite("three")...)
		}))
	}
}
