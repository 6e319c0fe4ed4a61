package transfer

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/db"
	"holdout/internal/store/storeconf"
)

// pull is the fetching of the rest of one partition from one source.
type pull struct {
	*Receiver
	into          *db.DB
	source        *source // the scheduler's
	peer          cluster.Process
	copies        []cluster.Process // instead, to patch it together from
	partition     cluster.Partition
	incarnation   uint32
	since         logpos.Index
	move          bool
	inherited     bool         // the database has the partition as of an earlier position
	after         engine.Times // of that position
	keptAt        logpos.Index // see request
	need          need
	awaitsTurn    bool // the source was supplying another site when it was last asked
	began         time.Duration
	cancel        context.CancelFunc
	receivedBytes atomic.Uint64 // by this pull
	answered      atomic.Bool   // some chunk has come
	listed        int           // inherited records that it has compared

	// The scheduler's, before and after the pull runs.
	in     *stream // nil if it must be dialled
	state  received
	oldIDs idComparison
	err    error
}

func (p *pull) run(ctx context.Context) (err error) {
	q := request{pull: true, partition: p.partition, since: p.since, move: p.move, cursor: p.state.cursor, after: p.after, need: p.need, keptAt: p.keptAt}
	w := p.newChunkWriter()
	defer chunks.Put(w.chunk)
	if p.inherited && p.state.phase == recordPhase && (p.copies != nil || p.keptAt != 0) {
		// These compare no ranges, but only a listing enters the inherited records into the expiry index again.
		if err := p.into.ListInherited(p.partition, p.state.path, func(_, _ []byte, _ db.Record) bool { return ctx.Err() == nil }); err != nil || ctx.Err() != nil {
			return cmp.Or(err, ctx.Err())
		}
	}
	if p.copies != nil {
		q.forHeir = p.mayCompleteWith(p.inherited, p.oldIDs)
		if p.oldIDs == idsDiffer {
			q.after = engine.Times{}
		}
		if err := p.provePatch(ctx, q, p.copies, p.into); err != nil {
			return err
		}
		q.patch = patchForReal
		take := func(head chunkHead, chunk *codec.Reader) error { return w.write(ctx, head, chunk, p.replaceRange) }
		return (&patchJob{Peers: p.Peers, request: q, copies: p.copies, heir: p.into, take: take}).run(ctx)
	}
	if p.in == nil {
		if p.in, err = p.dial(ctx, p.peer); err != nil {
			return err
		}
	}
	conn := p.in.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if p.inherited && p.keptAt == 0 && p.oldIDs == idsUncompared {
		if p.oldIDs, err = p.compareOldIDs(ctx, q); err != nil {
			return err
		}
		if p.oldIDs == idsDiffer && p.state.phase != recordPhase { // before a restart, old ids may have been passed over
			p.state.cursor = cursor{phase: firstDatasetPhase}
			q.cursor, w.sealed = p.state.cursor, p.state
		}
	}
	if p.oldIDs == idsDiffer {
		q.after = engine.Times{}
	}
	if !p.inherited || p.keptAt != 0 || p.state.phase != recordPhase {
		return p.fetch(ctx, q, w)
	}
	w.compared = comparisons.Get().(*db.ComparedAccounts)
	defer comparisons.Put(w.compared)
	for w.compared.Reset(); err == nil && q.cursor.phase == recordPhase; q.cursor = p.state.cursor {
		err = p.catchUpRange(ctx, q, w)
	}
	return err
}

// fetch asks for all the records that a request covers.
func (p *pull) fetch(ctx context.Context, q request, w *chunkWriter) error {
	if err := p.in.send(q.encode()); err != nil {
		return err
	}
	return p.receiveChunks(ctx, q, w, p.replaceRange)
}

func (p *pull) receiveChunks(ctx context.Context, q request, w *chunkWriter, complete completer) error {
	for {
		head, chunk, err := p.in.receiveChunk()
		if err == nil {
			err = w.write(ctx, head, chunk, complete)
		}
		if err != nil || q.isMetAt(head.next) {
			return err
		}
	}
}

// A completer tells a chunk of an inherited partition which records are outdated. The chunk moves the cursor to next.
type completer func(c *db.Chunk, next cursor) error

// replaceRange is the completer for a chunk that has all of the source's records up to its cursor.
func (p *pull) replaceRange(c *db.Chunk, next cursor) error {
	r, moved := p.rangeUpTo(next)
	if !moved {
		return nil
	}
	if p.keptAt != 0 {
		c.KeepClientsRecords()
	}
	return c.Replaces(r)
}

// rangeUpTo is the records that the cursor passes on its way to next, in the phase of the records.
func (p *pull) rangeUpTo(next cursor) (r db.Range, moved bool) {
	r = db.Range{Partition: p.partition, Low: p.state.path}
	if next.phase != recordPhase {
		return r, true
	}
	r.High = next.path
	return r, !bytes.Equal(r.Low, r.High)
}

