package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"holdout/internal/clock"
	"holdout/internal/codec"
	"holdout/internal/process"
	"holdout/internal/store/cache"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// environment is what a replica needs from its server.
type environment struct {
	shelf  shelf
	budget budget
	tuning tuning
	clock  clock.Clock
	log    *slog.Logger
	stop   func(error) // ends the process
}

func newEnvironment(config process.Config, on shelf, t tuning, stop func(error)) (environment, error) {
	memoryBytes := config.Layout.Current().Settings.StoreMemoryBytes
	if memoryBytes < minMemoryBytes {
		return environment{}, fmt.Errorf("store_memory must be at least %d MiB", minMemoryBytes>>20)
	}
	return environment{shelf: on, budget: divide(memoryBytes), tuning: t, clock: config.Clock, log: config.Logger, stop: stop}, nil
}

// replica is one database: Pebble, the window in front of it, and the
// goroutine that moves layers from one to the other. A server replaces its
// replica when it starts a copy.
type replica struct {
	environment
	db           *pebble.DB
	blocks       *blockCache
	tableOptions sstable.ReaderOptions
	window       window
	due          dueIndex
	cache        *cache.Cache
	settled      settledIDs
	holds        atomic.Pointer[holdFilters]
	pacer        pacer

	cacheUsers readers

	// committing keeps batches, and the manifests and holdings in them, in order.
	committing sync.Mutex

	held       atomic.Pointer[holdings] // as they are now
	saved      atomic.Pointer[holdings] // as Pebble has them
	durable    atomic.Pointer[holdings] // as a crash would leave them
	committed  atomic.Uint64            // the index that Pebble has
	unsealed   atomic.Bool              // the archive has changed, and no layer may come to seal it
	unflushed  atomic.Bool              // Pebble has had a batch since it was last asked to flush
	flushed    atomic.Uint64            // the index that a crash would leave
	tableBytes atomic.Uint64            // as of the last flush
	asked      atomic.Bool              // some Fetch has come
	flushEnded atomic.Bool              // so flushed may be out of date
	hurry      atomic.Bool              // the log is waiting for a flush, to trim
	fault      atomic.Pointer[error]    // why it must not be read any more

	users   sync.RWMutex    // read-locked by each view, and locked for good by close
	closing context.Context // ends when close begins
	cancel  context.CancelFunc
	crowded chan struct{} // wakes the writer
	room    chan struct{} // wakes the applier
	written chan struct{} // closed when the writer has ended
	tidied  chan struct{} // likewise
}

// openReplica opens the current database. If there is none it makes one, with
// the given mark and holdings. An error is errDamaged if a copy would help.
func openReplica(env environment, start mark, h *holdings) (*replica, error) {
	r := &replica{
		environment: env,
		window:      window{maxBytes: env.budget.window, keep: env.tuning.keepVersions},
		pacer:       pacer{FS: env.shelf.files, clock: env.clock},
		crowded:     make(chan struct{}, 1),
		room:        make(chan struct{}, 1),
		written:     make(chan struct{}),
		tidied:      make(chan struct{}),
	}
	r.cacheUsers.current.Store(new(atomic.Int64))
	var err error
	options := pebbleOptions(&r.pacer, env.budget, pebbleLogger{env.log, env.stop}, r.check, func() { r.flushEnded.Store(true) })
	r.tableOptions = tableOptions(options)
	r.blocks = newBlockCache(env.budget.cache)
	defer r.blocks.Unref() // Pebble has its own reference while it is open
	options.Cache = r.blocks.Cache
	r.pacer.barred.Store(true)
	if r.db, err = pebble.Open(env.shelf.current(), options); err != nil {
		return nil, classify(err)
	}
	r.pacer.barred.Store(false)
	if err := r.load(start, h); err != nil {
		_ = r.db.Close() // the first error is the one that explains
		return nil, err
	}
	if r.cache, err = cache.New(env.budget.records); err != nil {
		return nil, errors.Join(err, r.db.Close())
	}
	if err := r.openSettled(); err != nil {
		r.cache.Close()
		_ = r.db.Close()
		return nil, classify(err)
	}
	r.closing, r.cancel = context.WithCancel(context.Background())
	go r.tidy()
	go r.writeLayers()
	return r, nil
}

