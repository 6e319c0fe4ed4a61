package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"filippo.io/age"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/lab/backuptest"
	"holdout/internal/lab/simtest"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

// A rig is three sites with one history, of which ash leads.
type rig struct {
	t        *testing.T
	bucket   backuptest.Bucket
	sites    map[string]*site
	perEntry time.Duration // on a thin link

	storesAnswer   atomic.Bool // so a log can take a snapshot
	snapshotsAsked atomic.Int64

	mu      sync.Mutex
	history *backuptest.History
}

// A site is a Log that has the rig's history from its base on. The newest entry is never released.
type site struct {
	*rig
	*Archiver
	stop       func()
	settings   *cluster.Backup // of its own cluster file, if that differs
	base, held atomic.Uint64   // held is how far it knows the log, or zero if it is current
	cutOff     atomic.Bool     // from the object store
	readOnly   atomic.Bool     // the object store refuses its uploads
	slow       atomic.Bool     // each of its uploads takes several turns
	thinLink   atomic.Bool     // each entry counts as 100 KB, and takes perEntry to upload
	hangs      atomic.Bool     // its next upload stands still for five minutes
	oneByOne   atomic.Bool     // no two entries fit in one read
	silent     atomic.Bool     // it does not answer the other logs
	sending    atomic.Int64    // entries, in the run that it read last
}

// A link is a site's way to the object store.
type link struct {
	from *site
	objstore.Bucket
}

func (l link) Put(ctx context.Context, name string, data []byte) error {
	if l.from.hangs.Swap(false) {
		clock.Sleep(ctx, 5*time.Minute)
	}
	if l.from.thinLink.Load() && !strings.HasPrefix(name, "ends/") { // that record has none of the entries
		clock.Sleep(ctx, time.Duration(l.from.sending.Load())*l.from.perEntry)
	}
	return l.Bucket.Put(ctx, name, data)
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, bucket: backuptest.NewBucket(), sites: map[string]*site{}, history: backuptest.NewHistory()}
	r.repository()
	for _, name := range []string{"ash", "chi", "dal"} {
		r.mu.Lock()
		r.sites[name] = &site{rig: r}
		r.mu.Unlock()
		r.sites[name].start(name)
		r.pass(300 * time.Millisecond)
	}
	return r
}

func (s *site) start(name string) {
	file := *s.history.Cluster
	file.Backup = cmp.Or(s.settings, file.Backup)
	s.Archiver = New(Config{
		Layout: cluster.NewLive(&file), Site: name, Log: s, Logger: slog.New(slog.DiscardHandler), OnFound: func() {},
		AnotherLogHas: s.anotherLogHas,
		TakeSnapshot: func(context.Context) error {
			if s.snapshotsAsked.Add(1); !s.storesAnswer.Load() {
				return errors.New("no store answers")
			}
			s.snapshot()
			return nil
		},
		Bucket: link{s, s.bucket.With(func(verb, _ string) error {
			if verb == "put" && s.slow.Load() {
				time.Sleep(3 * turnEvery)
			}
			if time.Sleep(31 * time.Millisecond); s.cutOff.Load() || verb == "put" && s.readOnly.Load() {
				return objstore.ErrUnavailable
			}
			return nil
		})},
		Released: func() (logpos.Position, bool) {
			entries := s.entries()
			if held := s.held.Load(); held != 0 {
				return entries[held].Position(), false
			}
			return entries[len(entries)-2].Position(), name == "ash"
		},
	})
	ctx, cancel := context.WithCancel(s.t.Context())
	var running sync.WaitGroup
	running.Go(func() { time.Sleep(time.Microsecond); s.Run(ctx) }) // so that no turn falls on the instant of an entry
	s.stop = func() { cancel(); running.Wait() }
	s.t.Cleanup(s.stop)
}

func (s *site) anotherLogHas(_ context.Context, _ uint64, index logpos.Index) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, other := range s.sites {
		if other != s && !other.silent.Load() && other.base.Load() < uint64(index) {
			return true
		}
	}
	return false
}

func (r *rig) entries() []backuptest.Entry {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.history.Entries
}

func (r *rig) released() backuptest.Entry { return r.entries()[len(r.entries())-2] }

func (s *site) Base() logpos.Position { return s.entries()[s.base.Load()].Position() }

func (s *site) Marked(p logpos.Position) logpos.Position { return s.entries()[p.Index].Position() }

