package ids

import (
	"encoding/binary"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/store/pagefile"
)

// runWriter writes a run under a name that Open ignores, until it is whole.
type runWriter struct {
	archive *Archive
	run     run
	name    string
	out     vfs.File
	chunk   []byte // the page being filled is number run.pages
	words   int    // in that page
	err     error  // the first; nothing is written after it
}

func draftName(name string) string { return name + ".draft" }

func (a *Archive) createRun(shape runShape, filterBytes int64) (*runWriter, error) {
	name := runName(shape.extent)
	out, err := a.Files.Create(a.path(draftName(name)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	index := newRunIndex(shape)
	return &runWriter{
		archive: a, run: run{index, newFilter(filterBytes, index.entries())}, name: name,
		out:   out,
		chunk: make([]byte, chunkPages*pageBytes),
	}, nil
}

// add takes the entries in rising order.
func (w *runWriter) add(e entry) {
	rank := w.run.rank(uint64(e))
	w.run.filter.add(rank, uint64(e))
	for w.run.pages < int64(rank/homeWords) {
		w.endPage(entryPage)
	}
	w.put(uint64(e), entryPage)
}

func (w *runWriter) page() page { return w.chunk[w.run.pages%chunkPages*pageBytes:][:pageBytes] }

func (w *runWriter) put(word uint64, kind uint16) {
	if w.words == pageWords {
		w.endPage(kind)
	}
	binary.LittleEndian.PutUint64(w.page()[8*w.words:], word)
	w.words++
}

func (w *runWriter) endPage(kind uint16) {
	p := w.page()
	clear(p[8*w.words:])
	binary.LittleEndian.PutUint16(p[8*pageWords:], uint16(w.words))
	binary.LittleEndian.PutUint16(p[8*pageWords+2:], kind)
	pagefile.Sign(w.name, w.run.salt, w.run.pages, p)
	w.words = 0
	if w.run.pages++; w.run.pages%chunkPages == 0 && w.err == nil {
		w.err = w.archive.write(w.out, w.chunk)
	}
}

// finish makes the run durable under its name, or gives up if err is set.
func (w *runWriter) finish() (run, error) {
	w.endPage(entryPage)
	w.put(w.run.tier, summaryPage)
	for _, count := range w.run.counts {
		w.put(count, summaryPage)
	}
	w.endPage(summaryPage)
	r, err := w.install()
	if err != nil {
		w.run.filter.discard()
		return run{}, err
	}
	r.filter = w.run.filter
	return r, nil
}

func (w *runWriter) install() (run, error) {
	a := w.archive
	if w.err == nil {
		w.err = errors.Join(a.write(w.out, w.chunk[:w.run.pages%chunkPages*pageBytes]), w.out.Sync())
	}
	if err := errors.Join(w.err, w.out.Close()); err != nil {
		return run{}, err
	}
	if err := errors.Join(a.Files.Rename(a.path(draftName(w.name)), a.path(w.name)), a.syncDir()); err != nil {
		return run{}, err
	}
	return a.openRun(w.run.extent, w.run.salt)
}
