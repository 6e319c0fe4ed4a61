package digest

import (
	"bufio"
	"cmp"
	"container/heap"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/engine"
	"holdout/internal/store/db"
)

const (
	datedBytes = 8 + 4
	// defaultRunHashes sort in a few milliseconds, which cannot be paced. A day's ids
	// at peak, 50 million a partition, then make 800 runs and need 13 MiB to merge.
	defaultRunHashes = 64 << 10
	runBufferBytes   = 16 << 10
)

// dated is the hash of a settled id, and the second at which it lapses. The hash covers that time too.
type dated struct {
	hash   uint64
	lapses second
}

type second uint32

func secondOf(t engine.Uptime) second { return second(max(time.Duration(t), 0) / time.Second) }

func compareDated(a, b dated) int { return cmp.Compare(a.hash, b.hash) }

// ErrNoRoom ends a digest whose scratch file would take the room that the store needs to flush and compact.
var ErrNoRoom = errors.New("its disk has no room to sort the ids")

// Scratch is where a digest may keep a file, of twelve bytes an id. Only a large partition needs one.
type Scratch struct {
	Files   vfs.FS
	Path    string
	HasRoom func() bool // is asked before each write
}

// ScratchOf names a scratch file beside a database.
func ScratchOf(d *db.DB) Scratch {
	path := d.Dir.Files.PathJoin(d.Dir.Root, fmt.Sprintf("digest-%x", rand.Uint64()))
	return Scratch{d.Dir.Files, path, func() bool { return !d.IsLowOnSpace(d.FreeSpace()) }}
}

// distinct drops the repeats among more hashes than fit in memory: it writes
// them in sorted runs, and merges those.
type distinct struct {
	scratch   Scratch
	goOn      func() error
	runHashes int

	pending []dated
	encoded []byte
	file    vfs.File // nil until the first run
	ends    []int64  // of the runs in it
	size    int64
}

func (d *distinct) add(hash dated) error {
	if d.pending = append(d.pending, hash); len(d.pending) < d.runHashes {
		return nil
	}
	return d.writeRun()
}

func (d *distinct) writeRun() (err error) {
	if !d.scratch.HasRoom() {
		return ErrNoRoom
	}
	if d.file == nil {
		if d.file, err = d.scratch.Files.Create(d.scratch.Path, vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		if err := d.scratch.Files.Remove(d.scratch.Path); err != nil { // so that no crash leaves it behind
			return err
		}
	}
	slices.SortFunc(d.pending, compareDated)
	d.encoded = d.encoded[:0]
	for _, hash := range d.pending {
		d.encoded = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(d.encoded, hash.hash), uint32(hash.lapses))
	}
	d.pending, d.size = d.pending[:0], d.size+int64(len(d.encoded))
	d.ends = append(d.ends, d.size)
	_, err = d.file.Write(d.encoded)
	return err
}

// each visits every hash that was added, once.
func (d *distinct) each(visit func(dated)) error {
	if d.file == nil {
		slices.SortFunc(d.pending, compareDated)
		for _, hash := range slices.Compact(d.pending) {
			visit(hash)
		}
		return nil
	}
	if len(d.pending) > 0 {
		if err := d.writeRun(); err != nil {
			return err
		}
	}
	return d.merge(visit)
}

func (d *distinct) merge(visit func(dated)) error {
	var all runs
	var start int64
	for _, end := range d.ends {
		r := &run{from: bufio.NewReaderSize(io.NewSectionReader(d.file, start, end-start), runBufferBytes)}
		if err := r.advance(); err != nil {
			return err
		}
		heap.Push(&all, r)
		start = end
	}
	for last, first := (dated{}), true; len(all) > 0; first = false {
		if hash := all[0].dated; first || hash != last {
			visit(hash)
			last = hash
		}
		if err := all[0].advance(); errors.Is(err, io.EOF) {
			heap.Pop(&all)
		} else if err != nil {
			return err
		} else {
			heap.Fix(&all, 0)
		}
		if err := d.goOn(); err != nil {
			return err
		}
	}
	return nil
}

func (d *distinct) close() {
	if d.file != nil {
		d.file.Close() // nothing in it is wanted any more
	}
}

// run is a sorted stretch of the file, and its lowest hash that is not yet merged.
type run struct {
	from *bufio.Reader
	dated
}

func (r *run) advance() error {
	b, err := r.from.Peek(datedBytes)
	if err == nil {
		r.dated = dated{binary.LittleEndian.Uint64(b), second(binary.LittleEndian.Uint32(b[8:]))}
		_, err = r.from.Discard(datedBytes)
	}
	return err
}

// runs is a heap, the lowest hash first.
type runs []*run

func (h runs) Len() int           { return len(h) }
func (h runs) Less(i, j int) bool { return h[i].hash < h[j].hash }
func (h runs) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runs) Push(r any)        { *h = append(*h, r.(*run)) }

func (h *runs) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
