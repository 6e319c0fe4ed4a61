package transfer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/keyhash"
	"holdout/internal/store/db"
)

// An inherited partition has outdated records, which do not say when they were written. So the receiver
// compares them with a source's, one range at a time:
//
//	->  request    for the range
//	->  sketch     of the hashes of the receiver's records in it
//	<-  verdict    the hashes that only the receiver has, and a digest of the source's records
//	<-  chunk...   the records that only the source has
//
// If the sketch is too small for the difference, the verdict says so, and the receiver asks again with a larger one.
// Once a sketch would cost a good part of the range itself, it asks for the whole range instead.
// The datasets follow the last range as in any copy, but without the records from before the inherited position.
//
// Invariant: the cursor passes a range only if the receiver's records, with the difference applied, have the source's
// digest. So that range is as if the source had sent all of it. The digest shares no bits with the sketch's hashes.
//
// journal/catching-up-by-difference.md has the alternatives and the measurements.

const (
	// A range ends at Tuning.CompareRecords, or at one of these limits. They bound each side's memory, and what a failed sketch costs.
	rangeKeyBytes = 2 << 20
	rangeBytes    = 64 << 20

	// maxSketchShare is the share of a range's bytes above which its sketch is not worth sending.
	maxSketchShare = 0.5
	// freeSketchShare is the share that a sketch may always take, since a larger one saves round trips.
	freeSketchShare = 0.002
)

var errUnequal = errors.New("the records are not the source's after their difference has been applied")

// A verdict is a source's answer to a sketch.
type verdict struct {
	outcome outcome
	digest  rangeDigest // of the source's records; if the sketch was too small, of some of them
	surplus []uint64    // the hashes that only the receiver has
}

type outcome uint8

const (
	stillReading outcome = iota // another verdict follows; this one only keeps the receiver waiting
	sketchTooSmall
	differenceFound
)

func (v verdict) encode() []byte {
	b := append(codec.AppendBool(nil, false), byte(v.outcome))
	b = codec.AppendUint(codec.AppendUint(b, v.digest.records), v.digest.sum)
	for _, h := range v.surplus {
		b = binary.LittleEndian.AppendUint64(b, h)
	}
	return b
}

func (s *stream) receiveVerdict() (v verdict, err error) {
	for v.outcome == stillReading {
		r, err := s.receiveAnswer()
		if err != nil {
			return v, err
		}
		v = verdict{outcome: outcome(r.Byte()), digest: rangeDigest{r.Uint(), r.Uint()}}
		rest := r.Rest()
		if r.Finish() != nil || v.outcome > differenceFound || len(rest)%8 != 0 {
			return v, errors.New("the answer to a sketch is malformed")
		}
		for ; len(rest) > 0; rest = rest[8:] {
			v.surplus = append(v.surplus, binary.LittleEndian.Uint64(rest))
		}
	}
	return v, nil
}

// sendDifference takes the place of sendRecords for a request with a sketch. It keeps to one view, since a range is small.
func (s *sendJob) sendDifference() error {
	own := newListing(s.salt)
	defer listings.Put(own)
	tooMany := func() bool { return own.exceeds(3, s.Tuning.CompareRecords) }
	err := s.view.WalkRange(s.wantedRange(), func([]byte) {}, func(key []byte, r db.Record) bool {
		if own.add(key, r); s.isOverdue() {
			s.err, s.sentAt = s.out.send(verdict{}.encode()), s.Clock.Monotonic()
		}
		return s.err == nil && !tooMany()
	})
	if err != nil || s.err != nil {
		return err
	}
	s.passedOver += own.bytes
	difference, ok := own.toggleInto(s.sketch).drain()
	if !ok || tooMany() {
		s.err, s.ended = s.out.send(verdict{outcome: sketchTooSmall, digest: own.digest}.encode()), true
		return nil
	}
	missing, surplus := own.find(difference)
	s.err = s.out.send(verdict{differenceFound, own.digest, surplus}.encode())
	for _, i := range missing {
		key, r, kept := own.record(i)
		if !kept {
			r, err = s.view.Record(key)
		}
		if err != nil || s.err != nil {
			return err
		}
		s.add(key, r)
	}
	s.cursor = s.afterRange()
	return nil
}

