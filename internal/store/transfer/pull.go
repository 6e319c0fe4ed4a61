package transfer

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/codec"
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
	began         time.Duration
	cancel        context.CancelFunc
	receivedBytes atomic.Uint64 // by this pull

	// The scheduler's, before and after the pull runs.
	in    *stream // nil if it must be dialled
	state received
	err   error
}

func (p *pull) run(ctx context.Context) (err error) {
	q := request{pull: true, partition: p.partition, since: p.since, move: p.move, cursor: p.state.cursor}
	take := p.chunkWriter(ctx)
	if p.copies != nil {
		if err := p.provePatch(ctx, q, p.copies); err != nil {
			return err
		}
		q.patch = patchForReal
		return (&patchJob{Peers: p.Peers, request: q, copies: p.copies, take: take}).run(ctx)
	}
	if p.in == nil {
		if p.in, err = p.dial(ctx, p.peer); err != nil {
			return err
		}
	}
	conn := p.in.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if err := p.in.send(q.encode()); err != nil {
		return err
	}
	for {
		head, chunk, err := p.in.receiveChunk()
		if err == nil {
			err = take(head, chunk)
		}
		if err != nil || head.next.phase == finished {
			return err
		}
	}
}

// chunkWriter gives the function that writes the chunks of this pull.
func (p *pull) chunkWriter(ctx context.Context) func(chunkHead, *codec.Reader) error {
	var c db.Chunk
	sealed, sealedAt := p.state, p.Clock.Monotonic()
	// The pull before this one may have broken off with ids that no seal has covered yet.
	inherited := p.state.phase.sendsDataset()
	return func(head chunkHead, chunk *codec.Reader) error {
		size := uint64(chunk.Len())
		if err := p.unpack(ctx, head, chunk, &c); err != nil {
			return err
		}
		next := received{cursor: head.next, exactFrom: max(p.state.exactFrom, head.at), bytes: p.state.bytes + size}
		// A seal costs a sync, which chunks without ids can do without.
		seal := inherited || next.phase == finished || p.Clock.Monotonic()-sealedAt >= p.Tuning.FlushEvery/2
		if seal || next.phase == recordPhase {
			sealed, sealedAt = next, p.Clock.Monotonic()
		}
		sealed.exactFrom = next.exactFrom
		if err := p.into.Ingest(p.partition, p.incarnation, c, sealed.progress(), seal && next.phase != recordPhase); err != nil {
			return err
		}
		p.state, inherited = next, false
		p.receivedBytes.Add(size)
		p.progress.bytes.Add(size)
		return nil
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
func (p *pull) unpack(ctx context.Context, head chunkHead, chunk *codec.Reader, c *db.Chunk) error {
	if head.partition != p.partition || head.at < p.since {
		return fmt.Errorf("asked for partition %d from index %d on, and got %d at %d", p.partition, p.since, head.partition, head.at)
	}
	if p.move && !p.inflow.pass(ctx, chunk.Len(), p.own.moveRate) {
		return ctx.Err()
	}
	if err := decodeChunk(c, chunk, p.into.Secret, p.partition); err != nil {
		return err
	}
	for c.TouchesPebble() && p.into.MustDelayCopies() {
		if !clock.Sleep(ctx, storeconf.PollEvery) {
			return ctx.Err()
		}
	}
	return p.into.CheckChunkPosition(head.position())
}
