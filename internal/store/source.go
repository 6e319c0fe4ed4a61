package store

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/wire"
)

const (
	maxCopiesSent = 4
	pieceBytes    = 256 << 10
	// sourcePatience multiplies the time after which a source counts as stalled.
	// A receiver may rightly stop reading for longer, while its Pebble compacts.
	sourcePatience = 6
)

var errBusy = errors.New("it is sending all the copies that it can")

// sendCopy serves one stream of a store that is copying.
func (s *Server) sendCopy(from cluster.Process, conn net.Conn) {
	if !wire.MayStream(from, s.self) {
		s.log.Warn("refused a stream: its role may not copy a store", "from", from)
		return
	}
	if err := s.converse(&stream{conn: conn, patience: sourcePatience * s.tuning.copyStall}); err != nil {
		s.log.Debug("a copy ended early", "to", from, "error", err)
	}
}

func (s *Server) converse(out *stream) error {
	in, err := out.receive()
	if err != nil {
		return err
	}
	request, err := decodeRequest(in)
	if err != nil {
		return err
	}
	select {
	case s.sending <- struct{}{}:
		defer func() { <-s.sending }()
	default:
		if !request.askOnly {
			return out.send(encodeOffer(mark{}, errBusy))
		}
	}
	r, refusal := s.sourceFor(request)
	if refusal != nil {
		return out.send(encodeOffer(mark{}, refusal))
	}
	if err := out.send(encodeOffer(r.applied(), nil)); err != nil || request.askOnly {
		return err
	}

	defer context.AfterFunc(r.closing, func() { out.conn.Close() })()
	for p := range request.partitions.All() {
		if err := r.sendPartition(out, p); err != nil {
			return err
		}
	}
	return nil
}

// sourceFor gives the replica if it can meet a request. Sites are a little apart
// in the log, so it waits a moment for an index that it has not reached.
func (s *Server) sourceFor(request copyRequest) (*replica, error) {
	for p := range request.partitions.Without(s.owned).All() {
		return nil, errNotOwned(p)
	}
	deadline := s.clock.Monotonic() + s.tuning.fetchWait
	for {
		r, err := s.serving()
		if err != nil {
			return nil, err
		}
		at := r.applied().Index
		if at >= request.atLeast {
			return r, nil
		}
		if s.clock.Monotonic() >= deadline {
			return nil, fmt.Errorf("it is at index %d, behind %d", at, request.atLeast)
		}
		if !rest(r.closing, 10*time.Millisecond) {
			return nil, errClosing
		}
	}
}

// sendPartition takes a view for each partition, not one for the whole copy,
// which would pin every file that compaction replaces meanwhile.
func (r *replica) sendPartition(out *stream, p cluster.Partition) error {
	if err := r.condemned(); err != nil {
		return err
	}
	v, err := r.view(latest)
	if err != nil {
		return err
	}
	defer v.close()

	piece := pieceHead{p, v.at.Index}.append(nil)
	headBytes := len(piece)
	var sendErr error
	records, sentAt := 0, r.clock.Monotonic()
	overdue := func() bool { // cold ids can take longer to fill a piece than the receiver waits
		records++
		return records%64 == 0 && r.clock.Monotonic()-sentAt >= r.tuning.copyStall/4
	}
	err = v.walkPartition(p, func(key []byte, found record) bool {
		piece = codec.AppendBytes(codec.AppendInt(codec.AppendBytes(piece, key), found.due), found.value)
		if len(piece) >= pieceBytes || overdue() {
			sendErr, piece = out.send(piece), piece[:headBytes]
			sentAt = r.clock.Monotonic()
		}
		return sendErr == nil
	})
	if err = errors.Join(err, sendErr); err == nil && len(piece) > headBytes {
		err = out.send(piece)
	}
	if err != nil {
		return err
	}
	return out.send(piece[:headBytes])
}
