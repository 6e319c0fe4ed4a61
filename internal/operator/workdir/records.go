package workdir

import (
	"errors"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"
)

const (
	stateKey, recordPrefix = "state", "r"

	// maxCachedBytes makes a checkpoint due, since changed records can leave memory only at one.
	maxCachedBytes = 96 << 20
	cacheOverhead  = 96 // for each record, beside its name and value
)

// records is a job's table, with the records that it has lately used in memory.
type records struct {
	db          *pebble.DB
	cached      map[string]cachedRecord
	cachedBytes int
	changed     []string
}

type cachedRecord struct {
	value   []byte // nil if there is no such record
	changed bool
}

func (r *records) read(key string) ([]byte, error) {
	value, closer, err := r.db.Get([]byte(key))
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func (r *records) keep(name string, record cachedRecord) {
	before := len(r.cached)
	if r.cached[name] = record; len(r.cached) > before {
		r.cachedBytes += cacheOverhead + len(name) + len(record.value)
	}
}

// Prefetch reads on all cores the records that Get is about to be asked for.
func (r *records) Prefetch(names []string) error {
	names = slices.DeleteFunc(slices.Clone(names), func(name string) bool { _, cached := r.cached[name]; return cached })
	slices.Sort(names)
	names = slices.Compact(names)
	values, share := make([][]byte, len(names)), len(names)/runtime.GOMAXPROCS(0)+1
	var readers errgroup.Group
	for first := 0; first < len(names); first += share {
		readers.Go(func() (err error) {
			for i := first; i < min(first+share, len(names)) && err == nil; i++ {
				values[i], err = r.read(recordPrefix + names[i])
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	for i, name := range names {
		r.keep(name, cachedRecord{value: values[i]})
	}
	return nil
}

// Get gives a record, or nil.
func (r *records) Get(name string) ([]byte, error) {
	if record, cached := r.cached[name]; cached {
		return record.value, nil
	}
	return r.read(recordPrefix + name)
}

// Put sets a record.
func (r *records) Put(name string, value []byte) {
	if !r.cached[name].changed {
		r.changed = append(r.changed, name)
	}
	r.keep(name, cachedRecord{value, true})
}

// commit saves the changed records and the state in one batch.
func (r *records) commit(state []byte) error {
	batch := r.db.NewBatch()
	defer batch.Close()
	slices.Sort(r.changed)
	err := batch.Set([]byte(stateKey), state, nil)
	for _, name := range r.changed {
		value := r.cached[name].value
		err, r.cached[name] = errors.Join(err, batch.Set([]byte(recordPrefix+name), value, nil)), cachedRecord{value: value}
	}
	if r.changed = nil; r.cachedBytes >= maxCachedBytes {
		r.cached, r.cachedBytes = map[string]cachedRecord{}, 0
	}
	if err != nil {
		return err
	}
	return batch.Commit(pebble.Sync)
}

// deleteAll deletes the records and the state together. It is durable at once, since the job may now overwrite files that the state referred to.
func (r *records) deleteAll() error {
	*r = records{db: r.db, cached: map[string]cachedRecord{}}
	return r.db.DeleteRange([]byte(recordPrefix), []byte(stateKey+"\x00"), pebble.Sync)
}

// Each visits the records as of the last checkpoint, in the order of their names.
func (r *records) Each(visit func(name string, record []byte) error) error {
	all, err := r.db.NewIter(&pebble.IterOptions{LowerBound: []byte(recordPrefix), UpperBound: []byte(stateKey)})
	if err != nil {
		return err
	}
	for all.First(); all.Valid() && err == nil; all.Next() {
		err = visit(string(all.Key()[len(recordPrefix):]), all.Value())
	}
	return errors.Join(err, all.Close())
}
