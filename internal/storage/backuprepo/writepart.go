package backuprepo

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/posting/stored"
	"holdout/internal/storage/backupfile"
	"holdout/internal/trail"
)

const (
	// PieceBytes is how much an object holds before compression, unless one record or entry is larger.
	PieceBytes = 8 << 20
	// uploadsAtOnce is how many pieces of a partition are compressed and sent while the next is being filled.
	uploadsAtOnce = 2
	// paceBytes is how much is written between two pauses of a limited upload.
	paceBytes = 256 << 10
)

// A PartOrder says which partition to save, and what to build on.
type PartOrder struct {
	Partition cluster.Partition `json:"partition"`
	Base      *Base             `json:"base,omitempty"` // nil to write all of it
	// BytesPerSecond limits the new records, by their size before compression. Zero is no limit.
	BytesPerSecond int64 `json:"bytes_per_second,omitempty"`
}

// A SavedPart is the result of a PartOrder.
type SavedPart struct {
	Base
	Tally     schema.Tally `json:"tally"` // of the accounts, open holds and keys
	SentBytes int64        `json:"sent_bytes"`
}

// Records visits the lasting records of a partition, which must be sound.
// It may leave out those that belong to the history as of since, which is zero if all are needed.
type Records func(since engine.Times, visit backupfile.Visitor) error

var layerID = regexp.MustCompile(`^` + idPattern + `$`)

// WritePart saves a partition as of a moment. It uploads only the records that the base lacks.
func (r *Repository) WritePart(ctx context.Context, order PartOrder, at backupfile.Moment, records Records) (*SavedPart, error) {
	saved := &SavedPart{Base: Base{At: at, Keys: r.keys}}
	since, blocksUntil, known, err := r.inherit(ctx, order, saved)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	u := &upload{repository: r, order: order, began: time.Now()}
	u.sending, u.ctx = errgroup.WithContext(ctx)
	u.sending.SetLimit(uploadsAtOnce)
	history, state, prints := u.newLayer(), u.newLayer(), r.newFingerprinter()
	blocks, entries := &postingWriter{upload: u}, u.newLayer()
	err = records(since, func(key, value []byte) error {
		o := originOf(key, value)
		switch isBlock := key[0] == stored.BlockNamespace; {
		case trail.IsKey(key):
			return entries.addTrail(key, value, since)
		case o.inHistory(&since), isBlock && o.posting <= blocksUntil:
			return nil
		case o.inHistory(&at.Times) && isBlock && at.Format >= format.Fifth:
			return blocks.add(key, value, o)
		case o.inHistory(&at.Times):
			history.Lapses = max(history.Lapses, o.lapses)
			return history.add(key, value)
		case o.lapses == 0:
			saved.Tally.Count(key, value)
		}
		f := prints.of(key, value)
		if known != nil && known.keep(f) {
			return nil
		}
		state.fingerprints = append(state.fingerprints, f[:]...)
		return state.add(key, value)
	})
	if err != nil {
		failed := context.Cause(u.ctx) // an upload that failed is the reason why the reading stopped
		cancel()
		_ = u.sending.Wait()
		return nil, cmp.Or(failed, err)
	}
	history.flush()
	blocks.flush()
	entries.flush()
	state.flush()
	part := &saved.Part
	var outdated receipt
	if known != nil && known.outdated.count() > 0 {
		part.Outdated, part.OutdatedRecords = newID(), known.outdated.count()
		u.sendSealed(part.outdatedName(order.Partition), known.outdated, &outdated)
	}
	if err := u.sending.Wait(); err != nil {
		return nil, err
	}
	part.History, part.State, saved.SentBytes = entries.appendTo(blocks.appendTo(history.appendTo(part.History))), state.appendTo(part.State), u.sent.Load()
	part.OutdatedChecksum = outdated.checksum
	return saved, nil
}

