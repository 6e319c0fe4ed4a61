package accountfiles

import (
	"errors"

	"holdout/internal/codec"
	"holdout/internal/store/pagefile"
)

var errUnsorted = errors.New("the keys of a run do not rise")

// A sink is a file, or the memory of a Draft.
type sink interface {
	Append(data []byte)
	Offset() int64
}

// A runWriter writes one run after another, in the same memory.
type runWriter struct {
	to         sink
	file       *pagefile.Member // nil in a Draft
	start      int64            // of the run in the file
	blockBytes int
	filtered   bool

	previous     []byte // key
	block, index []byte
	hashes       []uint32
}

// begin starts a run. An image needs no filter, since a read comes to it last and mostly finds its key there.
func (w *runWriter) begin(to sink, file *pagefile.Member, blockBytes int, filtered bool) {
	w.to, w.file, w.start, w.blockBytes, w.filtered = to, file, to.Offset(), blockBytes, filtered
	w.previous, w.block, w.index, w.hashes = w.previous[:0], w.block[:0], w.index[:0], w.hashes[:0]
}

func (w *runWriter) add(key, value []byte) error {
	kept := sharedBytes(w.previous, key)
	if len(w.block) > 0 && (kept == len(key) || kept < len(w.previous) && key[kept] < w.previous[kept]) {
		return errUnsorted
	}
	dropped := min(len(w.previous)-kept, escape)
	if len(w.block) >= w.blockBytes {
		w.index = codec.AppendBytes(codec.AppendUint(w.index, len(w.block)), key[:kept+1])
		w.to.Append(w.block)
		w.block, kept, dropped = w.block[:0], 0, escape
	}
	added := key[kept:]
	b := append(w.block, byte(dropped<<4|min(len(added), escape)))
	if dropped == escape {
		b = codec.AppendUint(b, kept)
	}
	if len(added) >= escape {
		b = codec.AppendUint(b, len(added))
	}
	if value == nil {
		b = append(b, 0)
	} else {
		b = codec.AppendUint(b, len(value)+1)
	}
	w.block, w.previous = append(append(b, added...), value...), append(w.previous[:kept], added...)
	if w.filtered {
		w.hashes = append(w.hashes, hashOf(key))
	}
	return nil
}

// finish returns nil if the run has no entry.
func (w *runWriter) finish(after Epoch) *run {
	if len(w.block) == 0 {
		return nil
	}
	w.to.Append(w.block)
	r := &run{file: w.file, offset: w.start, dataBytes: w.to.Offset() - w.start, indexBytes: int64(len(w.index)), after: after}
	w.index = appendFilter(w.index, w.hashes)
	r.filterBytes = int64(len(w.index)) - r.indexBytes
	w.to.Append(w.index)
	return r
}
