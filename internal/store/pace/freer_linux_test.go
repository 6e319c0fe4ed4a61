package pace

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const filePieces = 4

var content = bytes.Repeat([]byte("accounts"), filePieces*pieceBytes/8)

// rig has one large file on the real disk, and virtual time.
type rig struct {
	*testing.T
	*files
	dir, path string
	room      atomic.Int64
}

func withRig(t *testing.T, test func(*rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, dir: filepath.Join(t.TempDir(), "checkpoint")}
		r.files, r.path = &files{FS: vfs.Default, freer: freer{room: r.room.Load}}, filepath.Join(r.dir, "file")
		r.room.Store(1 << 30)
		r.must(os.Mkdir(r.dir, 0o755))
		r.must(os.WriteFile(r.path, content, 0o644))
		test(r)
		time.Sleep(2 * maxWait)
		r.expectPieces(0)
	})
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

// expectPieces asks the kernel how large the waiting files are.
func (r *rig) expectPieces(want int64) {
	r.Helper()
	synctest.Wait()
	r.freer.mu.Lock()
	defer r.freer.mu.Unlock()
	var got int64
	for _, d := range r.freer.waiting {
		info, err := d.Stat()
		r.must(err)
		got += info.Size()
	}
	if got != want*pieceBytes {
		r.Errorf("%d bytes wait, want %d", got, want*pieceBytes)
	}
}

func (r *rig) expectWhole(file *os.File, err error) {
	r.Helper()
	r.must(err)
	if got, err := io.ReadAll(file); err != nil || !bytes.Equal(got, content) {
		r.Errorf("%d bytes of %d are left: %v", len(got), len(content), err)
	}
	r.must(file.Close())
}

func TestADeletedFileLosesItsNameAtOnceAndItsBlocksInPieces(t *testing.T) {
	withRig(t, func(r *rig) {
		r.must(r.RemoveAll(r.dir))
		if _, err := os.Stat(r.dir); !os.IsNotExist(err) {
			r.Errorf("the directory is still there: %v", err)
		}
		for left := int64(filePieces); left >= 0; left-- {
			r.expectPieces(left)
			time.Sleep(freeEvery)
		}
	})
}

func TestADeletedFileStaysWholeUnderAnotherName(t *testing.T) {
	for _, linksLate := range []bool{false, true} {
		withRig(t, func(r *rig) {
			if linksLate { // a checkpoint is made during the removal
				removed := r.freer.hold(r.path)
				r.must(os.Link(r.path, r.path+"2"))
				r.must(os.Remove(r.path))
				removed()
			} else {
				r.must(os.Link(r.path, r.path+"2"))
				r.must(r.Remove(r.path))
			}
			time.Sleep(2 * maxWait)
			r.expectWhole(os.Open(r.path + "2"))
		})
	}
}

func TestADeletedFileStaysWholeWhileItIsOpen(t *testing.T) {
	for _, open := range []time.Duration{maxWait / 2, 2 * maxWait} {
		withRig(t, func(r *rig) {
			reader, err := os.Open(r.path)
			r.must(r.Remove(r.path))
			time.Sleep(open + freeEvery/2)
			r.expectWhole(reader, err)
			if time.Sleep(freeEvery); open < maxWait {
				r.expectPieces(filePieces - 1)
			}
		})
	}
}

func TestNoDeletedFileWaitsOnADiskThatIsShortOfRoom(t *testing.T) {
	withRig(t, func(r *rig) {
		r.room.Store(pieceBytes)
		r.must(r.Remove(r.path))
		r.expectPieces(0)
	})
	withRig(t, func(r *rig) {
		r.must(r.Remove(r.path))
		r.room.Store(pieceBytes)
		time.Sleep(freeEvery)
		r.expectPieces(0)
	})
}
