package db

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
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
	return s.Err()
}

// View is the view that the scan reads.
func (s *ThrottledScan) View() *View { return s.view }

// RestPerWork is the pace that the scan was given.
func (s *ThrottledScan) RestPerWork() int { return s.pacer.restPerWork }

// Err is why the scan must end, or nil.
func (s *ThrottledScan) Err() error {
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
	return s.PartitionFrom(p, after, 0, visit)
}

// PartitionFrom is PartitionSince for a caller who knows a block before which none of the ids is.
func (s *ThrottledScan) PartitionFrom(p cluster.Partition, after engine.Times, firstIDBlock uint64, visit func(key []byte, r Record) error) error {
	var failure error
	goOn := func(key []byte, r Record) bool {
		if failure = s.Step(); failure == nil && MayFollow(key, r.Value, after) {
			failure = visit(key, r)
		}
		return failure == nil
	}
	v, first := s.view, [DatasetCount]uint64{SettledIDs: firstIDBlock}
	err := v.Walk(keyspace.PartitionSpan(p), func(path []byte, r Record) bool { return goOn(keyspace.KeyOfPath(path), r) })
	for number := 0; number < DatasetCount && err == nil && failure == nil; number++ {
		visited := map[string][]byte{} // the archive may already have what the walk has found in memory
		for _, r := range v.Buffered(number, p) {
			visited[string(r.Key)] = r.Value
		}
		archived := v.archived[number]
		err = v.DB.Check(archived.WalkRecent(p, after, first[number], archived.End(), func(_ uint64, key, value []byte) bool {
			earlier, ok := visited[string(key)]
			return ok && bytes.Equal(earlier, value) || goOn(key, Record{Value: value})
		}))
	}
	return cmp.Or(err, failure)
}

// Blocks is dataset.Snapshot.WalkRecent for one archive of the view.
func (s *ThrottledScan) Blocks(number int, p cluster.Partition, after engine.Times, first, end uint64, visit func(block uint64, key, value []byte) error) error {
	var failure error
	err := s.view.archived[number].WalkRecent(p, after, first, end, func(block uint64, key, value []byte) bool {
		if failure = s.Step(); failure == nil {
			failure = visit(block, key, value)
		}
		return failure == nil
	})
	return cmp.Or(s.view.DB.Check(err), failure)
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
