package pagefile

import "slices"

// The files of a Folder are streams of bytes, which run on from page to page around the checksums. An offset counts only those bytes.
const (
	// PageBytes is the size of a disk's block. A page is written once, so a torn write cannot harm what was synced before.
	PageBytes = 4096
	// PageRoom is how many bytes of the stream a page holds.
	PageRoom = PageBytes - ChecksumBytes

	writeBytes = 64 * PageBytes
)

// PagesFor is the number of pages that hold a stream up to an offset.
func PagesFor(offset int64) int64 { return (offset + PageRoom - 1) / PageRoom }

// ReadStream reads and checks the bytes from one offset up to another. They lie in buffer, which it grows if need be.
func (f *File) ReadStream(from, to int64, buffer *[]byte) ([]byte, error) {
	first := from / PageRoom
	size := int(PagesFor(to)-first) * PageBytes
	*buffer = slices.Grow((*buffer)[:0], size)[:size]
	pages := *buffer
	if err := f.Read(first, pages); err != nil {
		return nil, err
	}
	for i := 1; i*PageBytes < size; i++ {
		copy(pages[i*PageRoom:], pages[i*PageBytes:][:PageRoom])
	}
	return pages[from-first*PageRoom:][:to-from], nil
}

// Writer appends to a new file. It is for one goroutine. After a failed write it does nothing, and Flush reports the error.
type Writer struct {
	*Member
	written  int64  // pages
	pending  []byte // the pages after those, of which the last may be incomplete
	unsynced bool
	finished bool // see Folder.Finish
	err      error
}

// Offset is that of the next byte.
func (w *Writer) Offset() int64 {
	return (w.written+int64(len(w.pending)/PageBytes))*PageRoom + int64(len(w.pending)%PageBytes)
}

// Append adds bytes to the stream.
func (w *Writer) Append(data []byte) {
	for len(data) > 0 {
		n := min(len(data), PageRoom-len(w.pending)%PageBytes)
		w.pending, data = append(w.pending, data[:n]...), data[n:]
		if len(w.pending)%PageBytes == PageRoom {
			w.EndPage()
		}
	}
}

// EndPage fills the rest of a page that has been begun with zeros.
func (w *Writer) EndPage() {
	used := len(w.pending) % PageBytes
	if used == 0 {
		return
	}
	w.pending = append(w.pending, make([]byte, PageBytes-used)...)
	Sign(w.Name, w.Salt, w.written+int64(len(w.pending)/PageBytes)-1, w.pending[len(w.pending)-PageBytes:])
	if len(w.pending) >= writeBytes {
		w.write()
	}
}

func (w *Writer) write() {
	if w.err == nil && len(w.pending) > 0 {
		_, w.err = w.Handle.Write(w.pending)
		w.unsynced = true
	}
	w.written, w.pending = w.written+int64(len(w.pending)/PageBytes), w.pending[:0]
}

// Err is the error of the first write that failed.
func (w *Writer) Err() error { return w.err }

// Flush ends the page, and makes all that was appended readable.
func (w *Writer) Flush() error {
	w.EndPage()
	w.write()
	return w.err
}

// Sync makes the pages that have been written durable, though not yet the file's name.
func (w *Writer) Sync() error {
	if w.err == nil && w.unsynced {
		w.err, w.unsynced = w.Handle.SyncData(), false
	}
	return w.err
}