func (s *site) Lineage() logpos.Lineage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.history.Released().Terms
}

func (s *site) Term(i logpos.Index) (logpos.Term, error) {
	if i < s.Base().Index {
		return 0, raft.ErrCompacted
	}
	return s.entries()[i].Term, nil
}

// Entries gives at most 100, as if they were large.
func (s *site) Entries(low, high logpos.Index, maxBytes uint64) (entries []*pb.Entry, err error) {
	if high-1 > s.released().Index {
		s.t.Errorf("%s reads entry %d, which is not released", s.Site, high-1)
	}
	if s.thinLink.Load() {
		high = min(high, low+logpos.Index(maxBytes/100_000))
	}
	if s.oneByOne.Load() {
		high = low + 1
	}
	s.sending.Store(int64(high - low))
	for _, e := range s.entries()[low:min(high, low+100)] {
		entries = append(entries, &pb.Entry{Term: new(uint64(e.Term)), Index: new(uint64(e.Index)), Data: e.Data})
	}
	return entries, nil
}

// pass makes an entry every 100 ms, and returns the greatest age that the newest restorable moment has had.
func (r *rig) pass(d time.Duration) (oldest time.Duration) {
	for range d / (100 * time.Millisecond) {
		time.Sleep(100 * time.Millisecond)
		r.mu.Lock()
		r.history.Run(time.Now(), "INCR n")
		r.mu.Unlock()
		oldest = max(oldest, time.Since(r.best().Restorable))
	}
	return oldest
}

// best is the status of the site that knows the most.
func (r *rig) best() (best logapi.Backup) {
	for _, s := range r.sites {
		if status := s.Status(); status.Archived.After(best.Archived) {
			best = status
		}
	}
	return best
}

