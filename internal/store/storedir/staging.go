package storedir

import (
	"encoding/json"
	"errors"
	"fmt"
	"holdout/internal/logpos"
	"io/fs"

	"holdout/internal/api/storeapi"
	"holdout/internal/storage/blockio"
	"holdout/internal/storage/datadir"
)

// StagingPrefix begins the name of each staging database: one that is built beside the current one, to take its place.
const StagingPrefix = "stage-"

// StagingPath is named for the era's end too. An attempt that was given up may have had the same number as one
// that ends elsewhere: both were made within a second, or by a clock that is behind the last era.
func (s Dir) StagingPath(era uint64, end logpos.Index) string {
	return s.Files.PathJoin(s.Root, fmt.Sprint(StagingPrefix, era, "-", end))
}

// RemoveStaging renames first, so that a crash cannot leave part of one under the name of an era.
func (s Dir) RemoveStaging(dir string) error {
	trash := s.Files.PathJoin(s.Root, StagingPrefix+"trash")
	if _, err := s.Files.Stat(dir); err == nil && dir != trash {
		if err := errors.Join(s.Files.RemoveAll(trash), s.Rename(dir, trash)); err != nil {
			return err
		}
	}
	return errors.Join(s.Files.RemoveAll(trash), datadir.SyncDirOn(s.Files, s.Root))
}

// RemoveAlignment takes back an earlier order for the same era and end, whose share may be another.
// Those for other eras stay, since a log may yet turn out to have taken one.
func (s Dir) RemoveAlignment(a storeapi.Alignment) error {
	if earlier, err := s.Alignment(); err == nil && earlier.Era == a.Era {
		if err := s.Files.Remove(s.Files.PathJoin(s.Root, alignmentFile)); err != nil {
			return err
		}
	}
	return s.RemoveStaging(s.StagingPath(a.Era, a.To.Index))
}

// alignmentFile is an Alignment that waits for its era.
const alignmentFile = "alignment.json"

// Alignment is the last order that needed no staging database. It is zero if there is none that can be read.
func (s Dir) Alignment() (a storeapi.Alignment, err error) {
	encoded, err := datadir.ReadFileOn(s.Files, s.Files.PathJoin(s.Root, alignmentFile))
	if errors.Is(err, fs.ErrNotExist) || blockio.Unreadable(err) || err == nil && json.Unmarshal(encoded, &a) != nil {
		return storeapi.Alignment{}, nil
	}
	return a, err
}

// SaveAlignment stores an alignment that needs no staging database, in place of any earlier order for the same era and end.
func (s Dir) SaveAlignment(a storeapi.Alignment) error {
	encoded, err := json.Marshal(a)
	if err := errors.Join(err, s.RemoveAlignment(a)); err != nil {
		return err
	}
	return datadir.WriteFileOn(s.Files, s.Files.PathJoin(s.Root, alignmentFile), encoded)
}
