package blockio

import (
	"bytes"
	"errors"
	"slices"
	"syscall"
	"testing"
)

// badBlock is a file of ones, whose second block fails every read that touches it.
type badBlock struct{ err error }

func (f badBlock) ReadAt(b []byte, offset int64) (int, error) {
	if offset < 2*BlockBytes && offset+int64(len(b)) > BlockBytes {
		return 0, f.err
	}
	return copy(b, bytes.Repeat([]byte{1}, len(b))), nil
}

func TestAnUnreadableBlockCostsOnlyItself(t *testing.T) {
	const offset = 100
	want := bytes.Repeat([]byte{1}, 3*BlockBytes)
	clear(want[BlockBytes-offset:][:BlockBytes])
	for _, errno := range []error{syscall.EIO, syscall.EBADMSG} {
		got := bytes.Repeat([]byte{2}, len(want))
		unreadable, err := ReadAt(badBlock{errno}, got, offset)
		if err != nil || !slices.Equal(unreadable, []int64{BlockBytes}) || !bytes.Equal(got, want) {
			t.Errorf("with %v, the blocks at %v are unreadable; error %v", errno, unreadable, err)
		}
	}
}

func TestAnErrorOfUnknownCauseIsNotDamage(t *testing.T) {
	for _, cause := range []error{syscall.ENOMEM, errors.New("a bug")} {
		if unreadable, err := ReadAt(badBlock{cause}, make([]byte, 3*BlockBytes), 0); !errors.Is(err, cause) || unreadable != nil {
			t.Errorf("with %v, the blocks at %v are unreadable; error %v", cause, unreadable, err)
		}
	}
}
