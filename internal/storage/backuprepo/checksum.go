package backuprepo

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/storage/backupfile"
)

// A Checksum covers some objects as they are stored, so they can be checked without a key. It is the exclusive
// or of a hash of each one's name and content. It finds damage, and not forgery. Zero means that there is none.
type Checksum [12]byte

// hasChecksums reports whether what was written as of a moment has checksums.
func hasChecksums(at backupfile.Moment) bool { return at.Format >= format.Fourth }

func objectChecksum(name string, stored []byte) Checksum {
	h := sha256.New()
	h.Write([]byte(name))
	h.Write(stored)
	return Checksum(h.Sum(nil))
}

func (c *Checksum) add(other Checksum) { subtle.XORBytes(c[:], c[:], other[:]) }

// MarshalText gives hexadecimal.
func (c Checksum) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, c[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (c *Checksum) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(c)) {
		return errors.New("a checksum has the wrong length")
	}
	_, err := hex.Decode(c[:], text)
	return err
}

func (p Part) lacksChecksums() bool {
	return p.Outdated != "" && p.OutdatedChecksum == Checksum{} || slices.ContainsFunc(p.layers(), func(l Layer) bool { return l.Checksum == Checksum{} })
}

// canRead reports whether the repository was opened with what it takes to unseal an object.
func (r *Repository) canRead() bool { return !r.Encrypted || len(r.identities) > 0 }

// readBack fetches all that a restore of a snapshot would, and proves that it is as it was written.
// It returns ErrNeedsIdentity if there is neither a key nor a checksum to prove that by.
func (r *Repository) readBack(ctx context.Context, m *Manifest) error {
	sizes, err := r.inventory(ctx)
	for p := 0; err == nil && p < cluster.Partitions; p++ {
		err = r.checkPresent(sizes, cluster.Partition(p), m.Parts[p])
	}
	if err != nil {
		return err
	}
	pieces := m.pieces(cluster.AllPartitions())
	step := r.counter(len(pieces))
	if !r.canRead() {
		return r.compareChecksums(ctx, m, pieces, step)
	}
	if err := r.unsealTally(m); err != nil {
		return err
	}
	return inOrder(ctx, pieces, transfersAtOnce, r.getPiece, func(piece, []byte) error { step(); return nil })
}

func (r *Repository) compareChecksums(ctx context.Context, m *Manifest, pieces []piece, step func()) error {
	if !hasChecksums(m.At) || slices.ContainsFunc(m.Parts[:], Part.lacksChecksums) {
		return ErrNeedsIdentity
	}
	found := make(map[string]Checksum, len(pieces))
	err := inOrder(ctx, pieces, transfersAtOnce, func(ctx context.Context, p piece) (Checksum, error) {
		stored, err := r.get(ctx, p.name)
		return objectChecksum(p.name, stored), err
	}, func(p piece, sum Checksum) error {
		found[p.name] = sum
		step()
		return nil
	})
	if err != nil {
		return err
	}
	for p := range cluster.AllPartitions().All() {
		part := m.Parts[p]
		for _, l := range part.layers() {
			var sum Checksum
			for i := range l.Objects {
				sum.add(found[l.objectName(p, i)])
			}
			if sum != l.Checksum {
				return r.blameLayer(p, l)
			}
		}
		if name := part.outdatedName(p); part.Outdated != "" && found[name] != part.OutdatedChecksum {
			return r.blame(name, errDamaged)
		}
	}
	return nil
}
