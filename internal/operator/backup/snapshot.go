package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/api/storeapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/backuprepo"
)

const (
	// readerBytesPerSecond is about what one reader of a store saves, with the rests that it takes.
	readerBytesPerSecond = 64 << 20
	// startTimeout outlasts a change of leader.
	startTimeout = 5 * time.Second
	// maxPasses ends a snapshot whose stores keep losing their position.
	maxPasses = 20
	// maxDrafts lets a backup begin anew once, if its draft is withdrawn.
	maxDrafts = 2
	// storeSilence is how long a store may send no report of an upload before another site is tried.
	storeSilence = 15 * time.Second
)

// SnapshotOptions says how to add a snapshot to a repository.
type SnapshotOptions struct {
	Options // without Dir and Disputed
	Full    bool
	// StoresUpload says that the repository is the one in the stores' cluster files, so that each saves its own
	// partitions. Otherwise their records pass through this process, which needs nothing new of them.
	StoresUpload bool
}

// snapshotting is a snapshot under way.
type snapshotting struct {
	SnapshotOptions
	client     *adminrpc.Client
	repository *backuprepo.Repository
	draft      *backuprepo.Draft
	history    logpos.History // the leader's, as of this pass
	saved      atomic.Int64   // partitions, in this pass
}

// errMisconfigured marks a failure that another pass at the same site would only repeat.
var errMisconfigured = errors.New("cannot use the backup repository")

// Snapshot returns once the snapshot is in the repository, with the number of bytes that were uploaded for it.
//
// It makes one pass over all partitions, at one position. If a store restarts or a site fails meanwhile, it
// makes another pass at a later position, on any current site. That sends only what the earlier passes have not.
func Snapshot(ctx context.Context, client *adminrpc.Client, repository *backuprepo.Repository, o SnapshotOptions) (*backuprepo.Manifest, int64, error) {
	o.failures, o.unfit, o.pinID = map[string]int{}, map[string]error{}, rand.Uint64()
	if o.StoresUpload {
		if o.readers = storeapi.MaxReaders; o.BytesPerSecond > 0 {
			o.readers = int(min(1+(o.BytesPerSecond-1)/readerBytesPerSecond, storeapi.MaxReaders))
		}
	}
	for drafts, sent := 1, int64(0); ; drafts++ {
		draft, err := repository.Begin(ctx, backuprepo.DraftOptions{Full: o.Full, Leaderless: o.Leaderless})
		if err != nil {
			return nil, sent, err
		}
		m, err := (&snapshotting{SnapshotOptions: o, client: client, repository: repository, draft: draft}).run(ctx)
		if sent += draft.SentBytes(); err == nil {
			return m, sent, nil
		}
		again := drafts < maxDrafts && draft.Withdrawn(ctx)
		if draft.Abandon(ctx); !again {
			return nil, sent, err
		}
		fmt.Fprintln(o.Log, "Beginning anew, because a full backup has begun beside this one, or it stood still for so long that it was taken for dead.")
	}
}

func (s *snapshotting) run(ctx context.Context) (*backuprepo.Manifest, error) {
	from, err := s.start(ctx)
	if err != nil {
		return nil, err
	}
	// A pass advances if it saves something, or is the first at its site. So sites that fail slowly cannot use up the turn of another.
	advanced := time.Now()
	for passes := 0; ; from, err = s.pin(ctx) {
		if err == nil {
			fmt.Fprintf(s.Log, "Reading position %d from the stores of %s.\n", from.at.Index, from.site)
			s.draft.KeepAlive(ctx)
			if err = s.pass(ctx, from); err == nil {
				return s.draft.Commit(ctx, from.at, s.history, !from.current)
			} else if needsOperator(err) && ctx.Err() == nil { // pin fails with these errors once no site is left
				s.unfit[from.site], advanced = err, time.Now()
				fmt.Fprintf(s.Log, "Passing over %s: %v\n", from.site, err)
				continue
			}
			if s.failures[from.site]++; s.saved.Load() > 0 || s.failures[from.site] == 1 {
				advanced, passes = time.Now(), passes+1
			}
		}
		if hopeless(err) || ctx.Err() != nil || passes >= maxPasses || time.Since(advanced) > retryFor {
			return nil, fmt.Errorf("no snapshot was made: %w", err)
		}
		fmt.Fprintf(s.Log, "Trying again at a later position, and keeping what is saved: %v\n", err)
		clock.Sleep(ctx, 2*retryPause)
	}
}

