// Package backupfile is a backup as it lies on disk: a folder with one file for each
// partition, and a manifest that is written last.
//
// The files know nothing of stores, Pebble or the cluster's layout, so any
// cluster can be filled from them. Each ends in a SHA-256 that the store worked
// out before the bytes left it. The manifest lists those, and the backup's id is
// the hash of the manifest. So the id vouches for every byte.
package backupfile

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/codec"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/keyhash"
	"holdout/internal/logpos"
)

// A file is a row of pairs, and then the SHA-256 of them all:
//
//	pair    = length of the key, length of the value, key, value
//	first   = magic; format, partition, position, time, any skew, uptime
//	others  = a record, in no particular order; a settled id may come twice
//	last    = both empty
const (
	magic       = "holdout backup"
	bufferBytes = 256 << 10
	// maxPairBytes is above any record, even the block of postings of the largest transaction. It keeps a damaged length from taking all memory.
	maxPairBytes = engine.MaxBytes
)

// Moment is the one position in the log that a backup shows.
type Moment struct {
	Format       format.Version `json:"format"` // the active one, which no record is beyond
	Term         logpos.Term    `json:"term"`
	Index        logpos.Index   `json:"index"`
	Mark         logpos.Mark    `json:"mark,omitzero"`
	engine.Times                // a restored cluster goes on from these
	Writes       uint64         `json:"writes"` // client writes up to here
}

func head(p cluster.Partition, at Moment) []byte {
	b := append(codec.AppendUint(nil, at.Format), byte(p))
	b = codec.AppendUint(codec.AppendUint(b, at.Term), at.Index)
	return logclock.AppendTimes(b, at.Times)
}

// Writer makes the file of one partition.
type Writer struct {
	to       io.Writer
	sum      hash.Hash
	buffered *bufio.Writer
	lengths  []byte
}

// NewWriter begins a file.
func NewWriter(to io.Writer, p cluster.Partition, at Moment) *Writer {
	w := &Writer{to: to, sum: sha256.New()}
	w.buffered = bufio.NewWriterSize(io.MultiWriter(w.sum, to), bufferBytes)
	_ = w.Add([]byte(magic), head(p, at)) // it only fills the buffer
	return w
}

// Add writes a record.
func (w *Writer) Add(key, value []byte) error {
	w.lengths = codec.AppendUint(codec.AppendUint(w.lengths[:0], len(key)), len(value))
	w.buffered.Write(w.lengths)
	w.buffered.Write(key)
	_, err := w.buffered.Write(value) // the buffer keeps its first error
	return err
}

// Finish ends the file. One that lacks this is refused.
func (w *Writer) Finish() error {
	if err := errors.Join(w.Add(nil, nil), w.buffered.Flush()); err != nil {
		return err
	}
	_, err := w.to.Write(w.sum.Sum(nil))
	return err
}

// File describes the file of a partition.
type File struct {
	Bytes  int64  `json:"bytes"`
	SHA256 string `json:"sha256"` // of all but its last 32 bytes, which repeat it
}

// Visitor takes a record, which is valid only during the call. It is sound, but
// it is known to be the record that was written only once the whole file is read.
type Visitor func(key, value []byte) error

var errCutShort = errors.New("it is cut short")

// Read goes through a file, which must be of this partition and moment.
func Read(from io.Reader, secret keyhash.Secret, p cluster.Partition, at Moment, visit Visitor) (File, error) {
	r := reader{from: bufio.NewReaderSize(from, bufferBytes), sum: sha256.New()}
	if err := r.begin(p, at); err != nil {
		return File{}, err
	}
	for {
		key, value, err := r.pair()
		switch {
		case err != nil:
			return File{}, err
		case len(key)+len(value) == 0:
			return r.finish()
		case !schema.Sound(key, value) || !schema.Lasting(key, value, at.Times) || cluster.PartitionOf(secret, key) != p:
			return File{}, fmt.Errorf("it is damaged: what ends at byte %d is no record of partition %d", r.bytes, p)
		}
		if err := visit(key, value); err != nil {
			return File{}, err
		}
	}
}

type reader struct {
	from  *bufio.Reader
	sum   hash.Hash
	bytes int64
	space []byte
}

func (r *reader) begin(p cluster.Partition, at Moment) error {
	key, value, err := r.pair()
	if err != nil {
		return err
	}
	if string(key) != magic {
		return errors.New("it is damaged, or no file of a backup")
	}
	if err := format.Check(format.Version(codec.NewReader(value).Uint())); err != nil {
		return err
	}
	if !bytes.Equal(value, head(p, at)) {
		return errors.New("it is damaged, or of another partition or backup")
	}
	return nil
}

func (r *reader) pair() (key, value []byte, err error) {
	ahead, err := r.from.Peek(2 * binary.MaxVarintLen64) // the checksum is still to come
	if err != nil {
		return nil, nil, explainEnd(err)
	}
	lengths := codec.NewReader(ahead)
	keyBytes, valueBytes := lengths.Uint(), lengths.Uint()
	if lengths.Err() != nil || max(keyBytes, valueBytes) > maxPairBytes {
		return nil, nil, fmt.Errorf("it is damaged at byte %d", r.bytes)
	}
	start := len(ahead) - lengths.Len()
	size := start + int(keyBytes+valueBytes)
	r.space = slices.Grow(r.space[:0], size)[:size]
	if _, err := io.ReadFull(r.from, r.space); err != nil {
		return nil, nil, explainEnd(err)
	}
	r.sum.Write(r.space)
	r.bytes += int64(size)
	return r.space[start:][:keyBytes], r.space[start:][keyBytes:], nil
}

func (r *reader) finish() (File, error) {
	rest, err := io.ReadAll(io.LimitReader(r.from, sha256.Size+1))
	switch {
	case err != nil:
		return File{}, explainEnd(err)
	case len(rest) < sha256.Size:
		return File{}, errCutShort
	case !bytes.Equal(rest, r.sum.Sum(nil)):
		return File{}, errors.New("it is damaged: it fails its checksum")
	}
	return File{Bytes: r.bytes + sha256.Size, SHA256: hex.EncodeToString(rest)}, nil
}

func explainEnd(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return errCutShort
	}
	return err
}
