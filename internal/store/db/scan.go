package db

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/logpos"
	"holdout/internal/store/keyspace"
)

// ViewHolding fails unless the view has all the partitions.
func (d *DB) ViewHolding(at logpos.Index, partitions cluster.PartitionSet) (*View, error) {
	v, err := d.View(at)
	if err != nil {
		return nil, err
	}
	for p := range partitions.All() {
		if !v.Has(p) {
			v.Close()
			return nil, fmt.Errorf("the store does not hold partition %d at index %d", p, at)
		}
	}
	return v, nil
}

// ThrottledScan is a long read of a view.
type ThrottledScan struct {
	ctx   context.Context
	view  *View
	pacer *Pacer
}

// ThrottledScan begins a scan that rests for restPerWork times as long as it has worked.
func (v *View) ThrottledScan(ctx context.Context, restPerWork int) *ThrottledScan {
	return &ThrottledScan{ctx: ctx, view: v, pacer: NewPacer(v.DB.Clock, restPerWork)}
}

// Step may rest. It fails once the reader has gone, or the database wants to close.
func (s *ThrottledScan) Step() error {
	if !s.pacer.Step() {
		return nil
	}
	if s.view.DB.closing.Err() != nil {
		return ErrClosing
	}
	return s.ctx.Err()
}

// Partition visits every record of a partition, which the view must have.
// A settled id may come twice, or after it was forgotten.
func (s *ThrottledScan) Partition(p cluster.Partition, visit func(key []byte, r Record) error) error {
	return s.PartitionSince(p, engine.Times{}, visit)
}

// MayFollow reports whether a record may have been written after the position that has these times. Only the records of
// datasets tell when they were written, so it is true of all others. Zero times stand for the start of the log.
func MayFollow(key, value []byte, at engine.Times) bool {
	if at.Uptime == 0 && at.Postings == 0 {
		return true
	}
	number, archived := datasetOf(key, value)
	return !archived || datasets[number].MayFollow(key, value, at)
}

// PartitionSince is Partition for the records that may follow a position of the view's own era and history.
func (s *ThrottledScan) PartitionSince(p cluster.Partition, after engine.Times, visit func(key []byte, r Record) error) error {
	return s.Locate(p, after, func(_ uint64, key []byte, r Record) error { return visit(key, r) })
}

// NoBlock stands for the block of a record that was found in memory or in Pebble.
const NoBlock = math.MaxUint64

// Locate is PartitionSince, but also says in which block of its archive each record is.
func (s *ThrottledScan) Locate(p cluster.Partition, after engine.Times, visit func(block uint64, key []byte, r Record) error) error {
	var failure error
	goOn := func(block uint64, key []byte, r Record) bool {
		if failure = s.Step(); failure == nil && MayFollow(key, r.Value, after) {
			failure = visit(block, key, r)
		}
		return failure == nil
	}
	v := s.view
	err := v.Walk(keyspace.PartitionSpan(p), func(path []byte, r Record) bool { return goOn(NoBlock, keyspace.KeyOfPath(path), r) })
	for number := 0; number < DatasetCount && err == nil && failure == nil; number++ {
		visited := map[string][]byte{} // the archive may already have what the walk has found in memory
		for _, r := range v.Buffered(number, p) {
			visited[string(r.Key)] = r.Value
		}
		archived := v.archived[number]
		err = v.DB.Check(archived.WalkRecent(p, after, 0, archived.End(), func(block uint64, key, value []byte) bool {
			earlier, ok := visited[string(key)]
			return ok && bytes.Equal(earlier, value) || goOn(block, key, Record{Value: value})
		}))
	}
	return cmp.Or(err, failure)
}

// Blocks visits a partition's records in the blocks of one archive from first up to, but without, end.
func (s *ThrottledScan) Blocks(number int, p cluster.Partition, first, end uint64, visit func(block uint64, key []byte, r Record) error) error {
	var failure error
	err := s.view.archived[number].Walk(p, first, end, func(block uint64, key, value []byte) bool {
		if failure = s.Step(); failure == nil {
			failure = visit(block, key, Record{Value: value})
		}
		return failure == nil
	})
	return cmp.Or(s.view.DB.Check(err), failure)
}

// An Edition stays the same for as long as no archive gains an old record or moves one to another block, and no partition is dropped.
type Edition struct{ opening, changes uint64 }

// Edition waits for a commit that is under way, so a view that is opened afterwards has all changes that it counts.
func (d *DB) Edition() Edition {
	d.committing.Lock()
	defer d.committing.Unlock()
	e := Edition{opening: d.archives.opening}
	for _, archive := range d.archives.all {
		e.changes += archive.milestones.forgotten
	}
	for _, drops := range d.Partitions().Incarnation {
		e.changes += uint64(drops)
	}
	return e
}

const (
	// workBetweenRests is how long work in the background goes on before it rests.
	workBetweenRests = time.Millisecond
	maxRest          = 50 * time.Millisecond
	// stepsPerLook spares most steps a look at the clock.
	stepsPerLook = 64
)

// Pacer paces long work by the time that it takes, which covers the disk as well as the
// processor. That its rests come often matters more than their length: while every
// processor has a goroutine that never waits, Go looks at the network only each 10 ms.
type Pacer struct {
	clock       clock.Clock
	restPerWork int // zero: it never rests
	steps       int
	rested      time.Duration
}

// NewPacer returns a Pacer that rests for restPerWork times as long as it has worked.
func NewPacer(c clock.Clock, restPerWork int) *Pacer {
	return &Pacer{clock: c, restPerWork: restPerWork, rested: c.Monotonic()}
}

// Step is pause, for a loop whose steps are tiny. It reports whether it has looked at the clock.
func (s *Pacer) Step() bool {
	if s.steps++; s.steps%stepsPerLook != 0 {
		return false
	}
	s.pause()
	return true
}

// pause rests, if it is time to.
func (s *Pacer) pause() {
	if worked := s.clock.Monotonic() - s.rested; worked >= workBetweenRests {
		time.Sleep(min(time.Duration(s.restPerWork)*worked, 2*maxRest))
		s.rested = s.clock.Monotonic()
	}
}
