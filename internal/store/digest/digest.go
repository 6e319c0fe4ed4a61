// Package digest sums up what a partition means, whatever way a store keeps it.
//
// Copies that are equal differ physically in three ways: in the order of their
// records, in which lapsed ids they still have, and in which settled ids they have
// twice, as after a rebuild. So a digest is a sum of hashes, which ignores order;
// it leaves out what has lapsed; and it counts equal settled ids once.
package digest

import (
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/keyhash"
	"holdout/internal/store/db"
	"holdout/internal/store/idsums"
	"holdout/internal/wire"
)

// Summer makes the digest of one partition, in bounded memory.
type Summer struct {
	hasher  idsums.Hasher
	at      engine.Times
	sums    wire.Sums // of all but the ids in settled
	settled distinct
}

// New begins a digest as of a position with these times. Between small steps Sum calls goOn, which may rest.
func New(secret keyhash.Secret, at engine.Times, scratch Scratch, goOn func() error) *Summer {
	return &Summer{hasher: idsums.Hasher{Secret: secret}, at: at, settled: distinct{scratch: scratch, goOn: goOn, runHashes: defaultRunHashes}}
}

// Add takes a record, which need not be sound.
func (s *Summer) Add(key, value []byte, due engine.Time) error {
	if db.MayLapse(key) && schema.Lapsed(key, value, &s.at) {
		return nil
	}
	hash := s.hasher.Hash(key, value, due)
	if db.IsSettled(key, value) {
		return s.settled.add(dated{hash, secondOf(schema.ForgetAt(value))})
	}
	s.sums[kindOf(key)].Add(hash)
	return nil
}

// kindOf is for a record that is not a settled id.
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
	sums, _, err := s.sumWithIDsThrough(0)
	return sums, err
}

// sumWithIDsThrough also gives the sum of the ids that lapse by a time.
func (s *Summer) sumWithIDsThrough(t engine.Uptime) (all wire.Sums, early wire.Sum, err error) {
	last := secondOf(t)
	err = s.settled.each(func(id dated) {
		if s.sums[wire.SettledIDs].Add(id.hash); id.lapses <= last {
			early.Add(id.hash)
		}
	})
	return s.sums, early, err
}

// Close frees the file, if there is one.
func (s *Summer) Close() { s.settled.close() }
