package backuprepo

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
	"holdout/internal/storage/objstore"
)

const dataDir = "data/"

// A Part is one partition of a snapshot. It is a list of layers, most of which an earlier snapshot wrote.
type Part struct {
	// History has the records that never change: settled ids, postings and their index. Each snapshot
	// adds layers with those that were made since the last, and drops the layers that have lapsed.
	History []Layer `json:"history,omitempty"`
	// State has all other records. Each snapshot adds a layer with those that no earlier layer has.
	State []Layer `json:"state,omitempty"`
	// Outdated names a bitmap over the records of State, in order, of those that have since changed or gone. It is empty if none has.
	Outdated         string   `json:"outdated,omitempty"`
	OutdatedRecords  int      `json:"outdated_records,omitempty"`
	OutdatedChecksum Checksum `json:"outdated_checksum,omitzero"`
}

// A Layer is some records of one partition, in a row of objects.
type Layer struct {
	ID       string   `json:"id"`
	Objects  int      `json:"objects"`
	Records  int      `json:"records"`
	Bytes    int64    `json:"bytes"` // of those objects
	Checksum Checksum `json:"checksum,omitzero"`
	// Lapses is the horizon at which every record of a layer of history counts as absent.
	Lapses engine.Uptime `json:"lapses,omitempty"`
	// Postings is empty unless the layer has only blocks of postings. See postinglayers.go.
	Postings PostingRun `json:"postings,omitzero"`
	// Trail says that it has only entries of the trail. See trail.go.
	Trail bool `json:"trail,omitempty"`
}

// A Base is a partition as an earlier snapshot or attempt saved it, for the next to build on.
type Base struct {
	At   backupfile.Moment `json:"at"`
	Keys string            `json:"keys"`
	Part Part              `json:"part"`
}

// fits reports whether a part as of a moment may share the layers of a base. It does not prove that the two are of one history,
// which takes the log's lineage: see Draft.Base. A forced recovery gives up postings and uses their numbers again, so
// the first snapshot of each era is whole. So is the first with checksums, since Prune could otherwise never check a snapshot.
// So is the first after one that may be stripped.
func (b *Base) fits(at backupfile.Moment) bool {
	return b.At.Term.Era() == at.Term.Era() && b.At.Index <= at.Index && b.At.Uptime <= at.Uptime && b.At.Postings <= at.Postings &&
		!positionOf(at).Lacks(positionOf(b.At)) && !b.Part.lacksChecksums() && !lacksFifth(b.At)
}

func positionOf(at backupfile.Moment) logpos.Position {
	return logpos.Position{Term: at.Term, Index: at.Index, Mark: at.Mark}
}

// An origin says when a record that never changes was made, and when it lapses. Every site works out the same.
type origin struct {
	posting uint64        // the number of its posting, or zero for an id
	lapses  engine.Uptime // zero for a record that can change
}

func originOf(key, value []byte) origin {
	switch key[0] {
	case engine.NamespaceID:
		return origin{lapses: schema.ForgetAt(value)}
	case stored.BlockNamespace:
		block, _ := stored.ParseBlock(key, value)
		return origin{block.First, engine.Uptime(block.Lapses)}
	case stored.EntryNamespace:
		entry, _ := stored.ParseEntry(key, value)
		return origin{entry.Number, engine.Uptime(entry.Lapses())}
	}
	return origin{}
}

// inHistory reports whether the record belongs to the layers of history of a snapshot at this moment.
//
// Invariant: no record that is made after the moment does. An id tells its age only by when it is forgotten, which is
// always later than the uptime at which it settled. So the ids of the last second count as state until the next snapshot.
func (o origin) inHistory(at *engine.Times) bool {
	if o.posting != 0 {
		return o.posting <= at.Postings
	}
	return o.lapses != 0 && o.lapses <= at.Uptime
}

func (p Part) layers() []Layer { return slices.Concat(p.History, p.State) }

func (p Part) stateRecords() (sum int) {
	for _, l := range p.State {
		sum += l.Records
	}
	return sum
}

func (l Layer) objectName(p cluster.Partition, i int) string {
	return fmt.Sprintf("%s%03d/%s-%d", dataDir, p, l.ID, i)
}

func (l Layer) fingerprintsName(p cluster.Partition, i int) string {
	return l.objectName(p, i) + ".fingerprints"
}

func (p Part) outdatedName(partition cluster.Partition) string {
	return fmt.Sprintf("%s%03d/%s.outdated", dataDir, partition, p.Outdated)
}

