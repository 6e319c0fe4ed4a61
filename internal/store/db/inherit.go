package db

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/storeconf"
	"holdout/internal/store/storedir"
)

// An Inheritance is what a rebuild has taken over from the store's outdated database, so that peers need send only the difference.
//
// The new database begins as hard links to the old one's files, but stands at a peer's position. An inherited partition
// arrives like any other, and nothing reads it until it has. It differs in two ways:
//
//   - Its datasets already have every record up to the position From, so only later ones are fetched.
//   - The disk has its outdated records. To tell those from what the log has written since, every write leaves
//     a tombstone, and not only a deletion. A peer's chunk then replaces or removes any record that has none.
type Inheritance struct {
	From       AppliedState
	Partitions cluster.PartitionSet
	// Unverified is set until the inherited files have been checked against their checksums. The rebuild does not end before.
	Unverified bool
	// ListsWrites says that lists stand in for those tombstones: see written.go. It is false only in a rebuild that began before format.Fourth.
	ListsWrites bool
}

func (in *Inheritance) fields(f *codec.Fields) {
	write := func(b []byte, in Inheritance) []byte {
		return codec.AppendBool(in.Partitions.Append(in.From.Append(b)), in.Unverified)
	}
	codec.ValueField(f, 1, in, write, func(r *codec.Reader) Inheritance {
		return Inheritance{From: mvcc.ReadAppliedState(r), Partitions: cluster.ReadPartitionSet(r), Unverified: r.Bool()}
	})
}

// MarksWrites is the partitions in which every write from the log leaves a tombstone.
func (parts *PartitionState) MarksWrites() cluster.PartitionSet {
	return parts.Inherited.Partitions.Intersect(parts.Arriving)
}

// bequest is what a database with this state, at an applied state, could pass on. One that is itself still catching up
// passes on what it inherited, since its datasets are complete only up to there.
func (parts *PartitionState) bequest(at AppliedState) Inheritance {
	if parts.Inherited.Partitions.Len() > 0 {
		return Inheritance{From: parts.Inherited.From, Partitions: parts.Inherited.Partitions, Unverified: true}
	}
	return Inheritance{From: at, Partitions: parts.Readable(at.Index), Unverified: true}
}

// Bequest returns the partitions that a new database could inherit from this one, and the positions
// that their data comes from. The new database's history must have all of those.
func (d *DB) Bequest() (cluster.PartitionSet, []logpos.Position) {
	parts, applied := d.Partitions(), d.Applied()
	return parts.bequest(applied).Partitions, append(slices.Clone(parts.awaited), applied.Position)
}

// DurableBequest returns what an heir would find on the disk now.
func (d *DB) DurableBequest() Inheritance {
	state, err := d.ReadDurable()
	if d.Check(err) != nil || state.Partitions == nil {
		return Inheritance{}
	}
	return state.Partitions.bequest(state.Applied)
}

// An Heir describes a new database that is to inherit.
type Heir struct {
	Start    AppliedState
	Lineage  []logpos.Position // the ends of terms in the history of Start
	Layout   uint64
	Assigned cluster.PartitionSet
	Eligible cluster.PartitionSet // it inherits no others
	Kept     cluster.PartitionSet // those of them whose clients' records it keeps: see Unchanged
	// Incarnations are those that the old database had last. A partition that was dropped after the last flush is still on its disk.
	Incarnations [cluster.Partitions]uint32
}

// ErrNothingToInherit means that the old database's last flush has none of the partitions in a state that is of use.
var ErrNothingToInherit = errors.New("its disk has no partition that is of use")

// Inherit makes the heir of the current database, which must be closed, in an empty directory. It changes none of the old files.
func Inherit(env storeconf.Environment, draft storedir.Dir, heir Heir) (in Inheritance, err error) {
	if err := linkClosed(env.Dir, draft.Current()); err != nil {
		return in, err
	}
	env.Dir, env.Budget = draft, storeconf.DivideMemory(storeconf.MinMemoryBytes)
	useless := false
	d, err := openWith(env, false, func(d *DB) (err error) {
		d.pebbleFS.Barred.Store(true) // no compaction is worth waiting for
		in, err = d.rebase(heir)
		useless = err == ErrNothingToInherit
		return err
	})
	if useless { // which is no fault, for openWith to explain
		return in, ErrNothingToInherit
	}
	if err != nil {
		return in, err
	}
	d.table.Close()
	return in, errors.Join(d.pebble.Close(), d.Quarantined())
}

