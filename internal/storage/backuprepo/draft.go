package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
)

// DraftOptions says how to make a snapshot.
type DraftOptions struct {
	// Full builds on no earlier snapshot, so it also replaces objects that were altered without a change of size. It is
	// off because it uploads everything. Turn it on after `backup verify` has found damage. See journal/backup-repository.md.
	Full       bool
	Leaderless bool // see Snapshot
}

// A Draft is a snapshot that is being made. Its methods may be called from several goroutines.
//
// All parts of a snapshot are of one moment. If the stores cannot hold that moment to the end, the caller chooses a
// later one and saves every partition again. Each builds on what was saved before, so only the changes are sent.
type Draft struct {
	ID         string
	repository *Repository
	options    DraftOptions
	stopPulse  func() // nil until KeepAlive has started one

	mu        sync.Mutex
	bases     [cluster.Partitions]*Base
	saved     [cluster.Partitions]*SavedPart
	sentBytes int64
}

// Begin starts a snapshot. It builds on the newest one, and on whatever interrupted drafts have finished since.
func (r *Repository) Begin(ctx context.Context, options DraftOptions) (*Draft, error) {
	d := &Draft{ID: newID(), repository: r, options: options}
	marker, prepare := incrementalMarker, d.findBases
	if options.Leaderless {
		marker, prepare = leaderlessMarker, func(context.Context) error { return nil }
	} else if options.Full {
		marker, prepare = fullMarker, d.displaceIncrementalDrafts
	}
	// The marker comes first: from here on, Prune deletes no layer that later listings can lead to.
	if err := r.put(ctx, markerName(d.ID), []byte(marker)); err != nil {
		return nil, err
	}
	if err := prepare(ctx); err != nil {
		d.Abandon(ctx)
		return nil, err
	}
	return d, nil
}

// KeepAlive shows other backups and prunes that the draft is running, until it is committed or abandoned.
// It does nothing a second time. It must not be called beside Commit or Abandon.
func (d *Draft) KeepAlive(ctx context.Context) {
	if d.stopPulse != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	var pulsing sync.WaitGroup
	pulsing.Go(func() {
		for pause := time.Duration(0); clock.Sleep(ctx, pause); pause = pulseEvery {
			_ = d.repository.put(ctx, pulseName(d.ID), []byte("The backup is running.\n")) // the next one may get through
		}
	})
	d.stopPulse = func() { cancel(); pulsing.Wait() }
}

// Withdrawn reports whether another backup or a prune is known to have withdrawn the draft.
func (d *Draft) Withdrawn(ctx context.Context) bool {
	_, err := d.repository.bucket.Get(ctx, markerName(d.ID))
	return errors.Is(err, fs.ErrNotExist)
}

// CheckDraft fails unless the repository has the marker of a draft. A store thus knows that it writes where the draft's owner reads.
func (r *Repository) CheckDraft(ctx context.Context, id string) error {
	if !layerID.MatchString(id) {
		return errors.New("the backup's id is malformed")
	}
	_, err := r.get(ctx, markerName(id))
	if errors.Is(err, errMissing) {
		return fmt.Errorf("%s is not where this backup was begun: the command and the stores need the same [backup], and a directory must be shared by their machines", r)
	}
	return err
}

// vouched leaves out the leaderless snapshots.
func vouched(all []Snapshot) []Snapshot {
	return slices.DeleteFunc(slices.Clone(all), func(s Snapshot) bool { return s.Leaderless })
}

// Add records a partition that has been saved, so that neither this draft nor a later one sends its records again.
func (d *Draft) Add(ctx context.Context, p cluster.Partition, saved *SavedPart) (err error) {
	if saved.Keys != d.repository.keys {
		return ErrOtherRecipients
	}
	var bytes int64
	if !d.options.Leaderless {
		bytes, err = d.repository.putDocument(ctx, finishedName(d.ID, p), &saved.Base)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.saved[p], d.sentBytes = saved, d.sentBytes+saved.SentBytes+bytes
	if !d.options.Leaderless {
		d.bases[p] = &saved.Base
	}
	return err
}

// ErrOtherRecipients says that a store has encrypted a partition for other keys than the snapshot's.
var ErrOtherRecipients = errors.New("the store runs with other backup recipients than this cluster file has; give both the same file, and restart the store")

// SentBytes is how much has been uploaded for the partitions that were added.
func (d *Draft) SentBytes() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.sentBytes
}

