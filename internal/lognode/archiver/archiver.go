// Package archiver copies a site's released log into the backup repository.
//
// Every site runs an archiver, and they agree through the repository alone. The one that wrote the newest segment goes
// on. Any other takes over once an entry has been released at its own site for some seconds and is not in the archive.
// So the log is archived while any current site can reach the repository, whoever leads. If two write at once, their
// segments overlap, which does no harm: a released entry is the same everywhere.
//
// Nothing waits for the archiver. If the log is trimmed beyond the end of the archive, the archive goes
// on after a gap, and the status says so until that has ended (gaps.go). journal/backup-repository.md gives the reasons.
package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/backuprepo"
	"holdout/internal/storage/objstore"
)

const (
	// turnEvery is the pause between two segments, and so about the age of the newest restorable moment.
	turnEvery = 2 * time.Second
	// takeOverAfter is how long a site leaves a released entry to another site.
	takeOverAfter = 3 * time.Second
	// leaderDelay is how much longer the leader waits, since payments need its processor.
	leaderDelay = turnEvery
	// gapAfter is how long a site that lacks the next entry waits while no other archives it or says that it has it.
	gapAfter = requestTimeout + takeOverAfter
	// turnsOfAStaleLeader is for how long a leader can be behind its own cluster's archive, when it has just been elected or deposed.
	turnsOfAStaleLeader = 10
	// requestTimeout ends a small request that hangs. An upload has no such limit: the object store's client ends it if it stands still.
	requestTimeout = objstore.StallLimit
	// A backlog is cut into segments that take about uploadTime each, so that other sites see the archive advance well within gapAfter.
	// The first after a failure has leastSegmentBytes.
	uploadTime        = requestTimeout / 2
	leastSegmentBytes = 1 << 20
)

// Log is the part of a site's log that an archiver reads.
type Log interface {
	Base() logpos.Position
	Term(logpos.Index) (logpos.Term, error)
	Marked(logpos.Position) logpos.Position
	Lineage() logpos.Lineage
	Entries(low, high logpos.Index, maxBytes uint64) ([]*pb.Entry, error)
}

// Config is all that an archiver knows of its process.
type Config struct {
	Layout *cluster.Live // whose cluster has a table [backup]
	Site   string
	Bucket objstore.Bucket
	Log    Log
	// Released returns the released position, and whether this site leads.
	Released func() (at logpos.Position, leading bool)
	// AnotherLogHas reports whether another site's log says that it could archive an entry.
	AnotherLogHas func(ctx context.Context, era uint64, index logpos.Index) bool
	// TakeSnapshot adds a snapshot to the repository, and returns once it is there.
	TakeSnapshot func(context.Context) error
	// Found says that this log has seen the repository at this location before. OnFound is called at each turn in which it does.
	Found   bool
	OnFound func()
	Logger  *slog.Logger
}

// An Archiver is run by one goroutine. Any goroutine may ask for its status.
type Archiver struct {
	Config
	status     atomic.Pointer[logapi.Backup]
	resurveyed atomic.Pointer[survey]                // for the next turn to take up
	opened     atomic.Pointer[backuprepo.Repository] // that of the survey, or nil while this log may fill no gap
	checked    atomic.Uint64                         // the index up to which this log has nothing left to fill
	dropped    atomic.Pointer[droppedLog]

	survey   *survey // nil until the repository has been opened
	releases []release
	backlog  logpos.Index       // released entries that the archive lacked at the last turn
	wrote    backuprepo.Segment // the last one that this archiver uploaded
	stall    *stall             // nil unless this site lacks the next entry, and has had no error since it noticed

	segmentBytes uint64 // of entries, in the next segment
	turnsBehind  int    // in a row, at which this site led and the archive went on beyond its log
}

// A stall says since when the archive has ended at one position, although the repository takes writes.
type stall struct {
	at    backuprepo.Position
	since time.Time
}

// A release says how far the log had been released at this site at some time.
type release struct {
	index logpos.Index
	seen  time.Time
}

// New returns an archiver that has not touched the repository yet.
func New(config Config) *Archiver {
	a := &Archiver{Config: config, segmentBytes: leastSegmentBytes}
	a.status.Store(&logapi.Backup{Repository: config.Bucket.String(), Endpoint: objstore.Endpoint(config.Bucket), Found: config.Found, Keys: backuprepo.KeysOf(*config.Layout.Current().Backup)})
	return a
}

// Status is as of the archiver's last look at the repository.
func (a *Archiver) Status() logapi.Backup { return *a.status.Load() }

// Run archives until ctx ends. No failure stops it.
func (a *Archiver) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { a.resurvey(ctx) })
	background.Go(func() { a.fillGaps(ctx) })
	background.Go(func() { a.snapshotAfterGaps(ctx) })
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		began := time.Now()
		more, err := a.turn(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			a.stall, a.segmentBytes = nil, leastSegmentBytes
		}
		if pause = turnEvery - time.Since(began); more && err == nil {
			pause = 0
		}
		a.publish(err)
	}
}

