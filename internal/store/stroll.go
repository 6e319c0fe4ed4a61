package store

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// viewHolding fails unless the view has all the partitions.
func (d *DB) viewHolding(at voting.Index, partitions cluster.PartitionSet) (*view, error) {
	v, err := d.view(at)
	if err != nil {
		return nil, err
	}
	for p := range partitions.All() {
		if !v.has(p) {
			v.close()
			return nil, fmt.Errorf("the store does not hold partition %d at index %d", p, at)
		}
	}
	return v, nil
}

// ThrottledScan is a long read of a view.
type ThrottledScan struct {
	ctx   context.Context
	view  *view
	pacer *Pacer
}

func (v *view) ThrottledScan(ctx context.Context, restPerWork int) *ThrottledScan {
	return &ThrottledScan{ctx: ctx, view: v, pacer: NewPacer(v.DB.clock, restPerWork)}
}

// step may rest. It fails once the reader has gone, or the replica wants to close.
func (s *ThrottledScan) step() error {
	if !s.pacer.step() {
		return nil
	}
	if s.view.DB.closing.Err() != nil {
		return errClosing
	}
	return s.ctx.Err()
}

// partition visits every record of a partition, which the view must have.
// A settled id may come twice, or after it was forgotten.
func (s *ThrottledScan) partition(p cluster.Partition, visit func(key []byte, r record) error) error {
	var failure error
	goOn := func(key []byte, r record) bool {
		if failure = s.step(); failure == nil {
			failure = visit(key, r)
		}
		return failure == nil
	}
	v := s.view
	err := v.walk(partitionSpan(p), func(path []byte, r record) bool { return goOn(keyOfPath(path), r) })
	for number := 0; number < datasetCount && err == nil && failure == nil; number++ {
		visited := map[string][]byte{} // the archive may already have what the walk has found in memory
		for _, r := range v.buffered(number, p) {
			visited[string(r.Key)] = r.Value
		}
		archived := v.archived[number]
		err = v.DB.check(archived.Walk(p, 0, archived.End(), func(_ uint64, key, value []byte) bool {
			earlier, ok := visited[string(key)]
			return ok && bytes.Equal(earlier, value) || goOn(key, record{value: value})
		}))
	}
	return cmp.Or(err, failure)
}
