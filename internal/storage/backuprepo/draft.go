package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
)

const pendingDir = "pending/"

// markerName is that of the object which tells Prune that a snapshot is being made.
func markerName(id string) string { return pendingDir + id + "/begun" }

func finishedName(id string, p cluster.Partition) string {
	return fmt.Sprintf("%s%s/%03d.json", pendingDir, id, p)
}

var pendingName = regexp.MustCompile(`^` + pendingDir + idPattern + `/(?:begun|(\d\d\d)\.json)$`)

// pending is what the repository shows of a draft, which may be running or may have been interrupted.
type pending struct {
	marked   bool
	finished cluster.PartitionSet
	active   time.Time // when it last wrote one of those objects
}

func (r *Repository) listPending(ctx context.Context) (map[string]pending, error) {
	objects, err := r.list(ctx, pendingDir)
	all := map[string]pending{}
	for _, o := range objects {
		m := pendingName.FindStringSubmatch(o.Name)
		if m == nil {
			continue
		}
		p := all[m[1]]
		if m[2] == "" {
			p.marked = true
		} else {
			p.finished.Add(cluster.Partition(number(m[2])))
		}
		if o.Modified.After(p.active) {
			p.active = o.Modified
		}
		all[m[1]] = p
	}
	return all, err
}

// withdraw deletes a draft's marker, so that it can never be committed, and then its list of finished partitions.
func (r *Repository) withdraw(ctx context.Context, id string, p pending) error {
	if err := r.delete(ctx, markerName(id)); err != nil {
		return err
	}
	var names []string
	for partition := range p.finished.All() {
		names = append(names, finishedName(id, partition))
	}
	return r.deleteAll(ctx, names, func() {})
}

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
	others     map[string]pending // as they were when this one began

	mu        sync.Mutex
	bases     [cluster.Partitions]*Base
	saved     [cluster.Partitions]*SavedPart
	sentBytes int64
}

// Begin starts a snapshot. It builds on the newest one, and on whatever interrupted drafts have finished since.
func (r *Repository) Begin(ctx context.Context, options DraftOptions) (d *Draft, err error) {
	d = &Draft{ID: newID(), repository: r, options: options}
	// The marker comes first: from here on, Prune deletes no layer that the listings below can lead to.
	if err := r.put(ctx, markerName(d.ID), []byte("A backup is under way, or was interrupted.\n")); err != nil {
		return nil, err
	}
	if d.others, err = r.listPending(ctx); err != nil {
		return nil, err
	}
	if delete(d.others, d.ID); options.Full || options.Leaderless {
		return d, nil
	}
	return d, d.findBases(ctx)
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

// findBases passes over whatever is visibly damaged, so that the next snapshot is whole again.
func (d *Draft) findBases(ctx context.Context) error {
	r := d.repository
	snapshots, err := r.Snapshots(ctx)
	if err != nil {
		return err
	}
	sizes, err := r.inventory(ctx)
	if err != nil {
		return err
	}
	consider := func(p cluster.Partition, b *Base) {
		if old := d.bases[p]; (old == nil || positionOf(old.At).Before(positionOf(b.At))) && r.checkPresent(sizes, p, b.Part) == nil {
			d.bases[p] = b
		}
	}
	if snapshots = vouched(snapshots); len(snapshots) > 0 {
		m, err := r.manifest(ctx, snapshots[len(snapshots)-1])
		if err != nil && !isDamage(err) {
			return err
		}
		for p := 0; err == nil && p < cluster.Partitions; p++ {
			consider(cluster.Partition(p), &Base{At: m.At, Keys: m.Keys, Part: m.Parts[p]})
		}
	}
	for id, other := range d.others {
		if !other.marked {
			continue // Prune may be deleting its layers
		}
		err := inOrder(ctx, slices.Collect(other.finished.All()), requestsAtOnce, func(ctx context.Context, p cluster.Partition) (*Base, error) {
			b := new(Base)
			if _, err := r.getDocument(ctx, finishedName(id, p), b); !isDamage(err) {
				return b, err
			}
			return nil, nil
		}, func(p cluster.Partition, b *Base) error {
			if b != nil {
				consider(p, b)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// vouched leaves out the leaderless snapshots.
func vouched(all []Snapshot) []Snapshot {
	return slices.DeleteFunc(slices.Clone(all), func(s Snapshot) bool { return s.Leaderless })
}

// CheckBases drops every base whose position is not known to be of the cluster's present history. It asks once for each position.
func (d *Draft) CheckBases(inHistory func(logpos.Position) (bool, error)) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	verdicts := map[logpos.Position]bool{}
	for p, b := range d.bases {
		if b == nil {
			continue
		}
		at := positionOf(b.At)
		if _, asked := verdicts[at]; !asked {
			verdict, err := inHistory(at)
			if err != nil {
				return err
			}
			verdicts[at] = verdict
		}
		if !verdicts[at] {
			d.bases[p] = nil
		}
	}
	return nil
}

// Base returns what a partition can build on, or nil.
func (d *Draft) Base(p cluster.Partition) *Base {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.bases[p]
}

// Add records a partition that has been saved, so that neither this draft nor a later one sends its records again.
func (d *Draft) Add(ctx context.Context, p cluster.Partition, saved *SavedPart) (err error) {
	if saved.Keys != d.repository.keys {
		return ErrOtherRecipients
	}
	var bytes int64
	if !d.options.Leaderless {
		bytes, err = d.repository.putDocument(ctx, finishedName(d.ID, p), &saved.Base, nil)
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
func (d *Draft) Commit(ctx context.Context, at backupfile.Moment, mayLackWrites bool) (*Manifest, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	r := d.repository
	m := &Manifest{
		Snapshot: Snapshot{ID: d.ID, Stamp: stampOf(at.Term.Era(), at.Index, at.Times), Leaderless: d.options.Leaderless},
		At:       at, Keys: r.keys, MayLackWrites: mayLackWrites,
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
	if err == nil {
		_ = d.repository.delete(ctx, provisional.name()) // otherwise it is pruned with the snapshot
	}
	return err
}

func (d *Draft) putProtected(ctx context.Context, m *Manifest, name, protector string) error {
	r := d.repository
	bytes, err := r.putDocument(ctx, name, m, &m.Tally)
	if d.sentBytes += bytes; err == nil {
		_, err = r.get(ctx, protector)
	}
	if errors.Is(err, errMissing) {
		err = errors.New("this backup stood still for so long that a later backup or a prune has taken it for dead; run it again")
		return errors.Join(err, r.delete(context.WithoutCancel(ctx), name))
	}
	return err
}

// tidy withdraws this draft, and those that have done nothing during its whole life. What it fails to delete is left for the next one.
func (d *Draft) tidy(ctx context.Context) {
	now, err := d.repository.listPending(ctx)
	for _, id := range slices.Sorted(maps.Keys(now)) {
		before, known := d.others[id]
		if idle := known && before.finished == now[id].finished && before.active.Equal(now[id].active); err == nil && (id == d.ID || idle) {
			err = d.repository.withdraw(ctx, id, now[id])
		}
	}
}

// Abandon ends a draft that has failed. If it has saved nothing that a later one could use, its marker is removed, so as not to hold up Prune.
func (d *Draft) Abandon(ctx context.Context) {
	if d.SentBytes() == 0 || d.options.Leaderless {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 3*time.Second)
		defer cancel()
		_ = d.repository.withdraw(ctx, d.ID, pending{}) // otherwise the next backup does
	}
}
