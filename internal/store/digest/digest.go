// Package digest sums up what a partition means, whatever way a store keeps it.
//
// Copies that are equal differ physically in three ways: in the order of their
// records, in which lapsed ids they still have, and in which settled ids they have
// twice, as after a rebuild. So a digest is a sum of hashes, which ignores order;
// it leaves out what has lapsed; and it counts equal settled ids once.
package digest

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/wire"
)

// Summer makes the digest of one partition, in bounded memory.
type Summer struct {
	secret  keyhash.Secret
	horizon engine.Uptime
	sums    wire.Sums
	settled distinct
	scratch []byte
}

// New begins a digest as of a position with this horizon. A large partition needs a file at
// path, of eight bytes an id. Between small steps Sum calls goOn, which may rest.
func New(secret keyhash.Secret, horizon engine.Uptime, files vfs.FS, path string, goOn func() error) *Summer {
	return &Summer{secret: secret, horizon: horizon, settled: distinct{files: files, path: path, goOn: goOn, runHashes: defaultRunHashes}}
}

// Add takes a record, which need not be sound.
func (s *Summer) Add(key, value []byte, due engine.Time) error {
	if engine.Lapsed(key, value, s.horizon) {
		return nil
	}
	s.scratch = append(codec.AppendInt(codec.AppendBytes(s.scratch[:0], key), due), value...)
	hash, kind := s.secret.Hash(s.scratch), kindOf(key, value)
	if kind == wire.SettledIDs {
		return s.settled.add(hash)
	}
	s.sums[kind].Add(hash)
	return nil
}

func kindOf(key, value []byte) wire.RecordKind {
	switch {
	case len(key) == 0:
	case key[0] == engine.NamespaceAccount:
		return wire.Accounts
	case key[0] == engine.NamespaceKey:
		return wire.Keys
	case key[0] == engine.NamespaceID && engine.ForgetAt(value) != 0:
		return wire.SettledIDs
	case key[0] == engine.NamespaceID:
		return wire.OpenHolds
	}
	return wire.OtherRecords
}

// Sum ends the digest.
func (s *Summer) Sum() (wire.Sums, error) {
	err := s.settled.each(s.sums[wire.SettledIDs].Add)
	return s.sums, err
}

// Close frees the file, if there is one.
func (s *Summer) Close() { s.settled.close() }