// catchUpRange brings the next range of an inherited partition up to date. After the last, it also fetches the datasets.
func (p *pull) catchUpRange(ctx context.Context, q request, w *chunkWriter) error {
	own := newListing(keyhash.Secret{rand.Uint64() | 1, rand.Uint64()})
	defer listings.Put(own)
	pace, deadline := db.NewPacer(p.Clock, 0), p.Clock.Monotonic()+p.Tuning.CopyStall/8
	limit := p.Tuning.CompareRecords
	if p.awaitsTurn && !p.answered.Load() {
		limit = 1 // the source will probably refuse again, and the listing would be wasted
	}
	err := p.into.ListInherited(p.partition, q.cursor.path, func(place, key []byte, r db.Record) bool {
		if own.add(key, r); own.exceeds(1, limit) || own.bytes >= rangeBytes || pace.Step() && p.Clock.Monotonic() >= deadline {
			q.until = append(bytes.Clone(place), 0)
		}
		return q.until == nil
	})
	if err != nil {
		return err
	}
	records := float64(len(own.entries))
	nth := (p.listed + len(own.entries)/2) / p.Tuning.CompareRecords
	p.listed += len(own.entries)
	cells := max(cellsFor(p.differing.get(nth)*records), int(freeSketchShare*float64(own.bytes))/cellBytes)
	for cells <= maxCells && float64(cells*cellBytes) <= maxSketchShare*float64(own.bytes) {
		q.salt = own.salt
		if err := errors.Join(p.in.send(q.encode()), p.in.send(own.toggleInto(newSketch(cells)).encode())); err != nil {
			return err
		}
		v, err := p.in.receiveVerdict()
		if err != nil {
			return err
		}
		p.progress.bytes.Add(uint64(8 * len(v.surplus)))
		if v.outcome == differenceFound {
			missing := float64(v.digest.records) - records + float64(len(v.surplus))
			p.differing.note(nth, max(0, missing+float64(len(v.surplus)))/records)
			return p.receiveDifference(ctx, q, w, own, v)
		}
		p.differing.note(nth, float64(cells)/records)
		cells = max(3*cells, cellsFor(math.Abs(float64(v.digest.records)-records)))
	}
	p.differing.note(nth, p.differing.get(nth)/2) // so that a sketch is tried again now and then
	q.salt = keyhash.Secret{}
	return p.fetch(ctx, q, w)
}

// receiveDifference writes the records that the source sends. With the last it removes the
// outdated ones that those have not replaced, if the digests show that nothing else differs.
func (p *pull) receiveDifference(ctx context.Context, q request, w *chunkWriter, own *listing, v verdict) error {
	numbers, _ := own.find(v.surplus)
	outdated, digest := make(map[string]struct{}, len(numbers)), own.digest
	for _, i := range numbers {
		key, _, _ := own.record(i)
		outdated[string(key)] = struct{}{}
		digest.remove(own.entries[i].recordHash)
	}
	return p.receiveChunks(ctx, q, w, func(c *db.Chunk, next cursor) error {
		for key, r := range c.Records {
			delete(outdated, string(key))
			digest.add(own.hashOf(key, r))
		}
		if next.phase == recordPhase && bytes.Equal(next.path, q.cursor.path) {
			return nil
		}
		if digest != v.digest {
			return fmt.Errorf("partition %d: %w", p.partition, errUnequal)
		}
		if w.compared != nil && !own.addAccounts(w.compared, numbers) {
			w.compared = nil
		}
		keys := make([][]byte, 0, len(outdated))
		for key := range outdated {
			keys = append(keys, []byte(key))
		}
		c.Remove(keys, func(key []byte) uint64 { return cluster.KeyHash(p.Secret, key) })
		return nil
	})
}
