package pace

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The runs come 50 times as fast as a calm merge reads them.
func TestAMergeIsCalmUntilOthersWaitAndThenKeepsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mergeBytes = 64 << 20
		for _, inflow := range []float64{0, 50 * calmBytesPerSecond} {
			began, done, worst := time.Now(), 0, 0.0
			p := NewPacer(t.Context(), func() float64 {
				waiting := max(0, time.Since(began).Seconds()*inflow-float64(done)) / mergeBytes
				worst = max(worst, waiting)
				return waiting
			})
			for ; done < 100*mergeBytes; done += pieceBytes / 4 {
				if _, err := p.Step(pieceBytes / 4); err != nil {
					t.Fatal(err)
				}
			}
			if rate, want := float64(done)/time.Since(began).Seconds(), max(inflow, calmBytesPerSecond); rate < 0.95*want || rate > 1.01*want || worst > 1.5 {
				t.Errorf("it went at %.0f bytes a second, want %.0f, and %.1f merges waited", rate, want, worst)
			}
		}
	})
}

func TestAMergeMakesUpNoLostTimeAndEndsWithItsStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		closing, cancel := context.WithCancel(t.Context())
		p := NewPacer(closing, func() float64 { return 0 })
		time.Sleep(time.Hour)
		began := time.Now()
		for range 1 + calmBytesPerSecond/pieceBytes {
			_, _ = p.Step(pieceBytes)
		}
		if took := time.Since(began); took != time.Second {
			t.Errorf("a second's work took %v", took)
		}
		cancel()
		if _, err := p.Step(pieceBytes); err == nil {
			t.Error("it goes on")
		}
	})
}

func TestAFileIsHandedToTheDiskAfterEachPiece(t *testing.T) {
	disk, failure := vfs.NewMem(), error(nil)
	var handedAt []int64
	watched := errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpFileSyncTo {
			return nil
		}
		info, _ := disk.Stat("file")
		handedAt = append(handedAt, info.Size())
		return failure
	}))
	file, err := Files(watched, "").Create("file", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	var want []byte
	for i, size := range []int{10, 0, pieceBytes - 10, 1, 3 * pieceBytes} {
		data := bytes.Repeat([]byte{byte(i)}, size)
		want = append(want, data...)
		if n, err := file.Write(data); n != size || err != nil {
			t.Fatalf("it wrote %d bytes of %d: %v", n, size, err)
		}
	}
	if !slices.Equal(handedAt, []int64{pieceBytes, 2 * pieceBytes, 3 * pieceBytes, 4 * pieceBytes}) {
		t.Errorf("it was handed over at the sizes %v", handedAt)
	}
	reader, _ := disk.Open("file")
	if got, _ := io.ReadAll(reader); !bytes.Equal(got, want) {
		t.Error("the file has other bytes")
	}
	failure = syscall.EIO // a later sync would not report it again
	if _, err := file.Write(make([]byte, pieceBytes)); !errors.Is(err, syscall.EIO) {
		t.Errorf("a failure of the disk gave %v", err)
	}
}