func (r *rig) must(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

func (r *rig) repository() *backuprepo.Repository {
	repository, err := backuprepo.Create(r.t.Context(), r.bucket, r.history.Cluster, *r.history.Cluster.Backup)
	r.must(err)
	return repository
}

// snapshot adds one without records, since only its position matters here.
func (r *rig) snapshot() { r.snapshotIn(r.repository(), r.released().Moment) }

func (r *rig) snapshotIn(repository *backuprepo.Repository, at backupfile.Moment) {
	ctx := r.t.Context()
	draft, err := repository.Begin(ctx, backuprepo.DraftOptions{})
	r.must(err)
	for p := range cluster.AllPartitions().All() {
		saved, err := repository.WritePart(ctx, backuprepo.PartOrder{Partition: p}, at, func(engine.Times, backupfile.Visitor) error { return nil })
		r.must(err)
		r.must(draft.Add(ctx, p, saved))
	}
	_, err = draft.Commit(ctx, at, logpos.History{}, false)
	r.must(err)
}

// expectTimeline verifies the repository, and checks which of its spans are restorable.
func (r *rig) expectTimeline(want ...bool) backuprepo.Catalog {
	r.t.Helper()
	v, err := r.repository().Verify(r.t.Context(), true)
	r.must(err)
	if !slices.EqualFunc(v.Timeline(), want, func(s backuprepo.Span, restorable bool) bool { return s.Restorable == restorable }) {
		r.t.Fatalf("the timeline is %+v, want %v", v.Timeline(), want)
	}
	return v.Catalog
}

func (r *rig) expectArchiver(want string, among ...string) {
	r.t.Helper()
	for _, name := range append(among, want) {
		if status := r.sites[name].Status(); status.Archiving != (name == want) {
			r.t.Fatalf("%s should archive, but %s has %+v", want, name, status)
		}
	}
}

func (r *rig) expectFresh(over, limit time.Duration) {
	r.t.Helper()
	if oldest := r.pass(over); oldest > limit || r.best().Gap {
		r.t.Fatalf("the newest restorable moment was once %v old, and the status is %+v", oldest, r.best())
	}
}

// settled returns a rig with a snapshot, in which chi archives.
func settled(t *testing.T) *rig {
	r := newRig(t)
	if r.pass(10 * time.Second); !r.best().Gap || !r.best().Restorable.IsZero() {
		t.Errorf("without a snapshot, the status is %+v", r.best())
	}
	r.snapshot()
	r.pass(3 * time.Second)
	r.expectFresh(20*time.Second, 3*time.Second)
	r.expectArchiver("chi", "ash", "dal")
	return r
}

func (r *rig) cutOffAll(cut bool) {
	for _, s := range r.sites {
		s.cutOff.Store(cut)
	}
}

func TestWhicheverSiteCanArchivesDownToTheLast(t *testing.T) {
	for name, fault := range map[string]func(*site){
		"dies":                   func(s *site) { s.stop() },
		"loses the object store": func(s *site) { s.cutOff.Store(true) },
		"loses the leader":       func(s *site) { s.held.Store(uint64(s.released().Index)) },
	} {
		t.Run("when the archiver "+name, simtest.Subtest(func(t *testing.T) {
			r := settled(t)
			fault(r.sites["chi"])
			r.expectFresh(20*time.Second, 8*time.Second)
			r.expectArchiver("dal", "ash")
			fault(r.sites["dal"])
			r.expectFresh(20*time.Second, 9*time.Second)
			r.expectArchiver("ash")

			r.sites["ash"].stop()
			r.sites["ash"].start("ash")
			r.pass(10 * time.Second)
			r.expectFresh(resurveyEvery+time.Minute, 3*time.Second)
			r.expectTimeline(true)
		}))
	}
}

func TestAnOutageIsReportedAndMadeUpFor(t *testing.T) {
	simtest.Run(t, testAnOutageIsReportedAndMadeUpFor)
}

func testAnOutageIsReportedAndMadeUpFor(t *testing.T) {
	r := settled(t)
	r.cutOffAll(true)
	if r.pass(5 * time.Minute); !strings.Contains(r.best().Error, "unavailable") || time.Since(r.best().Restorable) < 5*time.Minute {
		t.Errorf("during the outage, the status is %+v", r.best())
	}
	for _, name := range []string{"chi", "dal"} { // only the leader still has the entries
		r.sites[name].base.Store(uint64(r.released().Index - 10))
	}
	r.cutOffAll(false)
	r.pass(10 * time.Second)
	r.expectFresh(30*time.Second, 3*time.Second)
	segments := r.expectTimeline(true).Segments
	for i, s := range segments[1:] {
		if s.After != segments[i].Last.Index {
			t.Errorf("%+v follows %+v", s, segments[i])
		}
	}
}

func TestASiteWithAShortLogLeavesNoGapThatAnotherCanAvoid(t *testing.T) {
	for name, outage := range map[string]func(s *site, on bool){
		"it is back first for that site": func(s *site, on bool) { s.cutOff.Store(on) },
		"only uploads failed":            func(s *site, on bool) { s.readOnly.Store(on) },
		"the others catch up slowly": func(s *site, on bool) {
			s.cutOff.Store(on)
			s.slow.Store(s.Site != "dal")
		},
	} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := settled(t)
			for _, s := range r.sites {
				outage(s, true)
			}
			r.pass(10 * time.Second)
			r.sites["dal"].base.Store(uint64(r.released().Index)) // as when it is rebuilt from an empty disk
			r.pass(time.Minute)
			for _, name := range []string{"dal", "chi", "ash"} {
				outage(r.sites[name], false)
				r.pass(3 * time.Second)
			}
			r.pass(time.Minute)
			for _, s := range r.sites {
				s.slow.Store(false)
			}
			r.pass(20 * time.Second)
			r.expectFresh(10*time.Second, 3*time.Second)
			r.expectTimeline(true)
		}))
	}
}

// rebuiltInAnOutage returns a rig that is cut off from the object store, and in which only ash has the next entries of the archive.
func rebuiltInAnOutage(t *testing.T) *rig {
	r := settled(t)
	r.rebuildInAnOutage()
	return r
}

func (r *rig) rebuildInAnOutage() {
	r.cutOffAll(true)
	r.pass(10 * time.Second)
	for _, name := range []string{"chi", "dal"} {
		r.sites[name].base.Store(uint64(r.released().Index))
	}
}

func TestAnUploadThatHangsLeavesNoGap(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := rebuiltInAnOutage(t)
		r.sites["ash"].hangs.Store(true)
		r.cutOffAll(false)
		r.pass(6 * time.Minute)
		r.expectFresh(10*time.Second, 3*time.Second)
		r.expectTimeline(true)
	})
}

func TestASnapshotEndsTheWaitForALogThatCannotUpload(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := rebuiltInAnOutage(t)
		r.sites["chi"].cutOff.Store(false)
		r.pass(time.Minute)
		r.snapshot()
		r.pass(gapAfter + 10*time.Second)
		r.expectFresh(10*time.Second, 3*time.Second)
	})
}

