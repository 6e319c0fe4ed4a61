package db

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/store/accountfiles"
	"holdout/internal/store/dataset"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/pace"
)

// Accounts and their opening balances are kept in sorted files, and not in Pebble. They keep their paths, and the disk
// type joins both into one order. The files have the same values as Pebble would.
//
// Invariant: a batch that moves the applied state, or a copy's cursor past some accounts, or that deletes accounts from Pebble,
// also has the manifests of the files. So whichever batch a crash leaves as Pebble's last, the files open as of exactly that.

// filedKinds lists those namespaces in rising order. The share is that of Pebble's cache which their filters may take as well.
var filedKinds = [...]struct {
	accountfiles.Kind
	namespace byte
	share     int64
}{
	{accountfiles.Accounts, engine.NamespaceAccount, 4},
	{accountfiles.Openings, engine.NamespaceOpening, 16},
}

// filedHeadBytes is the part of a path that the files leave out. It ends in the namespace.
const filedHeadBytes = keyspace.PlainHeadBytes + 1

// filedKindOf gives the place in filedKinds of the files that have a path.
func filedKindOf(path []byte) (number int, ok bool) {
	if len(path) >= filedHeadBytes && keyspace.KindOfPath(path) == keyspace.PlainKind {
		for number := range filedKinds {
			if path[keyspace.PlainHeadBytes] == filedKinds[number].namespace {
				return number, true
			}
		}
	}
	return 0, false
}

type filedManifests [len(filedKinds)][]byte

func (m filedManifests) append(b []byte) []byte {
	for _, manifest := range m {
		b = codec.AppendBytes(b, manifest)
	}
	return b
}

func (m *filedManifests) read(in *codec.Reader) {
	for i := range m {
		m[i] = in.Bytes()
	}
}

// accountFiles are the open files of a database.
type accountFiles struct {
	each     [len(filedKinds)]*accountfiles.Files
	backlog  atomic.Int32 // the highest of the files'
	lackRoom atomic.Bool  // the last merge did

	// These are guarded by the committing lock.
	announced bool                 // Pebble's partition state says that there are manifests: see sealedSet
	unsaved   cluster.PartitionSet // those with records from a copy that no manifest has yet
}

func (d *DB) openAccountFiles(state DurableState) (err error) {
	d.accounts.announced = state.sealed.accounts
	for i, kind := range filedKinds {
		options := dataset.Options{Files: d.files, Dir: d.Dir.Current(), MemoryBytes: d.Budget.Cache / kind.share, Damaged: d.corrupt}
		if d.accounts.each[i], err = kind.Open(options, state.filedManifests[i]); err != nil {
			for _, opened := range d.accounts.each[:i] {
				opened.Close()
			}
			return err
		}
	}
	return nil
}

// checkAccountFiles returns the damage for which openAccountFiles would refuse, and changes nothing.
func (d *DB) checkAccountFiles(state DurableState) error {
	for i, kind := range filedKinds {
		if err := kind.CheckFiles(d.files, d.Dir.Current(), state.filedManifests[i]); err != nil {
			return err
		}
	}
	return nil
}

func (a *accountFiles) close() {
	for _, files := range a.each {
		files.Close()
	}
}

func (a *accountFiles) diskBytes() (sum uint64) {
	for _, files := range a.each {
		sum += uint64(files.DiskBytes())
	}
	return sum
}

// noteBacklog follows each change of the files, under the committing lock.
func (a *accountFiles) noteBacklog() {
	var most int
	for _, files := range a.each {
		most = max(most, files.Backlog())
	}
	a.backlog.Store(int32(most))
}

// seal syncs the files, and returns the record that has their manifests.
func (a *accountFiles) seal() (_ keyValue, err error) {
	var m filedManifests
	for i, files := range a.each {
		if m[i], err = files.Seal(); err != nil {
			return keyValue{}, err
		}
	}
	a.noteBacklog()
	a.announced, a.unsaved = true, cluster.PartitionSet{}
	return keyValue{keyspace.AccountFilesKey, m.append(nil)}, nil
}

// accountBatch takes the records of all the files, in path order.
type accountBatch [len(filedKinds)]*accountfiles.Batch

func (a *accountFiles) newBatch(after accountfiles.Epoch) (b accountBatch) {
	for i, files := range a.each {
		b[i] = files.NewBatch(after)
	}
	return b
}

func (b *accountBatch) put(path, value []byte) {
	number, _ := filedKindOf(path)
	b[number].Put(keyspace.PartitionOfPath(path), path[filedHeadBytes:], value)
}

func (d *DB) commitAccounts(b accountBatch) error {
	defer Signal(d.accountsChanged)
	defer d.accounts.noteBacklog()
	for _, files := range b {
		if err := files.Commit(); err != nil {
			return err
		}
	}
	return nil
}

