package db

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"holdout/internal/cluster"
	"holdout/internal/voting"
)

// ViewHolding fails unless the view has all the partitions.
func (d *DB) ViewHolding(at voting.Index, partitions cluster.PartitionSet) (*View, error) {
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
	var failure error
	goOn := func(key []byte, r Record) bool {
		if failure = s.Step(); failure == nil {
			failure = visit(key, r)
		}
		return failure == nil
	}
	v := s.view
	err := v.Walk(PartitionSpan(p), func(path []byte, r Record) bool { return goOn(KeyOfPath(path), r) })
	for number := 0; number < DatasetCount && err == nil && failure == nil; number++ {
		visited := map[string][]byte{} // the archive may already have what the walk has found in memory
		for _, r := range v.Buffered(number, p) {
			visited[string(r.Key)] = r.Value
		}
		archived := v.archived[number]
		err = v.DB.Check(archived.Walk(p, 0, archived.End(), func(_ uint64, key, value []byte) bool {
			earlier, ok := visited[string(key)]
			return ok && bytes.Equal(earlier, value) || goOn(key, Record{Value: value})
		}))
	}
	return cmp.Or(err, failure)
}
