// Package digest sums up what a partition means, whatever way a store keeps it.
//
// Copies that are equal differ physically in three ways: in the order of their
// records, in which lapsed ids they still have, and in which settled ids they have
// twice, as after a rebuild. So a digest is a sum of hashes, which ignores order;
// it leaves out what has lapsed; and it counts equal settled ids once.
package digest

import (
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/store/db"
	"holdout/internal/wire"
)

// Summer makes the digest of one partition, in bounded memory.
type Summer struct {
	secret    keyhash.Secret
	horizon   engine.Uptime
	sums      wire.Sums           // of the records that do not lapse
	groups    map[group]*groupSum // of the others
	latest    group               // that was added to last, which saves most looks into groups
	latestSum *groupSum
	settled   distinct
	scratch   []byte
}

// New begins a digest as of a position with this horizon. Between small steps Sum calls goOn, which may rest.
func New(secret keyhash.Secret, horizon engine.Uptime, scratch Scratch, goOn func() error) *Summer {
	return &Summer{secret: secret, horizon: horizon, groups: map[group]*groupSum{}, settled: distinct{scratch: scratch, goOn: goOn, runHashes: defaultRunHashes}}
}

// Add takes a record, which need not be sound.
func (s *Summer) Add(key, value []byte, due engine.Time) error {
	return s.add(stampOf(key, value), db.NoBlock, key, db.Record{Value: value, Due: due})
}

func (s *Summer) add(stamp stamp, block uint64, key []byte, r db.Record) error {
	if stamp.lapses <= s.horizon && engine.Lapsed(key, r.Value, s.horizon) {
		return nil
	}
	s.scratch = append(codec.AppendInt(codec.AppendBytes(s.scratch[:0], key), r.Due), r.Value...)
	hash := s.secret.Hash(s.scratch)
	if stamp.lapses == 0 {
		s.sums[kindOf(key)].Add(hash)
		return nil
	}
	if s.latestSum == nil || s.latest != stamp.group {
		if s.groups[stamp.group] == nil {
			s.groups[stamp.group] = &groupSum{earliest: stamp.lapses, posting: stamp.posting, first: block}
		}
		s.latest, s.latestSum = stamp.group, s.groups[stamp.group]
	}
	sum := s.latestSum
	sum.earliest, sum.posting, sum.first, sum.end = min(sum.earliest, stamp.lapses), min(sum.posting, stamp.posting), min(sum.first, block), max(sum.end, block+1)
	if stamp.dataset == db.SettledIDs {
		return s.settled.add(dated{hash, stamp.hour})
	}
	sum.Add(hash)
	return nil
}

// kindOf is for a record that does not lapse.
func kindOf(key []byte) wire.RecordKind {
	switch {
	case len(key) == 0:
	case key[0] == engine.NamespaceAccount:
		return wire.Accounts
	case key[0] == engine.NamespaceKey:
		return wire.Keys
	case key[0] == engine.NamespaceID:
		return wire.OpenHolds
	}
	return wire.OtherRecords
}

// Sum ends the digest.
func (s *Summer) Sum() (wire.Sums, error) {
	err := s.settled.each(func(id dated) { s.groups[group{db.SettledIDs, id.hour}].Add(id.hash) })
	for g, sum := range s.groups {
		total := &s.sums[wire.OtherRecords]
		if g.dataset == db.SettledIDs {
			total = &s.sums[wire.SettledIDs]
		}
		total.Count, total.Hash = total.Count+sum.Count, total.Hash+sum.Hash
	}
	return s.sums, err
}

// Close frees the file, if there is one.
func (s *Summer) Close() { s.settled.close() }