func TestALargeEntryAfterAnElectionIsArchived(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		for _, s := range r.sites {
			s.oneByOne.Store(true)
		}
		r.mu.Lock()
		r.history.Elect(2)
		r.mu.Unlock()
		r.pass(10 * time.Second)
		time.Sleep(time.Minute)
		if end := r.expectTimeline(true).Timeline()[0].To; end.Index != r.released().Index {
			t.Errorf("the archive ends at %d of %d", end.Index, r.released().Index)
		}
	})
}

func TestAGapIsReportedUntilTheNextSnapshot(t *testing.T) {
	for name, interrupt := range map[string]func(*rig){
		"an outage that outlasts the logs": func(r *rig) {
			r.cutOffAll(true)
			r.pass(time.Minute)
			for _, s := range r.sites {
				s.base.Store(uint64(r.released().Index - 10))
			}
			r.cutOffAll(false)
		},
		"the cluster was formatted again": func(r *rig) {
			r.cutOffAll(true)
			r.pass(time.Second)
			defer r.cutOffAll(false)
			r.mu.Lock()
			defer r.mu.Unlock()
			again := backuptest.NewHistory()
			for again.Elect(2); len(again.Entries) < len(r.history.Entries); {
				again.Run(time.Now())
			}
			again.Cluster = r.history.Cluster
			r.history = again
		},
		"a forced recovery": func(r *rig) {
			r.mu.Lock()
			defer r.mu.Unlock()
			r.history.Elect(logpos.FirstEra * logpos.EraTerms)
		},
	} {
		t.Run("after "+name, simtest.Subtest(func(t *testing.T) {
			r := settled(t)
			began := time.Now()
			interrupt(r)
			r.pass(30 * time.Second)
			r.sites["dal"].stop()
			r.sites["dal"].start("dal")
			r.pass(time.Second)
			for name, s := range r.sites {
				if status := s.Status(); !status.Gap || status.Restorable.After(began) || time.Since(status.Archived) > 5*time.Second {
					t.Errorf("%s has the status %+v", name, status)
				}
			}
			r.expectTimeline(true, false)
			r.snapshot()
			r.pass(3 * time.Second)
			r.expectFresh(10*time.Second, 3*time.Second)
			r.expectTimeline(true, false, true)
		}))
	}
}

func TestObjectsThatVanishAreNoticed(t *testing.T) { simtest.Run(t, testObjectsThatVanishAreNoticed) }

func testObjectsThatVanishAreNoticed(t *testing.T) {
	r := settled(t)
	expectAll := func(what string, holds func(logapi.Backup) bool) {
		for name, s := range r.sites {
			if !holds(s.Status()) {
				t.Fatal(fmt.Sprintf("after the loss of %s, %s has the status", what, name), s.Status())
			}
		}
	}
	segments := r.bucket.Names("log/")
	r.must(r.bucket.Delete(t.Context(), segments[len(segments)-4]))
	r.pass(resurveyEvery + 10*time.Second)
	expectAll("a segment", func(s logapi.Backup) bool { return s.Gap && time.Since(s.Restorable) > resurveyEvery })
	r.must(r.bucket.Delete(t.Context(), r.bucket.Names("snapshots/")[0]))
	r.pass(3 * time.Second)
	expectAll("the snapshot", func(s logapi.Backup) bool { return s.Restorable.IsZero() })
}

// formatAgain replaces the history with an empty one of the same cluster, and restarts the archivers.
func (r *rig) formatAgain() {
	for _, s := range r.sites {
		s.stop()
	}
	again := backuptest.NewHistory()
	again.Elect(2)
	again.Cluster, r.history = r.history.Cluster, again
	for _, name := range []string{"ash", "chi", "dal"} {
		r.sites[name].start(name)
		r.pass(300 * time.Millisecond)
	}
}

func TestTheLogOfAClusterThatWasFormattedAgainDoesNotExtendAnOldSnapshot(t *testing.T) {
	simtest.Run(t, testTheLogOfAClusterThatWasFormattedAgainDoesNotExtendAnOldSnapshot)
}

