package memory

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lognode/feed"
	"holdout/internal/lognode/resident"
	"holdout/internal/logpos"
	"holdout/internal/net/transport"
	"holdout/internal/sched"
	"holdout/internal/storage/wal"
	"holdout/internal/voting/protocol"
	"holdout/internal/wire"
)

// applyGap is how long released entries gather before the memory takes them. A leader's
// overlay covers that time, so it costs no fetch, and it saves a wake-up for each entry.
const applyGap = 20 * time.Millisecond

// World is the rest of the log process. Its methods are called from several goroutines.
type World interface {
	// Progress also gives a channel that is closed when there is more.
	Progress() (feed.Progress, <-chan struct{})
	// Leads reports whether this log leads, or is about to.
	Leads() bool
	// WritesAreLate reports whether some gateway last said so.
	WritesAreLate(now time.Duration) bool
	// Send may drop the message.
	Send(to cluster.Process, lane transport.Lane, m wire.Message)
	// Mismatch is told of each difference between the memory and a store, in words for the operator.
	Mismatch(text string)
}

// Config is what a Memory reads from.
type Config struct {
	Site      string
	Layout    *cluster.Live
	Clock     clock.Clock
	Log       feed.Log
	Stores    *feed.Stores
	Decoded   *feed.Decoded
	Questions *feed.Questions // the caller delivers the stores' answers to it
	World     World
}

// Memory is the log's resident.Cache, with what keeps it current, loads it and compares it with the stores.
type Memory struct {
	*resident.Cache
	cfg      Config
	hurry    chan struct{} // signalled when something waits for Run
	applying feed.Scratch  // scratch, of Run

	takers       chan struct{} // has an element for each scan that is taking a page
	loadingUntil atomic.Int64  // see IsLoading
	checked      atomic.Uint64

	mismatches atomic.Uint64
	distrusted atomic.Bool // the cache must be reset before its next entry
}

// New gives a Memory that leaves the cache empty until Run is called.
func New(cache *resident.Cache, cfg Config) *Memory {
	return &Memory{Cache: cache, cfg: cfg, hurry: make(chan struct{}, 1), takers: make(chan struct{}, max(runtime.GOMAXPROCS(0)/coresPerTaker, 1))}
}

// Status adds the outcome of the comparisons to the cache's own.
func (m *Memory) Status() logapi.Memory {
	status := m.Cache.Status()
	status.Checked, status.Mismatches = m.checked.Load(), m.mismatches.Load()
	return status
}

// Run gives the cache each released entry. It begins wherever the log is, and starts over whenever it
// cannot be sure that the stores' data follows from what it has by those entries alone.
func (m *Memory) Run(ctx context.Context) error {
	layout := m.cfg.Layout.Current()
	if layout.Settings.LogMemoryBytes == 0 {
		<-ctx.Done()
		return nil
	}
	ctx, stop := context.WithCancel(ctx)
	var tasks sync.WaitGroup
	defer m.Reset(logpos.Position{})
	defer tasks.Wait()
	defer stop()
	m.Exclude(layout.Ruled())
	tasks.Go(func() { m.runPreloads(ctx) })
	tasks.Go(func() { m.runSpotChecks(ctx) })

	gap := sched.NewTicker(applyGap)
	defer gap.Stop()
	for ctx.Err() == nil {
		progress, changed := m.cfg.World.Progress()
		current, outdated := m.cfg.Layout.Watch()
		if current != layout {
			// A layout that this log never saw may have ruled against the copy that the cache was loaded from.
			if current.Version > layout.Version+1 || current.Era.Number != layout.Era.Number {
				m.Reset(logpos.Position{})
			}
			m.Exclude(current.Ruled())
			layout = current
		}
		if m.distrusted.Swap(false) {
			m.Reset(logpos.Position{})
			clock.Sleep(ctx, m.penalty())
			continue
		}
		more, err := m.advance(progress.Released)
		if err != nil {
			return err
		}
		if more {
			continue
		}
		select {
		case <-gap.C:
		case <-m.hurry:
			continue
		}
		select {
		case <-changed:
		case <-outdated:
		case <-m.hurry:
		case <-ctx.Done():
		}
	}
	return nil
}

// advance applies some released entries, and reports whether more are waiting.
func (m *Memory) advance(released logpos.Index) (more bool, err error) {
	at := m.Position()
	if at.Index == 0 || !m.logHas(at) { // the entries that follow were trimmed, or skipped for a snapshot
		if start, ok := m.positionAt(released); ok || at.Index != 0 {
			m.Reset(start)
		}
		return false, nil
	}
	if released <= at.Index {
		return false, nil
	}
	entries, err := m.cfg.Log.Entries(at.Index+1, released+1, feed.MaxApplyBytes)
	if protocol.IsTrimmed(err) {
		return false, nil
	} else if err != nil {
		return false, wal.StopError("read", err)
	}
	for applied, err := range m.cfg.Decoded.ReadAll(entries, &m.applying) {
		if err != nil {
			return false, err
		}
		if applied.Position = m.cfg.Log.Marked(applied.Position); applied.Position.Term.Era() != at.Term.Era() {
			m.Reset(applied.Position) // a forced recovery may have changed the stores without an entry
			return true, nil
		}
		m.Apply(&applied.Applied, applied.Hashes)
	}
	return m.Applied() < released, nil
}

// positionAt is the position of the log's entry at an index, or zero if it has none.
func (m *Memory) positionAt(i logpos.Index) (logpos.Position, bool) {
	term, err := m.cfg.Log.Term(i)
	if err != nil || i == 0 {
		return logpos.Position{}, false
	}
	return m.cfg.Log.Marked(logpos.Position{Term: term, Index: i}), true
}

func (m *Memory) logHas(p logpos.Position) bool {
	own, ok := m.positionAt(p.Index)
	return ok && own == p
}

// reportMismatch acts on an error that wraps resident.ErrMismatch. Nothing tells which side is
// wrong. So the log gives up its memory, and a leader has the stores compared with each other.
func (m *Memory) reportMismatch(store cluster.Process, err error) {
	if !errors.Is(err, resident.ErrMismatch) {
		return
	}
	m.mismatches.Add(1)
	m.distrusted.Store(true)
	sched.Nudge(m.hurry)
	m.cfg.World.Mismatch(fmt.Sprintf("%v. The store is %s. This log will load its memory again; "+
		"run `holdout scrub` to see whether that store is wrong, and if it is not, test the memory of this machine and of the leader's", err, store))
}

// penalty is how long the log goes without its memory after a mismatch. That gives the scrub time to find a wrong store.
func (m *Memory) penalty() time.Duration {
	return min(10*time.Second<<min(m.mismatches.Load()-1, 10), time.Hour)
}
