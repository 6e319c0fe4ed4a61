package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/voting"
)

// A partition arrives while the store follows the log. From some index on, its effects
// are applied like any others, and each deletion leaves a gravestone. Peers then supply
// its records in pieces, each as of any later index, and the log wins: a record is
// written only if Pebble has neither its key nor a gravestone for it.
//
// Such a key has had no effect from that index up to Pebble's mark. So the peer's value
// is the right one, or comes from an entry that the store has yet to apply, and will
// then be written again. Once the store has applied the highest index that any piece
// was read at, the partition is exact. Nothing here has a time limit: the log keeps no
// more than for any store, and a delivery goes on where it stopped, from any peer.

// stage is the part of a partition that is being sent.
type stage uint8

const (
	recordStage stage = iota // what is in Pebble, in path order
	idStage                  // the first dataset, in the order of the source's archive
	finished                 // the stages of the other datasets have higher numbers, and yet come before it
)

func stageOfDataset(number int) stage {
	if number == 0 {
		return idStage
	}
	return finished + stage(number)
}

// dataset gives the number of the dataset that is sent in this stage, if one is.
func (s stage) dataset() (number int, ok bool) {
	if s > finished {
		return int(s - finished), int(s-finished) < datasetCount
	}
	return 0, s == idStage
}

func (s stage) sendsDataset() bool {
	_, ok := s.dataset()
	return ok
}

// cursor is how much of a partition has been sent.
type cursor struct {
	stage   stage
	path    []byte // the lowest still to come, without its tag and partition
	archive uint64 // names one opening of the source's archive, as block means nothing to any other
	block   uint64 // the lowest still to come
}

func (c cursor) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendBytes(append(b, byte(c.stage)), c.path), c.archive), c.block)
}

func readCursor(r *codec.Reader) cursor {
	c := cursor{stage: stage(r.Byte()), path: bytes.Clone(r.Bytes()), archive: r.Uint(), block: r.Uint()}
	if c.stage > finished && !c.stage.sendsDataset() {
		r.Fail()
	}
	return c
}

// delivery is the state of an arriving partition. It is saved with each piece.
type delivery struct {
	cursor
	exactFrom voting.Index // the highest that any piece was read at
	bytes     uint64       // received, up to the cursor
}

func (d delivery) append(b []byte) []byte {
	return codec.AppendUint(codec.AppendUint(d.cursor.append(b), d.exactFrom), d.bytes)
}

// deliveryOf reads how far a partition has come. It is zero if nothing has.
func (r *replica) deliveryOf(p cluster.Partition) (d delivery, err error) {
	if !r.users.TryRLock() {
		return d, errClosing
	}
	defer r.users.RUnlock()
	value, closer, err := r.db.Get(deliveryKey(p))
	if errors.Is(err, pebble.ErrNotFound) {
		return d, nil
	} else if err != nil {
		return d, r.check(err)
	}
	defer closer.Close()
	in := codec.NewReader(value)
	d = delivery{cursor: readCursor(in), exactFrom: voting.Index(in.Uint()), bytes: in.Uint()}
	return d, r.check(in.Finish())
}

// cargo is the records of a piece. They point into the piece.
type cargo struct {
	changes  []change
	paths    []byte // the memory of their paths
	archived datasetRecords
	bytes    uint64 // of the piece
}

func appendCargo(b, key []byte, r record) []byte {
	return codec.AppendBytes(codec.AppendInt(codec.AppendBytes(b, key), r.due), r.value)
}

func readCargo(piece *codec.Reader) (key []byte, r record) {
	return piece.Bytes(), record{due: engine.Time(piece.Int()), value: piece.Bytes()}
}

func (c *cargo) add(key []byte, hash uint64, r record) {
	if c.archived.take(key, r.value) {
		return
	}
	start := len(c.paths)
	c.paths = appendPath(c.paths, key, hash)
	c.changes = append(c.changes, change{c.paths[start:], r})
}

