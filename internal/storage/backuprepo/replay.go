package backuprepo

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
)

// maxMergedBytes bounds the changes that a replay keeps in memory, so that a busy account is written once for many payments.
const maxMergedBytes = 64 << 20

// Records visits the records of some partitions: first the snapshot's, and then what the log has changed.
// A key may come several times, and the last counts. A nil value deletes it.
func (p *Point) Records(ctx context.Context, partitions cluster.PartitionSet, visit backupfile.Visitor) error {
	r, pieces := p.repository, p.snapshot.pieces(partitions)
	step := r.counter(len(pieces) + len(p.links))
	if len(p.links) == 0 {
		return r.readPieces(ctx, pieces, p.At.Times, step, visit)
	}
	m := &merger{secret: p.HashSecret, at: p.At.Times, visit: visit, openHolds: map[[16]byte]struct{}{}, changes: map[string][]byte{}}
	if err := r.readPieces(ctx, pieces, p.At.Times, step, m.emit); err != nil {
		return err
	}
	reached := positionOf(p.snapshot.At)
	fetch := func(ctx context.Context, l link) (stretch, error) { return r.readLink(ctx, l, partitions) }
	err := inOrder(ctx, p.links, transfersAtOnce, fetch, func(l link, s stretch) error {
		defer step()
		if s.from != reached {
			return r.blame(l.name(), errOtherHistory)
		}
		reached = s.through
		return m.apply(s.effects)
	})
	if err != nil {
		return err
	}
	return m.flush()
}

// A stretch is what the entries of a link do to some partitions.
type stretch struct {
	from, through logpos.Position
	effects       []engine.Effect
}

// readLink turns entries into the effects that a log would feed to a store of these partitions.
func (r *Repository) readLink(ctx context.Context, l link, partitions cluster.PartitionSet) (stretch, error) {
	run, err := r.readSegment(ctx, l.Segment)
	if err != nil {
		return stretch{}, err
	}
	s, secret := stretch{from: run.at(l.from), through: run.at(l.through)}, *r.secret.Load()
	add := func(key, value []byte) {
		if partitions.Has(cluster.PartitionOf(secret, key)) {
			s.effects = append(s.effects, engine.Effect{Key: key, Value: value})
		}
	}
	account := []byte{engine.NamespaceAccount}
	hashAccount := func(name []byte) uint64 {
		account = append(account[:1], name...)
		return cluster.KeyHash(secret, account)
	}
	for _, archived := range run.between(l.from, l.through) {
		if len(archived.Data) == 0 {
			continue
		}
		e, err := engine.DecodeEntry(archived.Data)
		for i := 0; err == nil && i < len(e.Effects); i++ {
			if _, isBlock := posting.ParseKey(e.Effects[i].Key); isBlock {
				err = stored.Records(e.Effects[i].Value, time.Duration(e.Uptime), hashAccount, add)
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

// merger applies effects on top of a snapshot, and keeps only what is lasting at the point.
type merger struct {
	secret keyhash.Secret
	at     engine.Times
	visit  backupfile.Visitor

	// openHolds has a hash of each that was visited. A store keeps open holds apart from settled ids, so
	// one must be deleted when it settles. Without this set, every payment would need such a deletion.
	openHolds map[[16]byte]struct{}
	changes   map[string][]byte // yet to be visited
	bytes     int
}

func (m *merger) emit(key, value []byte) error {
	if key[0] == engine.NamespaceID && value == nil {
		delete(m.openHolds, m.secret.WideHash(key))
	} else if key[0] == engine.NamespaceID && engine.ForgetAt(value) == 0 {
		m.openHolds[m.secret.WideHash(key)] = struct{}{}
	}
	return m.visit(key, value)
}

func (m *merger) apply(effects []engine.Effect) error {
	for _, e := range effects {
		lasting := e.Value != nil && engine.Lasting(e.Key, e.Value, m.at)
		if e.Value == nil || originOf(e.Key, e.Value).lapses == 0 {
			m.change(e.Key, e.Value, lasting)
			continue
		}
		if e.Key[0] == engine.NamespaceID {
			m.endHold(e.Key)
		}
		if !lasting {
			continue
		}
		if err := m.visit(e.Key, e.Value); err != nil {
			return err
		}
	}
	if m.bytes < maxMergedBytes {
		return nil
	}
	return m.flush()
}

// changeOverhead is about what an item of the map takes beside its key and value.
const changeOverhead = 80

func (m *merger) change(key, value []byte, lasting bool) {
	if !lasting {
		value = nil
	}
	old, known := m.changes[string(key)]
	if m.bytes += len(value) - len(old); !known {
		m.bytes += len(key) + changeOverhead
	}
	if known && old != nil && value != nil && len(old) == len(value) {
		copy(old, value)
	} else {
		m.changes[string(key)] = bytes.Clone(value)
	}
}

// endHold removes the open hold of an id that has settled, if there is one.
func (m *merger) endHold(key []byte) {
	if _, visited := m.openHolds[m.secret.WideHash(key)]; visited {
		m.change(key, nil, false)
	} else if old, known := m.changes[string(key)]; known {
		m.bytes -= len(key) + len(old) + changeOverhead
		delete(m.changes, string(key))
	}
}

func (m *merger) flush() error {
	for _, key := range slices.Sorted(maps.Keys(m.changes)) {
		if err := m.emit([]byte(key), m.changes[key]); err != nil {
			return err
		}
	}
	clear(m.changes)
	m.bytes = 0
	return nil
}
