package checkpoint

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/logpos"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/db"
	"holdout/internal/store/mvcc"
	"holdout/internal/store/pace"
)

// Writing the redo log never waits for a sync. What the kernel has been given outlives the process, so a store
// that crashes during a sync of a minute lacks no more than one with a sound disk, unless its machine fails too.
//
// Invariant: a running store offers, and reports as logged, only what has been synced.

// redoWriter belongs to the goroutine that calls Append and Sync.
type redoWriter struct {
	written logpos.Position // by the last segment of the buffer, whether or not it went to a redo file
	files   []*openRedoFile // oldest first. All but the current one wait only for their last sync
	current *openRedoFile   // nil if the next segment begins a file
	body    []byte
}

type openRedoFile struct {
	vfs.File
	written extent
	synced  *redoFile // among the set's files once it has any bytes
	failed  bool      // a later sync would prove nothing, since the kernel reports each error only once
}

// Append writes segments of the buffer, before they are committed. While the redo log is short of space, it leaves a gap, which no replay crosses.
func (s *Set) Append(segments []*mvcc.Segment) error {
	if segments = s.passOverTail(segments); len(segments) == 0 {
		return nil
	}
	w, after := &s.writer, s.writer.written
	w.written = segments[len(segments)-1].Last().Position
	s.CutTail()
	var bytes int64
	for _, seg := range segments {
		bytes += seg.UsedBytes()
	}
	if !s.isKept() || s.db.FreeSpace() <= 4*bytes {
		s.leaveGap()
		return nil
	}
	for _, seg := range segments {
		if err := s.write(after, seg); err != nil {
			return s.giveUpUnsynced(err)
		}
		after = seg.Last().Position
	}
	return nil
}

func (s *Set) leaveGap() {
	s.writer.current = nil
	s.noteGapThrough(s.writer.written.Index)
}

// giveUpUnsynced returns the error if that must stop the store.
func (s *Set) giveUpUnsynced(err error) error {
	for _, f := range s.writer.files {
		f.failed = true
	}
	if s.leaveGap(); db.IsSystemError(err) && !blockio.Full(err) {
		return err
	}
	s.db.Log.Warn("the redo log has a gap", "through", s.writer.written, "why", err)
	return nil
}

func (s *Set) write(after logpos.Position, seg *mvcc.Segment) (err error) {
	w := &s.writer
	if f := w.current; f == nil || s.rotate.Swap(false) || f.written.followed != seg.Partitions() || f.written.bytes >= redoFileBytes {
		if err := s.beginRedoFile(extent{after: after, followed: seg.Partitions()}); err != nil {
			return err
		}
	}
	f := w.current
	for state, entry := range seg.Entries {
		if w.body = appendEntry(w.body, state, entry); len(w.body) < runBytes && state.Index < seg.Last().Index {
			continue
		}
		head := encodeHead(extent{after, state, seg.Partitions(), int64(len(w.body))}, crc32.Checksum(w.body, redoChecksums))
		f.written.last, f.written.bytes, after = state, f.written.bytes+int64(len(head)+len(w.body)), state.Position
		if _, err = f.Write(head); err == nil {
			_, err = f.Write(w.body)
		}
		if w.body = w.body[:0]; cap(w.body) > 4*runBytes {
			w.body = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) beginRedoFile(empty extent) error {
	if err := s.makeDir(); err != nil {
		return err
	}
	file, err := s.files.Create(s.Path(redoFileName(empty.after.Index)), pace.Urgent)
	if err != nil {
		return err
	}
	w := &s.writer
	w.current = &openRedoFile{File: file, written: empty, synced: &redoFile{empty, true}}
	w.files = append(w.files, w.current)
	return nil
}

// Sync makes durable all that was appended before the call, and only then offers it.
// While it waits for the disk it calls meanwhile at each tick, and that may append more.
func (s *Set) Sync(ticks <-chan time.Time, meanwhile func() error) error {
	defer s.closeEnded()
	files := slices.DeleteFunc(slices.Clone(s.writer.files), (*openRedoFile).needsNoSync)
	if len(files) == 0 {
		return nil
	}
	var extents []extent
	for _, f := range files {
		extents = append(extents, f.written)
	}
	done := make(chan error, 1)
	go func() { done <- s.syncFiles(files) }()
	var appendErr error
	for {
		select {
		case <-ticks:
			if appendErr == nil {
				appendErr = meanwhile()
			}
		case err := <-done:
			if err != nil {
				return cmp.Or(s.giveUpUnsynced(err), appendErr)
			}
			for i, f := range files {
				s.offer(f, extents[i])
			}
			return appendErr
		}
	}
}

func (f *openRedoFile) needsNoSync() bool { return f.failed || f.written.bytes == f.synced.bytes }

// syncFiles runs beside Append. The last file is the newest, so if any needs its name synced, that one does.
func (s *Set) syncFiles(files []*openRedoFile) error {
	for _, f := range files {
		if err := f.SyncData(); err != nil {
			return err
		}
	}
	if files[len(files)-1].synced.bytes == 0 {
		return datadir.SyncDirOn(s.files, s.dir)
	}
	return nil
}

func (s *Set) offer(f *openRedoFile, synced extent) {
	if f.failed {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.synced.bytes == 0 {
		s.redoFiles = append(s.redoFiles, f.synced)
	}
	f.synced.last, f.synced.bytes = synced.last, synced.bytes
}

// CloseFiles gives up whatever has not been synced. The next Append begins another file.
func (s *Set) CloseFiles() {
	for _, f := range s.writer.files {
		if !f.needsNoSync() {
			f.failed = true
			s.leaveGap()
		}
	}
	s.writer.current = nil
	s.closeEnded()
}

// closeEnded closes the files that get neither another write nor another sync.
func (s *Set) closeEnded() {
	w := &s.writer
	w.files = slices.DeleteFunc(w.files, func(f *openRedoFile) bool {
		if f == w.current || !f.needsNoSync() {
			return false
		}
		_ = f.Close() // all that counts has been synced
		if f.synced.bytes == 0 {
			_ = s.files.Remove(s.Path(redoFileName(f.written.after.Index)))
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		f.synced.open = false
		return true
	})
}
