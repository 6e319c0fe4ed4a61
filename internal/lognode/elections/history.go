// Package elections keeps the cluster's milestones: each election, resignation and
// change of membership, with its reason.
//
// They cannot live in the log, which is trimmed, and which a resigning leader can
// no longer write. But a milestone never changes and has the same name at every
// site, so any two histories can be merged. Each log keeps one in a file, and
// fills its gaps from the others. Nothing decides by it: a lost file is no harm.
package elections

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"holdout/internal/logpos"
	"io/fs"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
	"holdout/internal/storage/datadir"
	"holdout/internal/wire"
)

const (
	// Kept is how many of the newest milestones a history holds.
	Kept = 256
	// maxTextBytes bounds what a peer can make this site keep.
	maxTextBytes = 2048
)

// History is safe for concurrent use, but for Save. No method holds its lock across I/O.
type History struct {
	files vfs.FS
	path  string
	saved []wire.Milestone // what the file holds

	mu   sync.Mutex
	list []wire.Milestone // in order of At
}

// Open reads the file, if there is one. On an error the history is empty, and usable.
func Open(files vfs.FS, path string) (*History, error) {
	h := &History{files: files, path: path}
	content, err := datadir.ReadFileOn(files, path)
	if errors.Is(err, fs.ErrNotExist) {
		return h, nil
	}
	if err != nil {
		return h, err
	}
	list, ok := decode(content)
	if !ok {
		return h, fmt.Errorf("%s is damaged", path)
	}
	h.Add(list...)
	h.saved = list
	return h, nil
}

// Add merges milestones in. Of two accounts of one, the first to arrive stays.
func (h *History) Add(list ...wire.Milestone) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, m := range list {
		i, known := slices.BinarySearchFunc(h.list, m.At, func(m wire.Milestone, at logpos.Position) int { return compare(m.At, at) })
		if known || i == 0 && len(h.list) == Kept || len(m.Text)+len(m.Kind) > maxTextBytes {
			continue
		}
		h.list = slices.Insert(h.list, i, m)
		h.list = slices.Delete(h.list, 0, max(0, len(h.list)-Kept))
	}
}

// Latest lists up to n milestones, oldest first.
func (h *History) Latest(n int) []wire.Milestone {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.list[max(0, len(h.list)-n):])
}

// Known names all the milestones, in order.
func (h *History) Known() (known []logpos.Position) {
	for _, m := range h.Latest(Kept) {
		known = append(known, m.At)
	}
	return known
}

// Beyond lists up to limit milestones that a peer lacks and would keep, newest first.
func (h *History) Beyond(known []logpos.Position, limit int) (lacking []wire.Milestone) {
	for _, m := range slices.Backward(h.Latest(Kept)) {
		i, has := slices.BinarySearchFunc(known, m.At, compare)
		if len(lacking) == limit || i == 0 && len(known) >= Kept {
			break
		}
		if !has {
			lacking = append(lacking, m)
		}
	}
	return lacking
}

// Save replaces the file if it lacks anything.
func (h *History) Save() error {
	list := h.Latest(Kept)
	if slices.Equal(list, h.saved) {
		return nil
	}
	if err := datadir.WriteFileOn(h.files, h.path, encode(list)); err != nil {
		return err
	}
	h.saved = list
	return nil
}

func compare(a, b logpos.Position) int {
	return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Index, b.Index))
}

// The file is a checksum, and then the body of a Milestones message.

func encode(list []wire.Milestone) []byte {
	body := wire.AppendMilestones(nil, list)
	return append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(body)), body...)
}

func decode(content []byte) ([]wire.Milestone, bool) {
	if len(content) < crc32.Size || binary.BigEndian.Uint32(content) != crc32.ChecksumIEEE(content[crc32.Size:]) {
		return nil, false
	}
	r := codec.NewReader(content[crc32.Size:])
	list := wire.ReadMilestones(r)
	return list, r.Finish() == nil
}