// start pins the first position.
func (s *snapshotting) start(ctx context.Context) (from *source, err error) {
	for began := time.Now(); ; {
		if err = s.checkArchiversKeys(ctx); err == nil { // first, so that every segment for an old key ends before the position
			from, err = s.pin(ctx)
		}
		if err == nil || hopeless(err) || time.Since(began) > startTimeout || !clock.Sleep(ctx, retryPause) {
			return from, err
		}
	}
}

func hopeless(err error) bool {
	_, ourDisk := errors.AsType[*fs.PathError](err)
	return ourDisk || errors.Is(err, errLogsRecipients) || needsOperator(err)
}

// needsOperator reports whether a process has failed because of its settings, its credentials or its release.
func needsOperator(err error) bool {
	return errors.Is(err, errMisconfigured) || errors.Is(err, backuprepo.ErrOtherRecipients) || errors.Is(err, adminrpc.ErrDenied) || errors.Is(err, adminrpc.ErrUnknownOperation)
}

// pass saves every partition as of the source's position.
func (s *snapshotting) pass(ctx context.Context, from *source) error {
	s.saved.Store(0)
	stores, ctx := errgroup.WithContext(ctx)
	for name, share := range from.shares {
		stores.Go(func() error {
			defer from.unpin(ctx, name)
			// Twice as many requests as readers keep the store reading while this process records a finished partition.
			partitions, ctx := errgroup.WithContext(ctx)
			partitions.SetLimit(max(1, 2*s.readers))
			for p := range share.All() {
				partitions.Go(func() error { return s.save(ctx, from, name, p) })
			}
			return partitions.Wait()
		})
	}
	var reporting sync.WaitGroup
	defer reporting.Wait()
	reporting.Go(func() {
		for began := time.Now(); clock.Sleep(ctx, reportEvery); {
			fmt.Fprintln(s.Log, progressLine(began, s.saved.Load(), s.draft.SentBytes()))
		}
	})
	return stores.Wait()
}

func (s *snapshotting) save(ctx context.Context, from *source, name cluster.Process, p cluster.Partition) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	write := s.relay
	if s.StoresUpload {
		write = s.haveUploaded
	}
	saved, err := write(ctx, from, name, backuprepo.PartOrder{Partition: p, Base: s.draft.Base(p, from.at, s.history), BytesPerSecond: s.BytesPerSecond / int64(max(1, s.readers))})
	if err == nil && saved.At != from.at {
		err = fmt.Errorf("%s has saved position %d", name, saved.At.Index)
	} else if err == nil {
		err = s.draft.Add(ctx, p, saved)
	}
	if err != nil {
		return fmt.Errorf("partition %d: %w", p, err)
	}
	s.saved.Add(1)
	return nil
}

// haveUploaded has a store save a partition.
func (s *snapshotting) haveUploaded(ctx context.Context, from *source, name cluster.Process, order backuprepo.PartOrder) (*backuprepo.SavedPart, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silent := time.AfterFunc(storeSilence, func() { cancel(fmt.Errorf("no word for %v", storeSilence)) })
	defer silent.Stop()
	body, err := storeapi.Upload.Open(ctx, from.client, name, storeapi.UploadRequest{Backup: from.id, Draft: s.draft.ID, PartOrder: order})
	if err != nil {
		return nil, err
	}
	defer body.Close()
	for reports := json.NewDecoder(body); ; silent.Reset(storeSilence) {
		var report storeapi.UploadReport
		switch err := reports.Decode(&report); {
		case err != nil:
			return nil, fmt.Errorf("the upload of %s: %w", name, err)
		case report.Misconfigured != "":
			return nil, fmt.Errorf("%s %w: %s", name, errMisconfigured, report.Misconfigured)
		case report.Saved != nil:
			return report.Saved, nil
		}
	}
}

// relay saves a partition from a store's export.
func (s *snapshotting) relay(ctx context.Context, from *source, name cluster.Process, order backuprepo.PartOrder) (*backuprepo.SavedPart, error) {
	pace := &throttle{bytesPerSecond: order.BytesPerSecond}
	order.BytesPerSecond = 0
	return s.repository.WritePart(ctx, order, from.at, func(_ engine.Times, visit backupfile.Visitor) error {
		return from.read(ctx, name, order.Partition, pace, visit)
	})
}