// turn uploads at most one segment, and reports whether more entries are waiting.
func (a *Archiver) turn(ctx context.Context) (more bool, err error) {
	released, leading := a.Released()
	a.noteRelease(released.Index)
	err = a.refresh(ctx)
	catchingUp := a.noteBacklog(released.Index)
	if err != nil {
		return false, err
	}
	head := a.survey.head.Last
	ownEnd := backuprepo.Position{Era: released.Term.Era(), Index: released.Index}
	end := slices.MaxFunc([]backuprepo.Position{head, a.survey.snapshot.Position}, backuprepo.Position.Compare)
	if end.Compare(ownEnd) <= 0 || !leading {
		a.turnsBehind = 0
	} else if a.turnsBehind++; a.turnsBehind > turnsOfAStaleLeader {
		return false, a.survey.repository.ErrorAhead(end.Index)
	}
	if head.Compare(ownEnd) >= 0 {
		return false, nil
	}
	if head.Era != released.Term.Era() {
		head = backuprepo.Position{} // each era has an archive of its own
	}
	after, fresh, timeout := head.Index, false, takeOverAfter
	if leading {
		timeout += leaderDelay
	}
	if base := a.Log.Base().Index; head.Index < max(base, 1) {
		after, fresh = max(base, 1), true
		if head.Index > 0 || a.survey.snapshot.Era == released.Term.Era() && a.survey.snapshot.ID != "" && a.survey.reach.Index < base {
			if unavoidable, err := a.gapIsUnavoidable(ctx, head, released.Term.Era()); !unavoidable {
				return false, err
			}
		}
	}
	if (fresh || !a.archiving()) && (catchingUp || a.releasedBefore(timeout) <= head.Index) {
		return false, nil
	}
	run, fresh, err := a.nextRun(after, released, fresh)
	if err != nil || len(run.Entries) == 0 {
		return false, err
	}
	began := time.Now()
	wrote, err := a.survey.repository.WriteSegment(ctx, released.Term.Era(), a.Site, fresh, run)
	if err != nil {
		return false, err
	}
	a.wrote = wrote
	a.survey.add(wrote)
	if more = wrote.Last.Index < released.Index; more {
		fitting := float64(a.segmentBytes) * float64(uploadTime) / float64(max(1, time.Since(began)))
		a.segmentBytes = uint64(min(max(fitting, leastSegmentBytes), backuprepo.PieceBytes))
	}
	return more, nil
}

// nextRun reads the entries that follow an index. If the archive or the newest snapshot is of another history, as after the cluster was
// formatted again or went back to old disks, it begins one entry beyond those. That makes a gap, so this log never seems to continue them.
func (a *Archiver) nextRun(after logpos.Index, released logpos.Position, fresh bool) (_ backuprepo.Run, isFresh bool, _ error) {
	if !fresh && a.compareEnd(a.survey.head, released) == logpos.Diverged { // if the log has been trimmed meanwhile, read finds nothing
		after, fresh = after+1, true
	}
	if at := a.survey.about.Position; at.Term.Era() == released.Term.Era() && at.Index >= after {
		switch a.compare(at, released) {
		case logpos.Contained:
		case logpos.Diverged:
			after, fresh = at.Index+1, true
		default: // this log cannot tell in this turn
			return backuprepo.Run{}, fresh, nil
		}
	}
	run, err := a.read(after, released.Index, a.segmentBytes)
	return run, fresh, err
}

// compare tells whether the released log has a position. It is Unknown for one that has been trimmed.
func (a *Archiver) compare(at, released logpos.Position) logpos.Relation {
	index := min(at.Index, released.Index)
	term, err := a.Log.Term(index)
	if err != nil {
		return logpos.Unknown
	}
	entry := a.Log.Marked(logpos.Position{Term: term, Index: index})
	return logpos.History{End: entry, Terms: logpos.LineageAt(entry)}.Compare(at)
}

// compareEnd is compare for the last entry of a segment. Its name has no term, but no two terms have the same mark.
func (a *Archiver) compareEnd(s backuprepo.Segment, released logpos.Position) logpos.Relation {
	term, err := a.Log.Term(s.Last.Index)
	if err != nil {
		return logpos.Unknown
	}
	return a.compare(logpos.Position{Term: term, Index: s.Last.Index, Mark: s.Mark}, released)
}

// gapIsUnavoidable reports whether the other sites have had their chance to archive the entry after head, which this site lacks.
//
// The age of the entry proves nothing: the time counts only while the archive stands still, the repository
// takes writes, and no other log has the entry, since an upload may take any time. But no log is waited for once a snapshot leads into this one,
// because the wait would then keep the newest writes from being restorable.
func (a *Archiver) gapIsUnavoidable(ctx context.Context, head backuprepo.Position, era uint64) (bool, error) {
	if a.stall == nil || a.stall.at != head {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err := a.survey.repository.CheckWritable(ctx); err != nil {
			return false, err
		}
		a.stall = &stall{head, time.Now()}
	}
	covered := head.Index
	if a.survey.reach.Era == era {
		covered = max(covered, a.survey.reach.Index)
	}
	if covered >= a.Log.Base().Index { // any wait may see this log trimmed past the snapshot
		return time.Since(a.stall.since) >= gapAfter || !a.AnotherLogHas(ctx, era, head.Index+1), nil
	}
	if a.AnotherLogHas(ctx, era, covered+1) {
		a.stall.since = time.Now()
	}
	return time.Since(a.stall.since) >= gapAfter, nil
}