// inherit gives a new part the layers of its base that are still of use. It returns
// the moment up to which those have all history, the last posting up to which they have the blocks, and the records of state that they have.
func (r *Repository) inherit(ctx context.Context, order PartOrder, saved *SavedPart) (since engine.Times, blocksUntil uint64, known *knownRecords, err error) {
	base := order.Base
	if base != nil && saved.At.Format >= format.Fifth && mayPassOnAGap(base.At, saved.At) {
		return since, 0, nil, ErrOldCommand
	}
	if base == nil || base.Keys != r.keys || !base.fits(saved.At) { // with other recipients, the old layers would need the old key for ever
		return since, 0, nil, nil
	}
	for _, l := range base.Part.layers() { // a store gets the base in a request, and makes names of objects from it
		if !layerID.MatchString(l.ID) || l.Objects < 1 || l.Objects > l.Records || l.Records > 1<<40 {
			return since, 0, nil, errors.New("the earlier snapshot to build on is malformed")
		}
	}
	kept := slices.DeleteFunc(slices.Clone(base.Part.History), func(l Layer) bool { return l.Lapses <= saved.At.PostingHorizon() })
	switch blocks := slices.DeleteFunc(slices.Clone(kept), hasNoRun); {
	case spareLayers(blocks) >= maxHistoryLayers:
	case len(kept)-len(blocks) < maxHistoryLayers:
		since, saved.Part.History = base.At.Times, kept
	case base.At.Format >= format.Fifth: // a prune may keep the postings for years, and would then keep both copies
		blocksUntil, saved.Part.History = base.At.Postings, blocks
	}
	if known, err = r.loadKnown(ctx, order.Partition, base.Part); known != nil {
		saved.Part.State = slices.Clone(base.Part.State)
	}
	return since, blocksUntil, known, err
}

// upload is the work of one WritePart.
type upload struct {
	repository *Repository
	order      PartOrder
	ctx        context.Context
	sending    *errgroup.Group
	sent       atomic.Int64

	began          time.Time
	written, paced int64
}

// A receipt sums up some objects as they were sent.
type receipt struct {
	mu       sync.Mutex
	bytes    int64
	checksum Checksum
}

// sendSealed adds the object to a receipt once it is sealed.
func (u *upload) sendSealed(name string, payload []byte, to *receipt) {
	u.sending.Go(func() error {
		sealed, err := u.repository.putSealed(u.ctx, name, payload)
		u.sent.Add(int64(len(sealed)))
		sum := objectChecksum(name, sealed)
		to.mu.Lock()
		defer to.mu.Unlock()
		to.bytes += int64(len(sealed))
		to.checksum.add(sum)
		return err
	})
}

func (u *upload) sendSigned(name string, content []byte) {
	u.sending.Go(func() error {
		signed := u.repository.sign(name, content)
		u.sent.Add(int64(len(signed)))
		return u.repository.put(u.ctx, name, signed)
	})
}

// pace waits until what has been written is within the order's limit.
func (u *upload) pace() {
	if u.paced = u.written; u.order.BytesPerSecond > 0 {
		due := time.Duration(float64(u.written) / float64(u.order.BytesPerSecond) * float64(time.Second))
		clock.Sleep(u.ctx, due-time.Since(u.began))
	}
}

// layerWriter fills the objects of one new layer.
type layerWriter struct {
	Layer
	upload       *upload
	piece        []byte
	fingerprints []byte // of the records in piece, if it is state
	sent         receipt
}

func (u *upload) newLayer() *layerWriter { return &layerWriter{Layer: Layer{ID: newID()}, upload: u} }

func (w *layerWriter) add(key, value []byte) error {
	if size := len(key) + len(value) + 16; cap(w.piece)-len(w.piece) < size { // append alone would copy a large piece five times over
		w.piece = slices.Grow(w.piece, max(size, min(3*len(w.piece), PieceBytes+size-len(w.piece))))
	}
	w.piece = codec.AppendBytes(codec.AppendBytes(w.piece, key), value)
	w.Records++
	u := w.upload
	if u.written += int64(len(key) + len(value)); len(w.piece) >= u.repository.limits.pieceBytes {
		w.flush()
	} else if u.written-u.paced >= paceBytes {
		u.pace()
	} else {
		return nil
	}
	return u.ctx.Err()
}

func (w *layerWriter) flush() {
	if len(w.piece) == 0 {
		return
	}
	p := w.upload.order.Partition
	if w.upload.sendSealed(w.objectName(p, w.Objects), w.piece, &w.sent); len(w.fingerprints) > 0 {
		w.upload.sendSigned(w.fingerprintsName(p, w.Objects), w.fingerprints)
	}
	w.Objects, w.piece, w.fingerprints = w.Objects+1, nil, nil
	w.upload.pace()
}

// appendTo adds the layer to a list, unless it is empty. Its uploads must have ended.
func (w *layerWriter) appendTo(layers []Layer) []Layer {
	if w.Bytes, w.Checksum = w.sent.bytes, w.sent.checksum; w.Records == 0 {
		return layers
	}
	return append(layers, w.Layer)
}
