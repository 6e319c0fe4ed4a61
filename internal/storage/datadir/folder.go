// Package datadir guards the directory in which a process keeps its state.
//
// Invariant: a folder is used by one running process at a time, and only ever by
// the process and cluster that first used it. A voter that took up another's
// disk would cast that one's votes a second time.
package datadir

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/storage/blockio"
)

const (
	identityFile = "identity.json"
	// spareIdentityFile is a copy, which counts only when the disk cannot read the original.
	spareIdentityFile = "identity.copy"
)

// ErrForeign means that a folder holds something other than this process's state.
var ErrForeign = errors.New("not this process's folder")

// identity says whose folder it is, and the latest format that anything in it may have.
type identity struct {
	Format  format.Version  `json:"format"`
	Cluster string          `json:"cluster"`
	Process cluster.Process `json:"process"`
	// Active is the format that the process runs in, if that is lower: see Require.
	Active format.Version `json:"active_format,omitempty"`
}

// Open locks the folder of process p, after creating it if need be. An empty
// folder becomes p's; any other must be p's already.
func Open(files vfs.FS, dir, clusterID string, p cluster.Process) (*Folder, error) {
	f, err := lockOn(files, dir)
	if err != nil {
		return nil, err
	}
	if err := f.claim(identity{Format: format.First, Cluster: clusterID, Process: p}); err != nil {
		f.Close()
		return nil, fmt.Errorf("folder %s: %w", dir, err)
	}
	if g, guarded := files.(*Guard); guarded {
		g.begin()
	}
	return f, nil
}

func (f *Folder) claim(want identity) error {
	text, err := ReadFileOn(f.files, filepath.Join(f.path, identityFile))
	if errors.Is(err, fs.ErrNotExist) {
		return f.claimEmpty(want)
	}
	spare, spareErr := ReadFileOn(f.files, filepath.Join(f.path, spareIdentityFile))
	lost := blockio.Unreadable(err)
	switch {
	case lost && spareErr == nil:
		text = spare
	case lost:
		return fmt.Errorf("%s is damaged (%w); %s", identityFile, err, want.remedy())
	case err != nil:
		return err
	}
	var got identity
	switch err := json.Unmarshal(text, &got); {
	case err != nil:
		return fmt.Errorf("%s is damaged (%w); %s", identityFile, err, want.remedy())
	case format.Check(got.Format) != nil:
		return format.Check(got.Format)
	case differInOneByte(got.Cluster, want.Cluster):
		return fmt.Errorf("%w: %s names cluster %s, not %s, so it or the cluster file is damaged; check that file, and %s", ErrForeign, identityFile, got.Cluster, want.Cluster, want.remedy())
	case got.Cluster != want.Cluster:
		return fmt.Errorf("%w: it belongs to cluster %s, not %s; check the id and hash_secret in the cluster file, and the path", ErrForeign, got.Cluster, want.Cluster)
	case got.Process != want.Process:
		return fmt.Errorf("%w: it belongs to %s, not %s; check the path", ErrForeign, got.Process, want.Process)
	}
	if f.owner = got; lost {
		return f.sign(got)
	}
	if !bytes.Equal(text, spare) {
		f.keepSpare(text)
	}
	return nil
}

// keepSpare leaves a failure to the next start, because a process must start on a full disk.
func (f *Folder) keepSpare(text []byte) {
	_ = WriteFileOn(f.files, filepath.Join(f.path, spareIdentityFile), text)
}

// differInOneByte tells damage from the id of another cluster, which is random.
func differInOneByte(a, b string) bool {
	differences := 0
	for i := range min(len(a), len(b)) {
		if a[i] != b[i] {
			differences++
		}
	}
	return len(a) == len(b) && differences == 1
}

// remedy never advises emptying a folder, which may hold the last copy.
func (id identity) remedy() string {
	text, _ := json.Marshal(id) // never fails
	return fmt.Sprintf("if the folder is certainly this process's, keep all else and write %s to %s", text, identityFile)
}

// Format is the latest that the process has heard to be active.
func (f *Folder) Format() format.Version { return cmp.Or(f.owner.Active, f.owner.Format) }

// Raise notes that a format is active, and has every binary that lacks it refuse the folder from now on.
func (f *Folder) Raise(v format.Version) error {
	return f.setFormats(max(v, f.owner.Format), max(v, f.Format()))
}

// Require has every binary that lacks a format refuse the folder from now on, although that format need not be active.
// It is for files that only this process reads.
func (f *Folder) Require(v format.Version) error {
	return f.setFormats(max(v, f.owner.Format), f.Format())
}

func (f *Folder) setFormats(required, active format.Version) error {
	next := f.owner
	if next.Format, next.Active = required, active; active == required {
		next.Active = 0
	}
	if next == f.owner {
		return nil
	}
	return f.sign(next)
}

func (f *Folder) claimEmpty(id identity) error {
	names, err := f.files.List(f.path)
	if err != nil {
		return err
	}
	for _, name := range names {
		// A fresh file system has lost+found, and a crash in here leaves the draft.
		if !slices.Contains([]string{"lost+found", identityFile, spareIdentityFile, hintFile}, strings.TrimSuffix(name, draftSuffix)) {
			return fmt.Errorf("%w: it holds %s but no %s; check the path, and %s", ErrForeign, name, identityFile, id.remedy())
		}
	}
	return f.sign(id)
}

func (f *Folder) sign(id identity) error {
	text, err := json.Marshal(id)
	if err == nil {
		err = WriteFileOn(f.files, filepath.Join(f.path, identityFile), append(text, '\n'))
	}
	if err == nil {
		f.owner = id
		f.keepSpare(append(text, '\n'))
	}
	return err
}