func (r *replica) load(m mark, h *holdings) error {
	found, err := r.readDurable(markKey, func(in *codec.Reader) { m = readMark(in) })
	if err == nil && found {
		_, err = r.readDurable(holdingsKey, func(in *codec.Reader) { h = readHoldings(in) })
	} else if err == nil {
		err = r.initialize(m, h)
	}
	if err != nil {
		return classify(err)
	}
	r.window.floor, r.window.applied = m, m
	r.held.Store(h)
	r.saved.Store(h)
	r.durable.Store(h)
	r.committed.Store(uint64(m.Index))
	r.tableBytes.Store(uint64(r.db.Metrics().Total().TablesSize))
	r.flushed.Store(uint64(m.Index))
	return nil
}

func (r *replica) initialize(m mark, h *holdings) error {
	b := r.newBatch(0)
	b.set(markKey, m.append(nil))
	b.set(holdingsKey, h.append(nil))
	if err := r.commit(b); err != nil {
		return err
	}
	return r.db.Flush()
}

// readDurable reads a key as a crash would leave it.
func (r *replica) readDurable(key []byte, decode func(*codec.Reader)) (found bool, err error) {
	it, err := r.db.NewIter(&pebble.IterOptions{OnlyReadGuaranteedDurable: true})
	if err != nil {
		return false, err
	}
	if found = it.SeekPrefixGE(key); found {
		in := codec.NewReader(it.Value())
		decode(in)
		err = in.Finish()
	}
	return found, errors.Join(it.Close(), err)
}

// classify says of an error from Pebble whether the data or the disk is at fault.
func classify(err error) error {
	switch {
	case errors.Is(err, errDamaged):
		return err
	case isDiskFailure(err):
		return diskFailed(err)
	}
	return damaged(err)
}

// check acts on an error from Pebble, if there is one, and returns it explained.
func (r *replica) check(err error) error {
	if err == nil || errors.Is(err, errClosing) {
		return err
	}
	if err = classify(err); errors.Is(err, errDamaged) {
		r.condemn(err)
	} else {
		r.stop(err)
	}
	return err
}

// condemn takes the replica out of service for good.
func (r *replica) condemn(why error) {
	if r.fault.CompareAndSwap(nil, &why) {
		r.log.Error("out of service until a peer supplies a copy", "why", why)
	}
}

func (r *replica) condemned() error {
	if why := r.fault.Load(); why != nil {
		return *why
	}
	return nil
}

func (r *replica) applied() mark {
	_, applied := r.window.reach()
	return applied
}

func (r *replica) flushedIndex() voting.Index { return voting.Index(r.flushed.Load()) }

// apply adds the next entry. It waits while the window is full, and so passes
// the disk's pace back to the log.
func (r *replica) apply(ctx context.Context, e *wire.Applied) error {
	for r.window.bytes() >= r.window.maxBytes {
		signal(r.crowded)
		select {
		case <-r.room:
		case <-r.written:
			return errClosing
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	fed := r.holdings().fed()
	r.updateCache(e, fed)
	r.window.add(r.clock.Monotonic(), e, fed)
	return nil
}

// close waits for the views, and closes Pebble. With save set it first makes
// all that was applied durable. Nothing may be applied meanwhile.
func (r *replica) close(save bool) error {
	r.cancel()
	<-r.written
	<-r.tidied
	r.users.Lock()
	r.cache.Close()
	defer r.settled.Close()
	if save && r.condemned() == nil {
		if err := r.save(); err != nil {
			return fmt.Errorf("saving the last entries: %w", err)
		}
	}
	r.pacer.barred.Store(true)
	if err := r.db.Close(); err != nil && isDiskFailure(err) {
		return diskFailed(err)
	}
	return nil
}

// signal wakes whoever waits on c, which has room for one.
func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
