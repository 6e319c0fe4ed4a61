package db

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/logpos"
	"holdout/internal/storage/datadir"
	"holdout/internal/store/damage"
	"holdout/internal/store/lsm"
	"holdout/internal/store/storedir"
)

// Pebble takes a bad record in its MANIFEST for the end, and a directory without a marker for a new one.
// It then deletes every table that it does not know, and the archive every file of ids. That is right
// after a crash, and ruin after damage. A receipt tells the two apart.
//
// Invariant: the log hears of a flush only once the receipt has its position. A database that falls
// short of its receipt is not opened for writing, unless the log can bring back all that it would lose.

const (
	ManifestPrefix = "MANIFEST-"
	manifestMarker = "marker.manifest."
	formatMarker   = "marker.format-version."
)

// RolledBackError is damage that has left a whole database, as of an earlier index.
type RolledBackError struct{ To logpos.Position }

func (e RolledBackError) Error() string {
	return fmt.Sprintf("Pebble's MANIFEST is readable only as far as index %d", e.To.Index)
}

// inspect makes again those of Pebble's files that hold no data, and looks at the rest without changing them.
func (d *DB) inspect(options *pebble.Options) error {
	files, dir := d.Dir.Files, d.Dir.Current()
	names, err := files.List(dir)
	if IsSystemError(err) {
		return err
	}
	if err := removeOptions(d.Dir, names); err != nil {
		return err
	}
	if !slices.ContainsFunc(names, HoldsData) {
		return nil
	}
	manifest, err := restoreMarkers(d.Dir, names)
	if err != nil {
		return err
	}
	if err := d.openForReading(options); err != nil {
		// Pebble does not call all that it meets in a damaged MANIFEST corruption.
		return errors.Join(err, d.checkManifest(manifest))
	}
	var state DurableState
	tables := lsm.TablesOfManifest(d.pebble)
	if err = cmp.Or(lsm.EachTable(tables, d.tableFiles().CompareWithManifest)...); err == nil {
		state, err = d.ReadDurable()
	}
	if err = errors.Join(err, d.pebble.Close()); err != nil {
		return err
	}
	if err := d.checkAgainstReceipt(state, manifest); err != nil {
		return err
	}
	// A merge moves no position, so only the files that it has replaced show that its flush is lost.
	if err := d.checkAccountFiles(state); err != nil {
		return err
	}
	if err := d.tableFiles().Adopt(tables); err != nil {
		d.Log.Warn("not every table could be entered in the list of the store's own", "why", err)
	}
	return nil
}

// removeOptions removes Pebble's record of its options. It writes a new one, but will not open if the old is damaged.
//
// Pebble compares three things with that file. The comparer's name is in the MANIFEST too, and the store uses neither
// a merger nor a write-ahead log. assumptions_test.go checks what this file assumes of Pebble's private files.
func removeOptions(s storedir.Dir, names []string) error {
	for _, name := range storedir.WithPrefix(names, "OPTIONS-") {
		if err := s.Files.Remove(s.Files.PathJoin(s.Current(), name)); err != nil {
			return err
		}
	}
	return nil
}

// openForReading opens no table yet. The caller compares them with the MANIFEST.
func (d *DB) openForReading(options *pebble.Options) (err error) {
	options = options.Clone()
	options.ReadOnly, options.DisableTableStats, options.DisableConsistencyCheck = true, true, true
	d.pebble, err = pebble.Open(d.Dir.Current(), options)
	return err
}

// checkAgainstReceipt refuses a database that may have been further on. Without a receipt, only a whole MANIFEST rules that out.
func (d *DB) checkAgainstReceipt(state DurableState, manifest string) error {
	text, err := datadir.ReadFileOn(d.files, d.files.PathJoin(d.Dir.Current(), storedir.ReceiptFile))
	if err != nil && !damage.Is(err) {
		return err
	}
	receipt, ok := storedir.ParseReceipt(text)
	short := state.Applied.Index < receipt.Index
	if !ok {
		if err = d.checkManifest(manifest); err != nil && !errors.Is(err, ErrDamaged) {
			return err
		}
		short = err != nil || state.Partitions == nil
	}
	if short {
		return Damaged(RolledBackError{state.Applied.Position})
	}
	return nil
}

// HoldsData reports whether a file name is that of a table, of accounts, or of a dataset's records.
func HoldsData(name string) bool {
	for _, d := range datasets {
		if d.HoldsData(name) {
			return true
		}
	}
	for _, kind := range filedKinds {
		if kind.HoldsData(name) {
			return true
		}
	}
	return strings.HasSuffix(name, ".sst")
}

// restoreMarkers makes any marker that is missing, and names the MANIFEST in use. Markers
// are empty files, which tools that copy or clean are apt to leave out.
func restoreMarkers(s storedir.Dir, names []string) (manifest string, err error) {
	var missing []string
	if len(storedir.WithPrefix(names, formatMarker)) == 0 {
		missing = append(missing, fmt.Sprintf("%s%06d.%s", formatMarker, 1, lsm.Format))
	}
	if manifest = manifestInUse(names); manifest != "" && len(storedir.WithPrefix(names, manifestMarker)) == 0 {
		// The lowest count, so that the true marker prevails if it is put back.
		missing = append(missing, fmt.Sprintf("%s%06d.%s", manifestMarker, 1, manifest))
	}
	for _, name := range missing {
		marker, err := s.Files.Create(s.Files.PathJoin(s.Current(), name), vfs.WriteCategoryUnspecified)
		if err == nil {
			err = errors.Join(marker.Close(), datadir.SyncDirOn(s.Files, s.Current()))
		}
		if err != nil {
			return "", err
		}
	}
	return manifest, nil
}

// manifestInUse picks, from the names of a database's files, the MANIFEST that the marker names, or else the newest.
func manifestInUse(names []string) (manifest string) {
	if markers := storedir.WithPrefix(names, manifestMarker); len(markers) > 0 {
		_, manifest, _ = strings.Cut(strings.TrimPrefix(markers[len(markers)-1], manifestMarker), ".")
	} else if manifests := storedir.WithPrefix(names, ManifestPrefix); len(manifests) > 0 {
		manifest = manifests[len(manifests)-1]
	}
	return manifest
}

// checkManifest gives ErrDamaged if there is no MANIFEST, or one of its records is not whole.
func (d *DB) checkManifest(name string) error {
	if name == "" {
		return Damaged("Pebble's MANIFEST is gone")
	}
	content, err := datadir.ReadFileOn(d.files, d.files.PathJoin(d.Dir.Current(), name))
	if err != nil {
		return err
	}
	for records := pebblerecord.NewReader(bytes.NewReader(content), 0); err == nil; {
		var next io.Reader
		if next, err = records.Next(); err == nil {
			_, err = io.Copy(io.Discard, next)
		}
	}
	if err != io.EOF {
		return damage.Errorf("%s: %w", name, err)
	}
	return nil
}
