package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/transport"
	"holdout/internal/voting"
)

// A copy is a conversation over one stream:
//
//	->  request   which partitions, and from what index at least
//	<-  offer     a refusal, or the source's mark
//	<-  piece...  unless the request was only a question: each partition in turn
//
// Each frame is a length, a checksum and a body. The checksum runs on from
// frame to frame, so that a missing frame is noticed like a changed one.
const (
	frameHeadBytes = 8
	// writeStepBytes is little enough to pass the slowest link within a deadline.
	writeStepBytes = 32 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errChecksum = errors.New("the stream fails its checksum")
)

// stream gives up when the peer has moved no bytes for its patience.
type stream struct {
	conn           net.Conn
	patience       time.Duration
	sent, received uint32
	body           bytes.Buffer
}

func (s *stream) send(body []byte) error {
	s.sent = crc32.Update(s.sent, castagnoli, body)
	head := binary.BigEndian.AppendUint32(make([]byte, 0, frameHeadBytes), uint32(len(body)))
	parts := net.Buffers{binary.BigEndian.AppendUint32(head, s.sent)}
	for len(parts) > 0 || len(body) > 0 {
		step := min(len(body), writeStepBytes)
		parts, body = append(parts, body[:step]), body[step:]
		if err := s.conn.SetWriteDeadline(time.Now().Add(s.patience)); err != nil {
			return err
		}
		if _, err := parts.WriteTo(s.conn); err != nil {
			return err
		}
		parts = nil
	}
	return nil
}

func (s *stream) Read(b []byte) (int, error) {
	if err := s.conn.SetReadDeadline(time.Now().Add(s.patience)); err != nil {
		return 0, err
	}
	return s.conn.Read(b)
}

// receive reads a frame, which is valid until the next.
func (s *stream) receive() (*codec.Reader, error) {
	var head [frameHeadBytes]byte
	if _, err := io.ReadFull(s, head[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(head[:])
	if size > transport.MaxFrameBytes {
		return nil, fmt.Errorf("a frame claims %d bytes", size)
	}
	s.body.Reset() // it grows only as bytes arrive
	if _, err := io.CopyN(&s.body, s, int64(size)); err != nil {
		return nil, err
	}
	s.received = crc32.Update(s.received, castagnoli, s.body.Bytes())
	if s.received != binary.BigEndian.Uint32(head[4:]) {
		return nil, errChecksum
	}
	return codec.NewReader(s.body.Bytes()), nil
}

type copyRequest struct {
	partitions cluster.PartitionSet
	atLeast    voting.Index
	askOnly    bool
}

func (q copyRequest) encode() []byte {
	return codec.AppendBool(codec.AppendUint(q.partitions.Append(nil), q.atLeast), q.askOnly)
}

func decodeRequest(r *codec.Reader) (copyRequest, error) {
	q := copyRequest{partitions: cluster.ReadPartitionSet(r), atLeast: voting.Index(r.Uint()), askOnly: r.Bool()}
	return q, r.Finish()
}

func encodeOffer(at mark, refusal error) []byte {
	if refusal != nil {
		return codec.AppendBytes(at.append(nil), refusal.Error())
	}
	return codec.AppendBytes(at.append(nil), "")
}

func decodeOffer(r *codec.Reader) (mark, error) {
	at, refusal := readMark(r), r.Text()
	if refusal != "" {
		return mark{}, errors.New(refusal)
	}
	return at, r.Finish()
}

// pieceHead starts a piece of a partition. Records follow to the end of the
// frame; the last piece of a partition has none.
type pieceHead struct {
	partition cluster.Partition
	at        voting.Index // the same for all pieces of the partition
}

func (h pieceHead) append(b []byte) []byte {
	return codec.AppendUint(append(b, byte(h.partition)), h.at)
}

func readPieceHead(r *codec.Reader) pieceHead {
	return pieceHead{partition: cluster.Partition(r.Byte()), at: voting.Index(r.Uint())}
}