// A chunkWriter writes the chunks of one pull.
type chunkWriter struct {
	*pull
	chunk    *db.Chunk
	sealed   received // the progress that a crash may leave
	sealedAt time.Duration
	mustSeal bool
	lags     bool                 // accounts have come since sealed
	seals    uint64               // the database's count, just after the last chunk
	compared *db.ComparedAccounts // the source's since the cursor last moved, or nil if they are not all known
}

// These keep their memory from one partition to the next.
var (
	chunks      = sync.Pool{New: func() any { return new(db.Chunk) }}
	comparisons = sync.Pool{New: func() any { return new(db.ComparedAccounts) }}
)

// newChunkWriter allows for an earlier pull that broke off with accounts or ids that have not been synced.
func (p *pull) newChunkWriter() *chunkWriter {
	return &chunkWriter{pull: p, chunk: chunks.Get().(*db.Chunk), sealed: p.state, sealedAt: p.Clock.Monotonic(), seals: p.into.Seals(), mustSeal: p.state.phase.sendsDataset() || len(p.state.path) > 0}
}

func (w *chunkWriter) write(ctx context.Context, head chunkHead, chunk *codec.Reader, complete completer) error {
	size := uint64(chunk.Len())
	if err := w.unpack(ctx, head, chunk, w.chunk, complete); err != nil {
		return err
	}
	next := received{cursor: head.next, exactFrom: max(w.state.exactFrom, head.at), bytes: w.state.bytes + size}
	seal := w.advanceSealed(next)
	if err := w.into.Ingest(w.partition, w.incarnation, *w.chunk, w.sealed.progress(next), seal); err != nil {
		return err
	}
	w.seals = w.into.Seals()
	w.cacheAccounts(head)
	w.state, w.mustSeal = next, false
	w.answered.Store(true)
	w.receivedBytes.Add(size)
	w.progress.bytes.Add(size)
	return nil
}

// advanceSealed decides which progress is saved with the next chunk, and whether that must be sealed.
//
// A seal syncs files under the lock that the log's writes and all other streams need. So a stream forces one only if
// nobody else has for a while. Records that only Pebble keeps need none, unless they follow accounts that do.
func (w *chunkWriter) advanceSealed(next received) (seal bool) {
	now := w.Clock.Monotonic()
	if w.into.Seals() != w.seals {
		w.sealed, w.sealedAt, w.lags = w.state, now, false
	}
	seal, w.lags = w.mustSeal || now-w.sealedAt >= w.Tuning.FlushEvery/2, w.lags || w.chunk.HasAccounts()
	if seal || next.phase == recordPhase && !w.lags {
		w.sealed, w.sealedAt, w.lags = next, now, false
	}
	w.sealed.exactFrom = next.exactFrom
	return seal
}

// cacheAccounts follows the ingestion of a chunk, and comes before the cursor moves.
func (w *chunkWriter) cacheAccounts(head chunkHead) {
	if w.compared == nil || w.state.phase != recordPhase {
		return
	}
	for key, r := range w.chunk.Records {
		w.compared.Add(key, r)
	}
	if r, moved := w.rangeUpTo(head.next); moved {
		w.into.CacheCompared(r, w.incarnation, head.at, w.compared)
	}
}

func (p *pull) hangUp() {
	if p.in != nil {
		p.in.conn.Close()
	}
}

func (p *pull) bytesPerSecond(now time.Duration) float64 {
	return float64(p.receivedBytes.Load()) / max(now-p.began, time.Millisecond).Seconds()
}

// unpack reads a chunk, and waits until it may be written.
func (p *pull) unpack(ctx context.Context, head chunkHead, chunk *codec.Reader, c *db.Chunk, complete completer) error {
	if head.partition != p.partition || head.at < p.since {
		return fmt.Errorf("asked for partition %d from index %d on, and got %d at %d", p.partition, p.since, head.partition, head.at)
	}
	if p.move && !p.inflow.pass(ctx, chunk.Len(), p.own.moveRate) {
		return ctx.Err()
	}
	if err := decodeChunk(c, chunk, p.into.Secret, p.partition); err != nil {
		return err
	}
	if p.copies == nil { // a damaged copy may leave out its later tables
		c.ExactAt(head.at)
	}
	if p.inherited && p.state.phase == recordPhase {
		if err := complete(c, head.next); err != nil {
			return err
		}
	}
	for p.into.LacksRoom() || c.TouchesPebble() && p.into.MustDelayCopies() {
		if !clock.Sleep(ctx, storeconf.PollEvery) {
			return ctx.Err()
		}
	}
	return p.into.CheckChunkPosition(head.position())
}
