// Package archiver copies a site's released log into the backup repository.
//
// Every site runs an archiver, and they agree through the repository alone. The one that wrote the newest segment goes
// on. Any other takes over once an entry has been released at its own site for some seconds and is not in the archive.
// So the log is archived while any current site can reach the repository, whoever leads. If two write at once, their
// segments overlap, which does no harm: a released entry is the same everywhere.
//
// Nothing waits for the archiver. If the log is trimmed beyond the end of the archive, the archive goes
// on after a gap, and the status says so until the next snapshot. journal/backup-repository.md gives the reasons.
package archiver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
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
	// gapAfter is how long a site that lacks the next entry waits for another to archive it. That site may first have to give up a request that hangs.
	gapAfter = requestTimeout + takeOverAfter
	// turnsOfAStaleLeader is for how long a leader can be behind its own cluster's archive, when it has just been elected or deposed.
	turnsOfAStaleLeader = 10
	// requestTimeout ends a request that hangs. It allows a full segment 400 KB a second.
	requestTimeout = 20 * time.Second
)

// Log is the part of a site's log that an archiver reads.
type Log interface {
	Base() logpos.Position
	Term(logpos.Index) (logpos.Term, error)
	Marked(logpos.Position) logpos.Position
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
	Logger   *slog.Logger
}

// An Archiver is run by one goroutine. Any goroutine may ask for its status.
type Archiver struct {
	Config
	status     atomic.Pointer[logapi.Backup]
	resurveyed atomic.Pointer[survey] // for the next turn to take up

	survey   *survey // nil until the repository has been opened
	releases []release
	backlog  logpos.Index       // released entries that the archive lacked at the last turn
	wrote    backuprepo.Segment // the last one that this archiver uploaded
	stall    *stall             // nil unless this site lacks the next entry, and has had no error since it noticed

	turnsBehind int // in a row, at which this site led and the archive went on beyond its log
}

// A stall says since when the archive has ended at one position, although the repository takes writes.
type stall struct {
	at    backuprepo.Stamp
	since time.Time
}

// A release says how far the log had been released at this site at some time.
type release struct {
	index logpos.Index
	seen  time.Time
}

// New returns an archiver that has not touched the repository yet.
func New(config Config) *Archiver {
	a := &Archiver{Config: config}
	a.status.Store(&logapi.Backup{Repository: config.Bucket.String()})
	return a
}

// Status is as of the archiver's last look at the repository.
func (a *Archiver) Status() logapi.Backup { return *a.status.Load() }