// linkClosed leaves out the receipt, the checkpoints and the redo log, which all speak of the old position.
func linkClosed(from storedir.Dir, to string) error {
	files := from.Files
	names, err := files.List(from.Current())
	if err = errors.Join(err, files.MkdirAll(to, 0o755)); err != nil {
		return err
	}
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, ManifestPrefix) || strings.HasPrefix(name, manifestMarker) || strings.HasPrefix(name, formatMarker) {
			if err := files.Link(files.PathJoin(from.Current(), name), files.PathJoin(to, name)); err != nil {
				return err
			}
		}
	}
	if err := linkFiles(files, from.Current(), to); err != nil {
		return err
	}
	return datadir.SyncDirOn(files, to)
}

// rebase moves the applied state to the heir's start, and makes the inherited partitions arrive, in one batch.
// The other assigned partitions begin to arrive when the log sends them, as they do after a change of the layout.
func (d *DB) rebase(heir Heir) (Inheritance, error) {
	old, err := d.ReadDurable()
	if err != nil {
		return Inheritance{}, err
	}
	if old.Partitions == nil {
		return Inheritance{}, ErrNothingToInherit
	}
	parts, in := *old.Partitions, old.Partitions.bequest(old.Applied)
	in.Partitions = Filter(in.Partitions.Intersect(heir.Eligible), func(p cluster.Partition) bool { return parts.Incarnation[p] == heir.Incarnations[p] })
	// After a forced recovery, the times and numbers by which datasets are cut may have been used twice.
	// So it inherits only what no peer would give, and fetches the other records of those partitions from the start of the log.
	if in.From.Term.Era() != heir.Start.Term.Era() {
		in.Partitions, in.From.Times = in.Partitions.Intersect(heir.Kept), engine.Times{}
	}
	if in.Partitions.Len() == 0 || in.From.Index <= Genesis {
		return Inheritance{}, ErrNothingToInherit
	}
	if old.Applied.Index > heir.Start.Index {
		panic(fmt.Sprintf("store: a database at %v would be inherited by one at %v", old.Applied.Position, heir.Start.Position))
	}
	in.ListsWrites = true
	parts.Drop(parts.Followed().Without(in.Partitions), old.Applied.Index)
	parts.Layout, parts.Assigned, parts.Rebuilding, parts.Inherited = heir.Layout, heir.Assigned, true, in
	parts.Held, parts.Arriving, parts.positionChecks = cluster.PartitionSet{}, cluster.PartitionSet{}, positionChecks{}
	parts.Unchanged = Unchanged{} // it skips entries
	parts.BeginArrival(in.Partitions, heir.Start.Index)

	b := d.newBatch(0)
	for p := range in.Partitions.All() { // what an earlier copy has left
		if err := d.deleteSpan(b, span{Low: keyspace.TombstoneSpan(p).Low, High: keyspace.WholeSpan(p).High}); err != nil {
			return in, errors.Join(err, b.pebble.Close())
		}
	}
	b.setTermEnds(heir.Lineage, heir.Start.Index)
	b.set(keyspace.AppliedKey, heir.Start.Append(nil))
	b.set(keyspace.PartitionsKey, parts.append(codec.AppendFields(nil, old.sealed.fields)))
	if err := d.writeBatch(b); err != nil {
		return in, err
	}
	return in, d.pebble.Flush()
}

// A Range is the records of a partition from one place up to, but without, another. A place is a path without
// its tag and partition. An empty Low is the start of the partition, and an empty High its end.
type Range struct {
	Partition cluster.Partition
	Low, High []byte
}

func (r Range) span() (span, error) {
	whole := keyspace.PartitionSpan(r.Partition)
	s := span{Low: slices.Concat(whole.Low, r.Low), High: whole.High}
	if len(r.High) > 0 {
		s.High = slices.Concat(whole.Low, r.High)
	}
	if bytes.Compare(s.Low, s.High) >= 0 || bytes.Compare(s.High, whole.High) > 0 {
		return s, errors.New("the cursor is outside the partition")
	}
	return s, nil
}

// reindexAhead is more than the time by which a search for what is due looks ahead.
const reindexAhead = engine.Time(time.Hour)