func (a *Archiver) archiving() bool { return a.wrote.Site != "" && a.survey.head == a.wrote }

// noteRelease forgets what was released longer ago than any timeout.
func (a *Archiver) noteRelease(index logpos.Index) {
	a.releases = append(a.releases, release{index, time.Now()})
	for len(a.releases) > 1 && time.Since(a.releases[1].seen) >= takeOverAfter+leaderDelay {
		a.releases = a.releases[1:]
	}
}

// noteBacklog reports whether fewer entries wait to be archived than at the last turn. After an
// outage all entries are overdue at every site, and this keeps the others from racing the site that came first.
func (a *Archiver) noteBacklog(released logpos.Index) (shrinking bool) {
	before := a.backlog
	if a.backlog = released; a.survey != nil {
		a.backlog -= min(released, a.survey.head.Last.Index)
	}
	return a.backlog < before
}

// releasedBefore is an index that has been released at this site for at least so long.
func (a *Archiver) releasedBefore(age time.Duration) (index logpos.Index) {
	for _, r := range a.releases {
		if time.Since(r.seen) >= age {
			index = r.index
		}
	}
	return index
}

// read returns the next run of entries. It is empty if the log has been trimmed meanwhile, or has only the voting core's own entries.
func (a *Archiver) read(after, released logpos.Index, maxBytes uint64) (backuprepo.Run, error) {
	var entries []*pb.Entry
	term, err := a.Log.Term(after)
	// A segment ends with data, so an entry that is too large to follow the core's own in one read takes another.
	for last := after; err == nil && last < released && !slices.ContainsFunc(entries, hasData); last = after + logpos.Index(len(entries)) {
		var next []*pb.Entry
		if next, err = a.Log.Entries(last+1, released+1, maxBytes); len(next) == 0 {
			break
		}
		entries = append(entries, next...)
	}
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return backuprepo.Run{}, nil
	} else if err != nil {
		return backuprepo.Run{}, fmt.Errorf("reading the log: %w", err)
	}
	run, timed := backuprepo.Run{After: a.Log.Marked(logpos.Position{Term: term, Index: after})}, 0
	for _, e := range entries {
		archived := backuprepo.Entry{Position: a.Log.Marked(logpos.Position{Term: logpos.Term(e.GetTerm()), Index: logpos.Index(e.GetIndex())})}
		if hasData(e) {
			archived.Data, timed = e.Data, len(run.Entries)+1
		}
		run.Entries = append(run.Entries, archived)
	}
	run.Entries = run.Entries[:timed]
	return run, nil
}

func hasData(e *pb.Entry) bool { return e.GetType() == pb.EntryNormal && len(e.Data) > 0 }

// doubt says why a restore from the newest snapshot may fail, although the names of the objects lead on from it.
func (a *Archiver) doubt() string {
	released, _ := a.Released()
	switch s := a.survey; {
	case s.snapshot.ID == "":
	case s.about == backuprepo.About{}:
		return "the manifest of the newest snapshot is damaged. Run `holdout backup`."
	case s.keysDiffer():
		return "the log runs with other backup recipients than the newest snapshot has, so a restore needs both keys. Restart every log and store with the same recipients, and run `holdout backup`."
	case s.about.Unproven:
		return "the newest snapshot is of format 7, so a restore from it needs --unproven. Run `holdout backup`."
	case s.reach == a.wrote.Last && a.compare(s.about.Position, released) == logpos.Diverged:
		return "the newest snapshot is of a history that the cluster has given up. Run `holdout backup`."
	}
	return ""
}

func (a *Archiver) publish(err error) {
	old := a.Status()
	status := logapi.Backup{Repository: old.Repository, Endpoint: old.Endpoint, Found: old.Found, Keys: old.Keys}
	var opened *backuprepo.Repository
	if a.survey != nil {
		if a.survey.aboutID == a.survey.snapshot.ID && !a.survey.keysDiffer() { // nothing would report a filled gap that needs a retired key
			opened = a.survey.repository
		}
		a.OnFound()
		status.Found, status.Doubt = true, a.doubt()
		a.survey.describe(&status)
		status.Archiving = a.archiving() && err == nil
	}
	if err != nil {
		status.Error = err.Error()
	}
	a.status.Store(&status)
	a.opened.Store(opened)
	switch {
	case err != nil && old.Error == "":
		a.Logger.Warn("cannot use the backup repository; payments go on, and the log is archived once it is back", "error", err)
	case err == nil && old.Error != "":
		a.Logger.Info("the backup repository can be used again")
	}
	if status.Gap && !old.Gap {
		a.Logger.Warn("no snapshot leads to the newest archived entries, so they cannot be restored until the next snapshot")
	}
}