// Run archives until ctx ends. No failure stops it.
func (a *Archiver) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() { a.resurvey(ctx) })
	for pause := time.Duration(0); clock.Sleep(ctx, pause); {
		began := time.Now()
		more, err := a.turn(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			a.stall = nil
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
	order := head.Compare(backuprepo.Stamp{Era: released.Term.Era(), Index: released.Index})
	if order <= 0 || !leading {
		a.turnsBehind = 0
	} else if a.turnsBehind++; a.turnsBehind > turnsOfAStaleLeader {
		return false, a.survey.repository.ErrorAhead(head.Index)
	}
	if order >= 0 {
		return false, nil
	}
	if head.Era != released.Term.Era() {
		head = backuprepo.Stamp{} // each era has an archive of its own
	}
	after, fresh, patience := head.Index, false, takeOverAfter
	if leading {
		patience += leaderDelay
	}
	if base := a.Log.Base().Index; head.Index < max(base, 1) {
		after, fresh = max(base, 1), true
		if head.Index > 0 || a.survey.snapshot.Era == released.Term.Era() && a.survey.snapshot.ID != "" && a.survey.reach.Index < base {
			if unavoidable, err := a.gapIsUnavoidable(ctx, head); !unavoidable {
				return false, err
			}
		}
	}
	if (fresh || !a.archiving()) && (catchingUp || a.releasedBefore(patience) <= head.Index) {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	run, fresh, err := a.nextRun(ctx, after, released, fresh)
	if err != nil || len(run.Entries) == 0 {
		return false, err
	}
	wrote, err := a.survey.repository.WriteSegment(ctx, released.Term.Era(), a.Site, fresh, run)
	if err != nil {
		return false, err
	}
	a.wrote = wrote
	a.survey.add(wrote)
	return wrote.Last.Index < released.Index, nil
}

// nextRun reads the entries that follow an index. If the archive or the newest snapshot is of another history, as after the cluster
// was formatted again, it begins one entry beyond those. That makes a gap, so this log never seems to continue them.
func (a *Archiver) nextRun(ctx context.Context, after logpos.Index, released logpos.Position, fresh bool) (_ backuprepo.Run, isFresh bool, _ error) {
	if !fresh {
		if run, err := a.read(after, released.Index); len(run.Entries) == 0 || run.After.Mark == a.survey.head.Mark {
			return run, false, err
		}
		after++
	}
	if snapshot := a.survey.snapshot; snapshot.Era == released.Term.Era() && snapshot.Index >= after {
		if snapshot.Index > released.Index { // this log cannot tell yet
			return backuprepo.Run{}, true, nil
		}
		at, err := a.survey.repository.PositionOf(ctx, snapshot)
		if err != nil {
			return backuprepo.Run{}, true, err
		}
		if term, err := a.Log.Term(snapshot.Index); err == nil && at.Index != 0 && at != a.Log.Marked(logpos.Position{Term: term, Index: at.Index}) {
			after = snapshot.Index + 1
		}
	}
	run, err := a.read(after, released.Index)
	return run, true, err
}

// gapIsUnavoidable reports whether the other sites have had their chance to archive the entry after head, which this site lacks.
//
// Nobody goes back to fill a gap. So the age of the entry proves nothing: the time counts only while the archive stands still and the repository takes writes.
func (a *Archiver) gapIsUnavoidable(ctx context.Context, head backuprepo.Stamp) (bool, error) {
	if a.stall == nil || a.stall.at != head {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		defer cancel()
		if err := a.survey.repository.CheckWritable(ctx); err != nil {
			return false, err
		}
		a.stall = &stall{head, time.Now()}
	}
	return time.Since(a.stall.since) >= gapAfter, nil
}

func (a *Archiver) archiving() bool { return a.wrote.Site != "" && a.survey.head == a.wrote }

// noteRelease forgets what was released longer ago than any patience.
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
func (a *Archiver) read(after, released logpos.Index) (backuprepo.Run, error) {
	var entries []*pb.Entry
	term, err := a.Log.Term(after)
	if err == nil && after < released {
		entries, err = a.Log.Entries(after+1, released+1, backuprepo.PieceBytes)
	}
	if errors.Is(err, raft.ErrCompacted) || errors.Is(err, raft.ErrUnavailable) {
		return backuprepo.Run{}, nil
	} else if err != nil {
		return backuprepo.Run{}, fmt.Errorf("reading the log: %w", err)
	}
	run, timed := backuprepo.Run{After: a.Log.Marked(logpos.Position{Term: term, Index: after})}, 0
	for _, e := range entries {
		archived := backuprepo.Entry{Position: a.Log.Marked(logpos.Position{Term: logpos.Term(e.GetTerm()), Index: logpos.Index(e.GetIndex())})}
		if e.GetType() == pb.EntryNormal && len(e.Data) > 0 {
			archived.Data, timed = e.Data, len(run.Entries)+1
		}
		run.Entries = append(run.Entries, archived)
	}
	run.Entries = run.Entries[:timed]
	return run, nil
}

func (a *Archiver) publish(err error) {
	old, status := a.Status(), logapi.Backup{Repository: a.Bucket.String()}
	if a.survey != nil {
		a.survey.describe(&status)
		status.Archiving = a.archiving() && err == nil
	}
	if err != nil {
		status.Error = err.Error()
	}
	a.status.Store(&status)
	switch {
	case err != nil && old.Error == "":
		a.Logger.Warn("cannot use the backup repository; payments go on, and the log is archived once it is back", "error", err)
	case err == nil && old.Error != "":
		a.Logger.Info("the backup repository can be used again")
	}
	if status.Gap && !old.Gap {
		a.Logger.Warn("no snapshot leads to the newest archived entries, so they cannot be restored; run `holdout backup`")
	}
}
