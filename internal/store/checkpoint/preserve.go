package checkpoint

import (
	"errors"
	"io/fs"
	"slices"

	"holdout/internal/storage/datadir"
	"holdout/internal/store/storedir"
	"holdout/internal/voting/recovery"
)

// GoesBeyond reports whether the redo log has entries that an era has given up.
func (s *Set) GoesBeyond(era recovery.Era) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.redoFiles, func(file *redoFile) bool {
		return s.opened != nil && file.last.Index > s.opened.Index && !era.Had(file.last.Position)
	})
}

// Preserve makes a second database at a path in the data directory, from hard links to the last flush, the checkpoints
// and the redo log. It is for a database that has just been opened. No file that the two share is ever written again.
func (s *Set) Preserve(path string) error {
	s.maintaining.Lock()
	defer s.maintaining.Unlock()
	home := s.db.Dir
	draft := home.Subdirectory(StagingDraft)
	defer home.RemoveStaging(draft.Root) // or dropStagingDatabases does
	if err := s.linkFlush(draft); err != nil {
		return err
	}
	if err := s.linkTree(s.dir, setIn(draft).dir); err != nil {
		return err
	}
	if err := draft.WriteReceipt(s.db.Flushed().Position); err != nil {
		return err
	}
	return home.Rename(draft.Current(), path)
}

// linkFlush links the last flush into an empty directory. It begins again if a merge has replaced files meanwhile.
func (s *Set) linkFlush(draft storedir.Dir) error {
	for {
		before, err := s.db.ReadDurable()
		if err := errors.Join(err, s.files.RemoveAll(draft.Root), s.files.MkdirAll(draft.Root, 0o755)); err != nil {
			return err
		}
		failure := s.db.Link(draft.Current())
		if after, err := s.db.ReadDurable(); err != nil || after.Equal(before) {
			return errors.Join(failure, err)
		}
	}
}

// linkTree gives every file below one directory a second name below another.
func (s *Set) linkTree(from, to string) error {
	info, err := s.files.Stat(from)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case !info.IsDir():
		return s.files.Link(from, to)
	}
	names, err := s.files.List(from)
	if err := errors.Join(err, s.files.MkdirAll(to, 0o755)); err != nil {
		return err
	}
	for _, name := range names {
		if err := s.linkTree(s.files.PathJoin(from, name), s.files.PathJoin(to, name)); err != nil {
			return err
		}
	}
	return datadir.SyncDirOn(s.files, to)
}
