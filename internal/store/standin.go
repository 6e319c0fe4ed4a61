package store

import (
	"context"
	"fmt"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/store/ids"
)

// A copy that cannot tell which ids it has lost may still be shown to have all that another has lost.
//
// Invariant: a settled id is not touched until it lapses. So one that a copy has at an index, and that has not lapsed
// at a later one, is in every copy there. If that cannot read it, it is among its losses. And if as many different ids
// of a fingerprint are found in that way as it has lost, then they are those. A copy that is further on shows nothing: its id may be a new one.

// loser is a copy that knows its losses.
type loser struct {
	peer   cluster.Process
	head   pieceHead // its last
	uptime engine.Uptime
	losses ids.Losses
}

// standIn finishes a partition if the other copies have each id that one has lost, and reports whether they do.
func (w *patchwork) standIn(ctx context.Context, l loser) (bool, error) {
	seen := map[string]bool{}
	if err := w.readIDs(ctx, l.peer, l.losses, func(_ pieceHead, key []byte, _ record) { seen[string(key)] = true }); err != nil {
		return false, err
	}
	var found []byte
	var hashes []uint64
	for _, peer := range w.heard { // what is found goes in under the loser's position, which vouches for no other history
		if peer == l.peer {
			continue
		}
		_ = w.readIDs(ctx, peer, l.losses, func(head pieceHead, key []byte, r record) { // what came before an error counts
			sameHistory := head.term < l.head.term || head.term == l.head.term && head.mark == l.head.mark
			if head.at <= l.head.at && sameHistory && isSettled(key, r.value) && !engine.Lapsed(key, r.value, l.uptime) && !seen[string(key)] {
				seen[string(key)] = true
				found, hashes = appendCargo(found, key, r), append(hashes, w.secret.Hash(key))
			}
		})
	}
	if !l.losses.Are(hashes) {
		return false, nil
	}
	return true, w.take(l.head, codec.NewReader(found))
}

// readIDs visits those of a copy's ids that have a fingerprint among some losses. It is sent all, even in a dry run.
func (w *patchwork) readIDs(ctx context.Context, peer cluster.Process, among ids.Losses, visit func(pieceHead, []byte, record)) error {
	in, err := w.dial(ctx, peer)
	if err != nil {
		return err
	}
	defer in.conn.Close()
	defer context.AfterFunc(ctx, func() { in.conn.Close() })()
	q := w.request
	q.patch, q.cursor = patchForReal, cursor{stage: idStage}
	for err = in.send(q.encode()); err == nil; {
		head, piece, err := in.receivePiece()
		if err != nil || head.next.stage == finished {
			return err
		}
		if head.partition != w.partition || head.at < w.since {
			return fmt.Errorf("it sent partition %d at index %d", head.partition, head.at)
		}
		for piece.Len() > 0 {
			key, r := readCargo(piece)
			if piece.Err() != nil {
				return piece.Err()
			}
			if among.MayHave(w.secret.Hash(key)) {
				visit(head, key, r)
			}
		}
	}
	return err
}