// read replaces the cargo by that of a piece, in the same memory.
func (c *cargo) read(piece *codec.Reader, secret keyhash.Secret, p cluster.Partition) error {
	*c = cargo{changes: c.changes[:0], paths: c.paths[:0], archived: c.archived.emptied(), bytes: uint64(piece.Len())}
	for piece.Len() > 0 {
		key, r := readCargo(piece)
		if piece.Err() != nil {
			return fmt.Errorf("a piece of partition %d is malformed", p)
		}
		hash := secret.Hash(key)
		if cluster.PartitionOfHash(hash) != p {
			return fmt.Errorf("partition %d has a key of partition %d", p, cluster.PartitionOfHash(hash))
		}
		c.add(key, hash, r)
	}
	if !slices.IsSortedFunc(c.changes, func(a, b change) int { return bytes.Compare(a.path, b.path) }) {
		return fmt.Errorf("a piece of partition %d is out of order", p)
	}
	return nil
}

var errDropped = errors.New("the partition is no longer wanted")

// merge writes a piece, and the delivery as it then stands. Unless the batch is
// sealed, a crash may keep it and lose ids, so its cursor must be that of the last seal.
func (r *replica) merge(p cluster.Partition, tenure uint32, c cargo, d delivery, seal bool) error {
	if !r.users.TryRLock() {
		return errClosing
	}
	defer r.users.RUnlock()
	r.committing.Lock() // no layer may come between the looking and the writing
	defer r.committing.Unlock()
	current := func(h *holdings) bool { return h.arriving.Has(p) && h.tenure[p] == tenure }
	if !current(r.holdings()) {
		return errDropped
	}

	b := r.newBatch(2 * len(c.paths))
	b.archived = c.archived
	for i, archive := range r.archives.all {
		if len(c.archived[i]) > 0 {
			archive.milestones.forget()
		}
	}
	err := r.putUntouched(b, c.changes)
	if err == nil && d.stage == finished {
		err = r.deleteSpan(b, graveSpan(p))
	}
	if b.set(deliveryKey(p), d.append(nil)); err == nil {
		err = r.commitLocked(b, seal)
	}
	if err == nil && d.stage == finished {
		r.amend(func(h *holdings) {
			if current(h) {
				h.arriving, h.held, h.since[p] = h.arriving.Without(only(p)), h.held.Union(only(p)), max(h.since[p], d.exactFrom)
			}
		})
	}
	return r.check(err)
}

// putUntouched adds to a batch those of some records, in path order, that the log has not overtaken.
func (r *replica) putUntouched(b *batch, changes []change) error {
	if len(changes) == 0 {
		return nil
	}
	first, beyond := changes[0].path, append(bytes.Clone(changes[len(changes)-1].path), 0)
	records, err := r.db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: beyond})
	if err != nil {
		return err
	}
	graves, err := r.db.NewIter(&pebble.IterOptions{LowerBound: appendGrave(nil, first), UpperBound: appendGrave(nil, beyond)})
	if err != nil {
		return errors.Join(err, records.Close())
	}
	records.First()
	graves.First()
	var grave []byte
	for _, c := range changes {
		if grave = appendGrave(grave[:0], c.path); !reaches(records, c.path) && !reaches(graves, grave) {
			b.put(c.path, c.record)
		}
	}
	return errors.Join(records.Close(), graves.Close())
}

// reaches moves an iterator on to a key, and reports whether that is there. An
// iterator that fails stays invalid, and tells when it is closed.
func reaches(it *pebble.Iterator, key []byte) bool {
	// The piece has nearly every key that the iterator has, so one step is nearly
	// always enough. A seek would cost a search in each of Pebble's runs.
	if it.Valid() && bytes.Compare(it.Key(), key) < 0 && it.Next() && bytes.Compare(it.Key(), key) < 0 {
		it.SeekGE(key)
	}
	return it.Valid() && bytes.Equal(it.Key(), key)
}
