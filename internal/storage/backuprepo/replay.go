package backuprepo

import (
	"context"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/engine/schema"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
)

// Records visits the records of some partitions: first the snapshot's, and then what the log has changed.
// A key may come several times, and the last counts. A nil value deletes it.
func (p *Point) Records(ctx context.Context, partitions cluster.PartitionSet, visit backupfile.Visitor) error {
	r, pieces := p.repository, p.snapshot.pieces(partitions)
	step := r.counter(len(pieces) + len(p.links))
	if len(p.links) == 0 {
		return r.readPieces(ctx, pieces, p.At.Times, step, visit)
	}
	m := newMerger(p.HashSecret, r.limits.mergedBytes, visit)
	if err := r.readPieces(ctx, pieces, p.At.Times, step, m.emit); err != nil {
		return err
	}
	reached := positionOf(p.snapshot.At)
	fetch := func(ctx context.Context, l link) (stretch, error) { return r.readLink(ctx, l, partitions, p.At.Times) }
	err := inOrder(ctx, p.links, transfersAtOnce, fetch, func(l link, s stretch) error {
		defer step()
		if !continues(s.from, reached) {
			return r.blame(l.name(), errOtherHistory)
		}
		reached = s.through
		for in := codec.NewReader(s.history); in.Len() > 0; {
			if err := visit(in.Bytes(), in.Bytes()); err != nil {
				return err
			}
		}
		return m.apply(&s.changes)
	})
	if err != nil {
		return err
	}
	return m.flush()
}

// A stretch is what the entries of a link do to some partitions.
type stretch struct {
	from, through logpos.Position
	history       []byte // the keys and values of the records that never change
	changes       changeList
}

// readLink turns entries into the effects that a log would feed to a store of these partitions.
// A record that has lapsed or expired by the moment that is being restored becomes a deletion, or is left out.
func (r *Repository) readLink(ctx context.Context, l link, partitions cluster.PartitionSet, at engine.Times) (stretch, error) {
	run, err := r.readSegment(ctx, l.Segment)
	if err != nil {
		return stretch{}, err
	}
	s, secret := stretch{from: run.at(l.from), through: run.at(l.through)}, *r.secret.Load()
	add := func(key, value []byte) {
		p := cluster.PartitionOf(secret, key)
		if !partitions.Has(p) {
			return
		}
		unchanging := value != nil && originOf(key, value).lapses != 0
		if value != nil && !schema.Lasting(key, value, at) {
			value = nil
		}
		if !unchanging {
			s.changes.add(secret.WideHash(key), p, key, value)
			return
		}
		if key[0] == engine.NamespaceID {
			s.changes.add(secret.WideHash(key), p, key, nil).kind = settled
		}
		if value != nil {
			s.history = codec.AppendBytes(codec.AppendBytes(s.history, key), value)
		}
	}
	for _, archived := range run.between(l.from, l.through) {
		if len(archived.Data) == 0 {
			continue
		}
		e, err := logentry.DecodeEntry(archived.Data)
		for i := 0; err == nil && i < len(e.Effects); i++ {
			if _, isBlock := posting.ParseKey(e.Effects[i].Key); isBlock {
				err = stored.Records(e.Effects[i].Value, time.Duration(e.Uptime), secret.Hash, add)
			} else {
				add(e.Effects[i].Key, e.Effects[i].Value)
			}
		}
		if err != nil {
			return stretch{}, r.blame(l.name(), err)
		}
	}
	return s, nil
}
