package store

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
	"holdout/internal/voting"
)

// stagingPrefix begins the name of each staging database: one that is built beside the current one, to take its place.
const stagingPrefix = "stage-"

// stagingPath is named for the era's end too. An attempt that was given up may have had the same number as one
// that ends elsewhere: both were made within a second, or by a clock that is behind the last era.
func (s Dir) stagingPath(era uint64, end voting.Index) string {
	return s.files.PathJoin(s.root, fmt.Sprint(stagingPrefix, era, "-", end))
}

// removeStaging renames first, so that a crash cannot leave part of one under the name of an era.
func (s Dir) removeStaging(dir string) error {
	trash := s.files.PathJoin(s.root, stagingPrefix+"trash")
	if _, err := s.files.Stat(dir); err == nil && dir != trash {
		if err := errors.Join(s.files.RemoveAll(trash), s.rename(dir, trash)); err != nil {
			return err
		}
	}
	return errors.Join(s.files.RemoveAll(trash), datadir.SyncDirOn(s.files, s.root))
}

// removeAlignment takes back an earlier order for the same era and end, whose share may be another.
// Those for other eras stay, since a log may yet turn out to have taken one.
func (s Dir) removeAlignment(a Alignment) error {
	if earlier, err := s.alignment(); err == nil && earlier.Era == a.Era {
		if err := s.files.Remove(s.files.PathJoin(s.root, alignmentFile)); err != nil {
			return err
		}
	}
	return s.removeStaging(s.stagingPath(a.Era, a.To.Index))
}

// alignmentFile is an Alignment that waits for its era.
const alignmentFile = "alignment.json"

// alignment is the last order that needed no stage. It is zero if there is none that can be read.
func (s Dir) alignment() (a Alignment, err error) {
	encoded, err := datadir.ReadFileOn(s.files, s.files.PathJoin(s.root, alignmentFile))
	if errors.Is(err, fs.ErrNotExist) || blockio.Unreadable(err) || err == nil && json.Unmarshal(encoded, &a) != nil {
		return Alignment{}, nil
	}
	return a, err
}

// saveAlignment stores an alignment that needs no staging database, in place of any earlier order for the same era and end.
func (s Dir) saveAlignment(a Alignment) error {
	encoded, err := json.Marshal(a)
	if err := errors.Join(err, s.removeAlignment(a)); err != nil {
		return err
	}
	return datadir.WriteFileOn(s.files, s.files.PathJoin(s.root, alignmentFile), encoded)
}