func testTheLogOfAClusterThatWasFormattedAgainDoesNotExtendAnOldSnapshot(t *testing.T) {
	r := settled(t)
	r.cutOffAll(true)
	r.pass(5 * time.Second)
	r.snapshot() // which lies beyond the end of the old archive
	formatted := time.Now()
	r.formatAgain()
	r.cutOffAll(false)
	if r.pass(30 * time.Second); !strings.Contains(r.sites["ash"].Status().Error, "new location") {
		t.Errorf("while nothing of the new log can be archived, the leader has the status %+v", r.sites["ash"].Status())
	}
	if r.pass(time.Minute); r.best().Restorable.After(formatted) || !r.best().Gap {
		t.Errorf("with no snapshot of the new log, the status is %+v", r.best())
	}
	r.expectTimeline(true, false, true, false)
	r.snapshot()
	r.pass(3 * time.Second)
	r.expectFresh(10*time.Second, 3*time.Second)
}

func TestTheArchiveAdvancesOnAThinLink(t *testing.T) {
	for name, perEntry := range map[string]time.Duration{"200 KB a second": 500 * time.Millisecond, "20 KB a second": 5 * time.Second} {
		t.Run(name, simtest.Subtest(func(t *testing.T) {
			r := settled(t)
			r.cutOffAll(true)
			r.pass(10 * time.Second)
			if r.perEntry = perEntry; perEntry < time.Second { // a site with a short log must see the others' progress, or it leaves a gap
				r.sites["dal"].base.Store(uint64(r.released().Index - 1))
			}
			for _, s := range r.sites {
				s.thinLink.Store(true)
			}
			r.cutOffAll(false)
			time.Sleep(200 * perEntry)
			if end := r.expectTimeline(true).Timeline()[0].To; end.Index != r.released().Index {
				t.Errorf("the archive ends at %d of %d", end.Index, r.released().Index)
			}
		}))
	}
}

func TestTheLogDoesNotPassASnapshotThatOldDisksHaveGivenUp(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		lost := r.released().Moment
		lost.Index += 100 // which the archive has not reached, and which the old disks' term never reaches
		r.snapshotIn(r.repository(), lost)
		r.mu.Lock()
		r.history.Elect(2)
		r.mu.Unlock()
		wentBack := time.Now()
		if r.pass(30 * time.Second); r.best().Restorable.After(wentBack) || !r.best().Gap {
			t.Errorf("with no snapshot of the new history, the status is %+v", r.best())
		}
		r.snapshot()
		r.pass(3 * time.Second)
		r.expectFresh(10*time.Second, 3*time.Second)
		r.expectTimeline(true, false, true, false, true)
	})
}

// restartAll restarts the archivers on another bucket, with other settings.
func (r *rig) restartAll(bucket backuptest.Bucket, settings *cluster.Backup) {
	for _, s := range r.sites {
		s.stop()
	}
	r.bucket, r.history.Cluster.Backup = bucket, settings
	for name, s := range r.sites {
		s.start(name)
	}
}

func TestALogMakesNoRepositoryInAnEmptyMountPoint(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		r.restartAll(backuptest.NewBucket(), r.history.Cluster.Backup)
		if r.pass(10 * time.Second); r.bucket.Names("") != nil || !strings.Contains(r.sites["chi"].Status().Error, "mount") {
			t.Errorf("the logs have written %v, and the status is %+v", r.bucket.Names(""), r.sites["chi"].Status())
		}
	})
}

func TestALogSaysIfItArchivesForOtherKeysThanTheSnapshots(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r, bucket := newRig(t), backuptest.NewBucket()
		for _, changed := range []bool{false, true} {
			key, err := age.GenerateX25519Identity()
			r.must(err)
			r.restartAll(bucket, &cluster.Backup{URL: "/memory", Recipients: []string{key.Recipient().String()}})
			if r.pass(5 * time.Second); strings.Contains(r.sites["chi"].Status().Doubt, "both keys") != changed {
				t.Errorf("before a snapshot for its key, the status is %+v", r.sites["chi"].Status())
			}
			r.snapshot()
			if r.pass(5 * time.Second); r.sites["chi"].Status().Doubt != "" {
				t.Errorf("after a snapshot for its key, the status is %+v", r.sites["chi"].Status())
			}
		}
	})
}

func TestALogSaysIfTheNewestSnapshotIsUnproven(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		r := settled(t)
		for _, v := range []format.Version{format.Third, format.Newest} {
			at := r.released().Moment
			at.Format = v
			r.snapshotIn(r.repository(), at)
			if r.pass(5 * time.Second); strings.Contains(r.sites["chi"].Status().Doubt, "--unproven") != (v == format.Third) {
				t.Errorf("after a snapshot of format %d, the status is %+v", v, r.sites["chi"].Status())
			}
		}
	})
}
