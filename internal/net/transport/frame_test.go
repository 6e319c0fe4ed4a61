package transport

import (
	"bytes"
	"errors"
	"io"
	"runtime"
	"slices"
	"testing"

	"holdout/internal/format"
)

func framed(text string) []byte { return append(appendHeaderOf(nil, []byte(text)), text...) }

func firstFrame(b []byte) ([]byte, error) {
	return (&frameReader{from: bytes.NewReader(b), maxBytes: MaxFrameBytes}).next()
}

func TestEveryFlippedBitIsCaught(t *testing.T) {
	good := slices.Concat(pulse(format.First), framed("payload"))
	if frame, err := firstFrame(good); err != nil || string(frame) != "payload" {
		t.Fatalf("got %q, error %v", frame, err)
	}
	for bit := range 8 * len(good) {
		bad := slices.Clone(good)
		bad[bit/8] ^= 1 << (bit % 8)
		if _, err := firstFrame(bad); !errors.Is(err, errBadFrame) {
			t.Fatalf("flipping bit %d gave %v", bit, err)
		}
	}
}

func TestALengthAloneClaimsLittleMemory(t *testing.T) {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := firstFrame(append(appendHeader(nil, MaxFrameBytes, 0), "a few bytes"...))
	runtime.ReadMemStats(&after)
	if taken := after.TotalAlloc - before.TotalAlloc; err == nil || taken > 4*firstChunkBytes {
		t.Fatalf("%d bytes were allocated, error %v", taken, err)
	}
}

func FuzzGreeting(f *testing.F) {
	body := hello{format.First, format.Newest, "id", ash, chi, Bulk, 0, "", 0}.encode()
	f.Add(body)
	f.Add(slices.Concat([]byte(magic), framed(string(body))))
	f.Fuzz(func(t *testing.T, b []byte) {
		if body, err := readGreeting(bytes.NewReader(b)); err == nil && len(body) > maxGreetingBytes {
			t.Fatalf("a greeting of %d bytes", len(body))
		}
		if h, err := decodeHello(b); err == nil {
			if again, err := decodeHello(h.encode()); err != nil || again != h {
				t.Fatalf("%+v came back as %+v, error %v", h, again, err)
			}
		}
	})
}

// FuzzFrames puts any bytes behind a header whose own checksum is right.
func FuzzFrames(f *testing.F) {
	f.Add(uint32(1), []byte{7})
	f.Add(uint32(pulseLength), slices.Concat(pulse(format.First), framed("one"), framed("")))
	f.Fuzz(func(t *testing.T, length uint32, rest []byte) {
		b := append(appendHeader(nil, length, checksum(rest[:min(int(length), len(rest))])), rest...)
		frames := &frameReader{from: bytes.NewReader(b), maxBytes: MaxFrameBytes}
		for frame, err := frames.next(); err == nil; frame, err = frames.next() {
			if !bytes.Contains(b, framed(string(frame))) {
				t.Fatalf("%x is a frame that was never sent", frame)
			}
		}
		swapVersions(io.Discard, &frameReader{from: bytes.NewReader(b), maxBytes: maxLayoutBytes}, 1, news{})
	})
}