// writeAccounts writes records that are not the log's, in any order. The last of a path counts.
func (d *DB) writeAccounts(changes []mvcc.Change) error {
	if len(changes) == 0 {
		return nil
	}
	if byPath := func(a, b mvcc.Change) int { return bytes.Compare(a.Path, b.Path) }; !slices.IsSortedFunc(changes, byPath) {
		slices.SortStableFunc(changes, byPath)
	}
	drafts := d.accounts.newDrafts()
	for _, c := range changes {
		drafts.put(c)
	}
	if err := drafts.finish(); err != nil {
		return err
	}
	return d.addAccounts(drafts)
}

// accountDrafts encodes records that are not the log's, without any lock. They must come in path order, and the last of a path counts.
type accountDrafts struct {
	each       [len(filedKinds)]*accountfiles.Draft
	partitions cluster.PartitionSet
	last       mvcc.Change // waits for the next path
	encoded    []byte
}

func (a *accountFiles) newDrafts() (drafts accountDrafts) {
	for i, files := range a.each {
		drafts.each[i] = files.NewDraft()
	}
	return drafts
}

func (a *accountDrafts) put(next mvcc.Change) {
	c := a.last
	if a.last = next; c.Path == nil || bytes.Equal(c.Path, next.Path) {
		return
	}
	var value []byte
	if c.Value != nil {
		a.encoded = c.Append(a.encoded[:0])
		value = a.encoded
	}
	number, _ := filedKindOf(c.Path)
	p := keyspace.PartitionOfPath(c.Path)
	a.each[number].Put(p, c.Path[filedHeadBytes:], value)
	a.partitions.Add(p)
}

func (a *accountDrafts) finish() (err error) {
	a.put(mvcc.Change{})
	for _, draft := range a.each {
		err = cmp.Or(err, draft.Finish())
	}
	return err
}

// addAccounts needs the committing lock.
func (d *DB) addAccounts(drafts accountDrafts) error {
	if drafts.partitions.Len() == 0 {
		return nil
	}
	defer Signal(d.accountsChanged)
	defer d.accounts.noteBacklog()
	d.accounts.unsaved = d.accounts.unsaved.Union(drafts.partitions)
	for i, files := range d.accounts.each {
		if err := files.Add(drafts.each[i]); err != nil {
			return err
		}
	}
	return nil
}

// tendAccounts merges the files, and converts partitions while no merge is due. A previous database is left as it is.
func (d *DB) tendAccounts() {
	defer close(d.tended)
	converting, pacer := d.redo != nil, pace.NewPacer(d.closing, d.mergeUrgency)
	for d.closing.Err() == nil && d.Quarantined() == nil && !d.Dir.UsePrevious {
		worked, err := d.mergeAccounts(pacer)
		d.accounts.lackRoom.Store(errors.Is(err, accountfiles.ErrNoRoom))
		if converting && !worked && err == nil {
			worked, err = d.convertAccounts()
		}
		switch {
		case errors.Is(err, accountfiles.ErrNoRoom):
			clock.Sleep(d.closing, MeasureDiskEvery)
		case errors.Is(err, accountfiles.ErrImageDiffers):
			d.Log.Error("the remaining accounts stay in Pebble, where they are served as before; do not upgrade another site, and report this", "why", err)
			converting = false
		case d.Check(err) != nil:
			return
		case !worked:
			select {
			case <-d.accountsChanged:
			case <-d.closing.Done():
			}
		}
	}
}

// mergeUrgency raises the rate of merges, as pace.NewPacer describes. At the peak, the changes of one write-back
// are merged at about three times the rate at which they came. Two runs too many lift the limit almost whole.
func (d *DB) mergeUrgency() (most float64) {
	for _, files := range d.accounts.each {
		most = max(most, files.Excess(), float64(files.Backlog())/2)
	}
	return most
}

// conversionUrgency gets through 20 million accounts in about a minute and a half.
func conversionUrgency() float64 { return 0.6 }

func (d *DB) pacedWork(pacer *pace.Pacer, room func() int64) accountfiles.Work {
	return accountfiles.Work{
		Room: func() int64 {
			if d.diskFull.Load() {
				return -1
			}
			return room()
		},
		Step: func(bytes int) error {
			if _, err := pacer.Step(bytes); err != nil || d.closing.Err() != nil || d.Quarantined() != nil {
				return ErrClosing
			}
			return nil
		},
	}
}

// mergeAccounts gives Pebble the manifests after a merge, since an idle store would otherwise never delete what that has replaced.
func (d *DB) mergeAccounts(pacer *pace.Pacer) (worked bool, err error) {
	for _, files := range d.accounts.each {
		merged, failure := files.Merge(d.pacedWork(pacer, d.FreeSpace))
		if worked, err = worked || merged, cmp.Or(failure, err); err != nil && !errors.Is(err, accountfiles.ErrNoRoom) {
			return false, err
		}
	}
	if !worked || d.diskFull.Load() {
		return worked, err
	}
	b := d.newBatch(0)
	b.savesAccounts = true
	return true, d.commit(b, false)
}
