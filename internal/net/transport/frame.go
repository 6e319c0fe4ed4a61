package transport

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"
	"math"

	"holdout/internal/format"
)

// MaxFrameBytes is the size of the largest frame.
const MaxFrameBytes = 256 << 20

// A frame's header is its length, its checksum, and a checksum of those two.
// Without the last, a damaged length would swallow the frames after it.
const headerBytes = 12

const (
	// pulseLength, in a header, marks a sign of life with nothing behind it.
	// In the place of a checksum it has the sender's active format.
	pulseLength = math.MaxUint32
	// A frame's buffer starts at no more than firstChunkBytes and grows by
	// chunkGrowth when it is full, so a length alone cannot claim much memory.
	firstChunkBytes = 256 << 10
	chunkGrowth     = 4
	// bufferBytes is the most that small frames share one system call.
	bufferBytes = 64 << 10
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	errBadFrame = errors.New("damaged or oversized frame")
)

func checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

func appendHeader(b []byte, length, sum uint32) []byte {
	b = binary.LittleEndian.AppendUint32(b, length)
	b = binary.LittleEndian.AppendUint32(b, sum)
	return binary.LittleEndian.AppendUint32(b, checksum(b[len(b)-8:]))
}

func pulse(active format.Version) []byte { return appendHeader(nil, pulseLength, uint32(active)) }

// readPulse reads a pulse, which must come next, and returns the format that it names.
func readPulse(r io.Reader) (format.Version, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, err
	}
	active := format.Version(binary.LittleEndian.Uint32(header[4:]))
	if !bytes.Equal(header[:], pulse(active)) {
		return 0, errBadFrame
	}
	return active, nil
}

func appendHeaderOf(b, frame []byte) []byte {
	return appendHeader(b, uint32(len(frame)), checksum(frame))
}

// frameReader reads frames of up to maxBytes, and nothing beyond them.
type frameReader struct {
	from     io.Reader
	maxBytes uint32
	header   [headerBytes]byte
	onPulse  func(active format.Version) error // may be nil
	onFirst  func()                            // before the first frame is read; may be nil
}

// next returns the next frame, passing over pulses.
func (r *frameReader) next() ([]byte, error) {
	for {
		if _, err := io.ReadFull(r.from, r.header[:]); err != nil {
			return nil, err
		}
		length := binary.LittleEndian.Uint32(r.header[:])
		switch {
		case binary.LittleEndian.Uint32(r.header[8:]) != checksum(r.header[:8]):
			return nil, errBadFrame
		case length == pulseLength:
			if r.onPulse != nil {
				if err := r.onPulse(format.Version(binary.LittleEndian.Uint32(r.header[4:]))); err != nil {
					return nil, err
				}
			}
			continue
		case length > r.maxBytes:
			return nil, errBadFrame
		}
		if r.onFirst != nil {
			r.onFirst()
			r.onFirst = nil
		}
		frame, err := readGrowing(r.from, int(length))
		if err != nil {
			return nil, err
		}
		if binary.LittleEndian.Uint32(r.header[4:]) != checksum(frame) {
			return nil, errBadFrame
		}
		return frame, nil
	}
}

func readGrowing(r io.Reader, length int) ([]byte, error) {
	buf := make([]byte, min(length, firstChunkBytes))
	for have := 0; ; {
		if _, err := io.ReadFull(r, buf[have:]); err != nil {
			return nil, err
		}
		if have = len(buf); have == length {
			return buf, nil
		}
		grown := make([]byte, min(length, have*chunkGrowth))
		copy(grown, buf)
		buf = grown
	}
}

func writeFrame(w io.Writer, frame []byte) error {
	_, err := w.Write(append(appendHeaderOf(nil, frame), frame...))
	return err
}
