package store

import (
	"bytes"
	"errors"
	"regexp"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"holdout/internal/codec"
)

// openWreck opens a database that openReplica has refused, as when a file is missing or cut short. It is
// condemned from the start, and nothing in it changes. A read fails where it needs what is gone.
func openWreck(env environment) (*replica, error) {
	r, err := openWith(env, true, func(r *replica) error {
		d, err := r.readDurableOfDamaged()
		if err = errors.Join(err, r.checkFiles()); err != nil {
			return err
		}
		r.window.floor, r.window.applied = d.mark, d.mark
		r.amended.Store(d.holdings)
		r.durable.Store(d.holdings)
		return r.openSettled(d.manifest)
	})
	if err != nil {
		return nil, err
	}
	r.fault.CompareAndSwap(nil, new(damaged("it does not open")))
	close(r.written)
	close(r.tidied)
	return r, nil
}

// openPebbleOfWreck lets Pebble refuse first, for the names of the tables that have not the size in
// its MANIFEST. Such a file may be another table, whose checksums hold, so none of it may be read.
func (r *replica) openPebbleOfWreck(options *pebble.Options) (err error) {
	options.ReadOnly, options.DisableTableStats = true, true
	if r.db, err = pebble.Open(r.shelf.current(), options); err == nil || isDiskFailure(err) {
		return err
	}
	options.FS, options.DisableConsistencyCheck = withoutTables{options.FS, err.Error()}, true
	r.db, err = pebble.Open(r.shelf.current(), options)
	return err
}

// withoutTables opens no table that a complaint names.
type withoutTables struct {
	vfs.FS
	complaint string
}

func (w withoutTables) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	if name := w.PathBase(path); strings.HasSuffix(name, ".sst") && strings.Contains(w.complaint, name) {
		return nil, damaged(name + " has not the size that it was written with")
	}
	return w.FS.Open(path, options...)
}

var missingTable = regexp.MustCompile(`file (\d+) \(type sstable\) unknown`)

// List adds the tables that are missing, or Pebble would not say which others it has.
func (w withoutTables) List(dir string) ([]string, error) {
	names, err := w.FS.List(dir)
	for _, missing := range missingTable.FindAllStringSubmatch(w.complaint, -1) {
		names = append(names, missing[1]+".sst")
	}
	return names, err
}

// readDurableOfDamaged is readDurable. In a wreck all is durable, so it can use Get, which
// stops at the newest table that has the key, where an iterator would need the older ones too.
func (r *replica) readDurableOfDamaged() (d durableState, err error) {
	if !r.wreck {
		return r.readDurable()
	}
	read := func(key []byte, decode func(*codec.Reader)) error {
		value, closer, err := r.db.Get(key)
		if err != nil {
			return err
		}
		in := codec.NewReader(value)
		decode(in)
		return errors.Join(in.Finish(), closer.Close())
	}
	if err = read(manifestKey, func(in *codec.Reader) { d.manifest = bytes.Clone(in.Rest()) }); errors.Is(err, pebble.ErrNotFound) {
		err = nil // nothing was sealed yet
	}
	return d, errors.Join(err,
		read(markKey, func(in *codec.Reader) { d.mark = readMark(in) }),
		read(holdingsKey, func(in *codec.Reader) { d.holdings = readHoldings(in) }))
}