// Commit makes the draft a snapshot. Every partition must have been added, as of the same moment.
// The log is the leader's, or zero if no leader was asked.
func (d *Draft) Commit(ctx context.Context, at backupfile.Moment, log logpos.History, mayLackWrites bool) (*Manifest, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.repository
	m := &Manifest{
		Snapshot: Snapshot{ID: d.ID, Position: newPosition(at.Term.Era(), at.Index, at.Times), Leaderless: d.options.Leaderless},
		At:       at, Keys: r.keys, MayLackWrites: mayLackWrites, Terms: logpos.LineageAt(positionOf(at)),
	}
	if len(log.Terms) > 0 && log.Compare(positionOf(at)) == logpos.Contained {
		m.Terms = log.Terms.UpTo(at.Index)
	}
	sizes, err := r.inventory(ctx)
	if err != nil {
		return nil, err
	}
	for p, saved := range d.saved {
		if saved == nil || saved.At != at {
			panic(fmt.Sprintf("backuprepo: partition %d was not saved at index %d", p, at.Index))
		}
		if err := r.checkPresent(sizes, cluster.Partition(p), saved.Part); err != nil {
			return nil, err
		}
		m.Parts[p] = saved.Part
		m.Tally.Add(&saved.Tally)
	}
	if err := backupfile.CheckBalanced(&m.Tally); err != nil {
		return nil, err
	}
	if err := d.publish(ctx, m); err != nil {
		return nil, err
	}
	d.tidy(ctx)
	return m, nil
}

// publish writes the manifest twice. Each copy counts only if what protected the data until then is still there afterwards.
//
// One copy would not do. If the marker were gone, that copy would have to be deleted, but Prune might have deleted the older snapshots for its sake.
// Prune deletes a provisional manifest only if it keeps a later snapshot, so then nothing is lost with the final one.
func (d *Draft) publish(ctx context.Context, m *Manifest) error {
	provisional := m.Snapshot
	provisional.provisional = true
	err := d.putProtected(ctx, m, provisional.name(), markerName(d.ID))
	if err == nil {
		err = d.putProtected(ctx, m, m.name(), provisional.name())
	}
	if err != nil {
		return err
	}
	if err := d.repository.putReceipt(ctx, m.Snapshot); err != nil {
		return fmt.Errorf("snapshot %s is written, but not the receipt that would show its loss: %w", m.ID, err)
	}
	_ = d.repository.delete(ctx, provisional.name()) // otherwise it is pruned with the snapshot
	return nil
}

func (d *Draft) putProtected(ctx context.Context, m *Manifest, name, protector string) error {
	r := d.repository
	bytes, err := r.putDocument(ctx, name, m)
	if d.sentBytes += bytes; err == nil {
		_, err = r.get(ctx, protector)
	}
	if errors.Is(err, errMissing) {
		err = errors.New("a full backup has begun beside this one, or it stood still for so long that a later backup or a prune has taken it for dead; run it again")
		return errors.Join(err, r.delete(context.WithoutCancel(ctx), name))
	}
	return err
}

// tidy withdraws this draft, and those that are dead by the storage's own clock. What it fails to delete is left for the next one.
func (d *Draft) tidy(ctx context.Context) {
	if d.stopPulse != nil {
		d.stopPulse()
	}
	drafts, err := d.repository.listPending(ctx)
	for _, id := range slices.Sorted(maps.Keys(drafts)) {
		if err == nil && (id == d.ID || drafts[id].dead(drafts[d.ID].active, pulseLife)) {
			err = d.repository.withdraw(ctx, id, drafts[id])
		}
	}
}

// Abandon ends a draft that has failed, or was interrupted if ctx has ended. It leaves what it has saved for the next one to build on.
// But a draft that has failed must not hold up Prune, since the repository may be full. So it says that it has failed, or else withdraws itself.
func (d *Draft) Abandon(ctx context.Context) {
	pulsing := d.stopPulse != nil
	if pulsing {
		d.stopPulse()
	}
	briefly := func(call func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
		defer cancel()
		return call(ctx)
	}
	sayFailed := func(ctx context.Context) error { return d.repository.put(ctx, pulseName(d.ID), nil) }
	if useful := d.SentBytes() > 0 && !d.options.Leaderless; useful && (ctx.Err() != nil || pulsing && briefly(sayFailed) == nil) {
		return
	}
	_ = briefly(func(ctx context.Context) error { return d.repository.withdraw(ctx, d.ID, pending{pulsing: pulsing}) }) // otherwise its silence ends it
}
