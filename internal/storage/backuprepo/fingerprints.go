package backuprepo

import (
	"context"
	"encoding/binary"
	"math/bits"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/keyhash"
)

// A fingerprint stands for a record's key and value. A writer cannot read the layers that it builds on, so it
// finds what has changed by their fingerprints. They are keyed, and say nothing to whoever lacks the cluster's secret.
//
// A changed record is left out by mistake if it matches any of a partition's fingerprints. With 96 bits,
// 8 million of those and a billion changed records, the chance that this happens in a snapshot is 1 in 10^13.
type fingerprint [12]byte

const (
	// maxFingerprints bounds the memory for one partition to 150 MiB. A larger partition's state is written whole each time.
	maxFingerprints = 8 << 20
	// maxStateLayers and maxHistoryLayers bound the size of a manifest, and the requests of a restore.
	maxStateLayers   = 100
	maxHistoryLayers = 1000
)

type fingerprinter struct {
	key     keyhash.Secret
	scratch []byte
}

func (r *Repository) newFingerprinter() *fingerprinter {
	key := r.signature(*r.secret.Load(), "the key of fingerprints", nil)
	return &fingerprinter{key: keyhash.Secret{binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:])}}
}

func (f *fingerprinter) of(key, value []byte) fingerprint {
	f.scratch = append(codec.AppendBytes(f.scratch[:0], key), value...)
	sum := f.key.WideHash(f.scratch)
	return fingerprint(sum[:])
}

// knownRecords is the records in the layers of state of a base, and which of them the new snapshot still has.
// It is a hash table of its own because a map would take twice the memory.
type knownRecords struct {
	prints   []fingerprint // in the order of the layers
	slots    []uint32      // one more than a place in prints, or zero
	next     int           // the place after the last match, where the next one usually is
	outdated bitmap
}

// loadKnown returns nil if the state is better written whole, or must be.
func (r *Repository) loadKnown(ctx context.Context, p cluster.Partition, base Part) (*knownRecords, error) {
	records := base.stateRecords()
	if records == 0 || records > maxFingerprints || len(base.State) >= maxStateLayers || base.OutdatedRecords > records/2 {
		return nil, nil
	}
	var names []string
	for _, l := range base.State {
		for i := range l.Objects {
			names = append(names, l.fingerprintsName(p, i))
		}
	}
	k := &knownRecords{prints: make([]fingerprint, 0, records), slots: make([]uint32, records*3/2+1), outdated: fullBitmap(records)}
	err := inOrder(ctx, names, transfersAtOnce, r.get, func(name string, signed []byte) error {
		content, ok := r.checkSigned(*r.secret.Load(), name, signed)
		if !ok {
			return errDamaged
		}
		for ; len(content) >= len(fingerprint{}); content = content[len(fingerprint{}):] {
			k.prints = append(k.prints, fingerprint(content))
		}
		return nil
	})
	if isDamage(err) || err == nil && len(k.prints) != records {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for i, f := range k.prints {
		*k.slotOf(f) = uint32(i + 1)
	}
	return k, nil
}

// slotOf finds the slot that has a fingerprint, or else the empty one where it belongs.
func (k *knownRecords) slotOf(f fingerprint) *uint32 {
	i, _ := bits.Mul64(binary.LittleEndian.Uint64(f[:]), uint64(len(k.slots)))
	for k.slots[i] != 0 && k.prints[k.slots[i]-1] != f {
		i = (i + 1) % uint64(len(k.slots))
	}
	return &k.slots[i]
}

// keep reports whether the base has a record, and if so notes that it still counts.
func (k *knownRecords) keep(f fingerprint) bool {
	if k.next < len(k.prints) && k.prints[k.next] == f {
		k.next++
	} else if place := *k.slotOf(f); place != 0 {
		k.next = int(place)
	} else {
		return false
	}
	k.outdated.clear(k.next - 1)
	return true
}

type bitmap []byte

func fullBitmap(length int) bitmap {
	b := make(bitmap, (length+7)/8)
	for i := range b {
		b[i] = byte(1<<min(8, length-8*i) - 1)
	}
	return b
}

func (b bitmap) has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

func (b bitmap) clear(i int) { b[i/8] &^= 1 << (i % 8) }

func (b bitmap) count() (ones int) {
	for _, eight := range b {
		ones += bits.OnesCount8(eight)
	}
	return ones
}