// objects yields the name of every object that the part refers to.
func (p Part) objects(partition cluster.Partition, yield func(name string)) {
	for n, l := range p.layers() {
		for i := range l.Objects {
			if yield(l.objectName(partition, i)); n >= len(p.History) {
				yield(l.fingerprintsName(partition, i))
			}
		}
	}
	if p.Outdated != "" {
		yield(p.outdatedName(partition))
	}
}

// inventory has the objects under data/, by name.
type inventory map[string]objstore.Object

func (r *Repository) inventory(ctx context.Context) (inventory, error) {
	objects, err := r.list(ctx, dataDir)
	all := make(inventory, len(objects))
	for _, o := range objects {
		all[o.Name] = o
	}
	return all, err
}

// sizeOf fails unless an object is there to be read.
func (r *Repository) sizeOf(all inventory, name string) (int64, error) {
	o, ok := all[name]
	if !ok {
		return 0, r.blame(name, errMissing)
	} else if o.Cold {
		return 0, r.blame(name, errCold)
	}
	return o.Bytes, nil
}

// checkPresent checks that the repository has what a restore of a part would read, at the right size.
func (r *Repository) checkPresent(all inventory, p cluster.Partition, part Part) (err error) {
	for _, l := range part.layers() {
		var bytes int64
		for i := range l.Objects {
			size, err := r.sizeOf(all, l.objectName(p, i))
			if err != nil {
				return err
			}
			bytes += size
		}
		if bytes != l.Bytes {
			return r.blameLayer(p, l)
		}
	}
	if part.Outdated != "" {
		_, err = r.sizeOf(all, part.outdatedName(p))
	}
	return err
}

// blameLayer is the error for a layer whose objects together are not what was written.
func (r *Repository) blameLayer(p cluster.Partition, l Layer) error {
	name := l.objectName(p, 0)
	if l.Objects > 1 {
		name += fmt.Sprintf(", or one of the next %d", l.Objects-1)
	}
	return r.blame(name, errDamaged)
}

// A piece is one object that a restore of a part reads.
type piece struct {
	name      string
	partition cluster.Partition
	kind      pieceKind
}

type pieceKind int

const (
	historyPiece pieceKind = iota
	outdatedPiece
	statePiece
)

// pieces lists the objects of a part in the order in which they must be read.
func (p Part) pieces(partition cluster.Partition) (all []piece) {
	add := func(layers []Layer, kind pieceKind) {
		for _, l := range layers {
			for i := range l.Objects {
				all = append(all, piece{l.objectName(partition, i), partition, kind})
			}
		}
	}
	if add(p.History, historyPiece); p.Outdated != "" {
		all = append(all, piece{p.outdatedName(partition), partition, outdatedPiece})
	}
	add(p.State, statePiece)
	return all
}

// getPiece fetches a piece, and checks that each of its records is sound and in the right partition.
func (r *Repository) getPiece(ctx context.Context, p piece) ([]byte, error) {
	payload, err := r.getSealed(ctx, p.name)
	if errors.Is(err, errWrongKey) { // the key has opened the manifest, which has the same recipients
		return nil, r.blame(p.name, errDamaged)
	} else if err != nil || p.kind == outdatedPiece {
		return payload, err
	}
	secret := *r.secret.Load()
	for in := codec.NewReader(payload); in.Len() > 0; {
		key, value := in.Bytes(), in.Bytes()
		if in.Err() != nil || len(key) == 0 || !schema.Sound(key, value) || cluster.PartitionOf(secret, key) != p.partition {
			return nil, r.blame(p.name, fmt.Errorf("it has something that is no record of partition %d", p.partition))
		}
	}
	return payload, nil
}

func (m *Manifest) pieces(partitions cluster.PartitionSet) (all []piece) {
	for p := range partitions.All() {
		all = append(all, m.Parts[p].pieces(p)...)
	}
	return all
}

// readPieces visits the records of whole parts, except for those that are outdated, or that have lapsed or expired by a moment.
func (r *Repository) readPieces(ctx context.Context, pieces []piece, at engine.Times, step func(), visit backupfile.Visitor) error {
	var current cluster.Partition
	var outdated bitmap
	ordinal := 0
	return inOrder(ctx, pieces, transfersAtOnce, r.getPiece, func(p piece, payload []byte) error {
		defer step()
		if p.partition != current {
			current, outdated, ordinal = p.partition, nil, 0
		}
		if p.kind == outdatedPiece {
			outdated = payload
			return nil
		}
		for in := codec.NewReader(payload); in.Len() > 0; {
			key, value := in.Bytes(), in.Bytes()
			if p.kind == statePiece {
				if ordinal++; outdated.has(ordinal - 1) {
					continue
				}
			}
			if !schema.Lasting(key, value, at) {
				continue
			}
			if err := visit(key, value); err != nil {
				return err
			}
		}
		return nil
	})
}