// ListInherited visits what the disk has of an inherited partition, in path order from a place on, until visit returns false.
// It does not look at what is still in memory, since a crash could take that back and keep what is made of the list.
//
// It also enters the records that are due into the index again. The old database may have removed their
// entries for a write that it had only in memory, and that it will now never apply.
func (d *DB) ListInherited(p cluster.Partition, from []byte, visit func(place, key []byte, r Record) bool) error {
	s, err := Range{Partition: p, Low: from}.span()
	if err != nil {
		return err
	}
	if !d.users.TryRLock() {
		return ErrClosing
	}
	defer d.users.RUnlock()
	var due []expiryEntry
	soon := d.Applied().Time + reindexAhead
	err = d.walkDisk(s, func(path []byte, r Record) bool {
		if r.Due != 0 && r.Due <= soon {
			due = append(due, newExpiryEntry(queueOf(path, r), r.Due, bytes.Clone(path), false))
		}
		return visit(path[2:], keyspace.KeyOfPath(path), r)
	})
	if err == nil && len(due) > 0 {
		b := d.newBatch(0)
		b.expiries = due
		err = d.commit(b, false)
	}
	return d.Check(err)
}

// Replaces says that the chunk has all of a peer's records in a range, so that any others there are outdated.
func (c *Chunk) Replaces(r Range) (err error) {
	c.replaced, err = r.span()
	return err
}

// ExactAt says that the chunk's records, and its lack of others, have every write of the log up to an index.
func (c *Chunk) ExactAt(index logpos.Index) { c.exactAt = index }

// Remove adds the deletions of some outdated records to the chunk.
func (c *Chunk) Remove(keys [][]byte, hashOf func(key []byte) uint64) {
	for _, key := range keys {
		c.changes = append(c.changes, mvcc.Change{Path: keyspace.AppendPath(nil, key, hashOf(key))})
	}
	c.sort()
}

func (c *Chunk) sort() {
	slices.SortFunc(c.changes, func(a, b mvcc.Change) int { return bytes.Compare(a.Path, b.Path) })
}

// Records yields those of the chunk that are for Pebble.
func (c *Chunk) Records(yield func(key []byte, r Record) bool) {
	for _, change := range c.changes {
		if !yield(keyspace.KeyOfPath(change.Path), change.Record) {
			return
		}
	}
}

// selectUnmarked is selectUntouched for an inherited partition, in which only a tombstone shows that the log has been first.
func (d *DB) selectUnmarked(c Chunk, selected func(mvcc.Change)) (err error) {
	changes := c.changes
	if c.replaced.Low != nil {
		changes, err = d.differenceTo(c.replaced, changes)
	}
	if c.keepsClients {
		changes = slices.DeleteFunc(slices.Clone(changes), func(c mvcc.Change) bool { return schema.IsFrozenByDispute(keyspace.KeyOfPath(c.Path)) })
	}
	if err != nil || len(changes) == 0 {
		return err
	}
	marks, err := d.pebble.NewIter(&pebble.IterOptions{
		LowerBound: keyspace.AppendTombstone(nil, changes[0].Path), UpperBound: append(keyspace.AppendTombstone(nil, changes[len(changes)-1].Path), 0),
	})
	if err != nil {
		return err
	}
	marks.First()
	selectWithout(marks, changes, selected)
	return marks.Close()
}

// differenceTo lists the writes and deletions, in path order, after which the disk has exactly the wanted records in a span.
func (d *DB) differenceTo(s span, wanted []mvcc.Change) (changes []mvcc.Change, err error) {
	err = d.walkDisk(s, func(path []byte, r Record) bool {
		for ; len(wanted) > 0 && bytes.Compare(wanted[0].Path, path) < 0; wanted = wanted[1:] {
			changes = append(changes, wanted[0])
		}
		if len(wanted) == 0 || !bytes.Equal(wanted[0].Path, path) {
			changes = append(changes, mvcc.Change{Path: bytes.Clone(path)})
			return true
		}
		if wanted[0].Due != r.Due || !bytes.Equal(wanted[0].Value, r.Value) {
			changes = append(changes, wanted[0])
		}
		wanted = wanted[1:]
		return true
	})
	return append(changes, wanted...), err
}

// WalkRange visits, in path order, the records of a range that belong to no dataset. It passes
// each record's place to reached, also that of one which it leaves out.
func (v *View) WalkRange(r Range, reached func(place []byte), visit func(key []byte, r Record) bool) error {
	s, err := r.span()
	if err != nil {
		return err
	}
	return v.Walk(s, rangeVisitor(reached, visit))
}

func rangeVisitor(reached func(place []byte), visit func(key []byte, r Record) bool) visitor {
	return func(path []byte, found Record) bool {
		reached(path[2:])
		key := keyspace.KeyOfPath(path)
		_, archived := datasetOf(key, found.Value)
		return archived || visit(key, found)
	}
}

// Record reads a record that belongs to no dataset. It is valid until the next read.
func (v *View) Record(key []byte) (Record, error) {
	hash := cluster.KeyHash(v.DB.Secret, key)
	return v.get(keyspace.AppendPath(nil, key, hash), hash)
}
