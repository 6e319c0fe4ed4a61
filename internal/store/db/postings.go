package db

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/store/postings"
	"holdout/internal/store/statements"
	"holdout/internal/wire"
)

func (v *View) postings() *postings.Reader {
	return v.archived[PostingBlocks].(postings.Snapshot).Reader(v.bufferedRange, v.At.Times)
}

// blockMiss is a key of a Fetch that asks for the block of a posting, or for its stored.Citation.
type blockMiss struct {
	key  []byte
	slot int
}

func isBlockQuery(key []byte) bool {
	_, isBlock := posting.ParseKey(key)
	_, _, isCitation := stored.ParseCitationKey(key)
	return isBlock || isCitation
}

func (m blockMiss) answer(r *postings.Reader) (value []byte, readBytes int, err error) {
	if number, isBlock := posting.ParseKey(m.key); isBlock {
		value, err = r.Block(number)
		return value, len(value), err
	}
	return r.Cite(m.key)
}

// findBlocks fills in the blocks that are kept. It stops once fits, which is told the size of each, returns false.
// A step is counted by what was read, since a short citation can lie in a block of megabytes.
func (v *View) findBlocks(misses []blockMiss, values [][]byte, fits func(size int) bool, onward func() error) error {
	slices.SortFunc(misses, func(a, b blockMiss) int { return bytes.Compare(a.key, b.key) }) // and so by number
	reader, reads := v.postings(), 0
	for _, m := range misses {
		if reads >= ReadsPerStep {
			if err := onward(); err != nil {
				return err
			}
			reads = 0
		}
		value, readBytes, err := m.answer(reader)
		if values[m.slot] = value; err != nil || !fits(len(value)) {
			return v.DB.Check(err)
		}
		reads += 1 + readBytes/bytesPerRead
	}
	return nil
}

// readPostings answers one step of a query for postings.
func (v *View) readPostings(step *wire.PostingStep, answer *wire.Fetched) (err error) {
	if err := v.checkStep(step); err != nil {
		return err
	}
	page := new(wire.PostingPage)
	switch step.Kind {
	case wire.StepRange:
		page, err = v.postings().Range(step.Number, step.Backward, step.Limit)
	case wire.StepPick:
		page.Spans, err = v.postings().Pick(step.Numbers)
	case wire.StepSeek:
		var number uint64
		if number, err = v.postings().Seek(step.Time, step.Partitions); number != 0 {
			page.Numbers = []uint64{number}
		}
	case wire.StepIndex, wire.StepNearest:
		return v.readStatementIndex(step, answer)
	}
	answer.Postings = page
	return v.DB.Check(err)
}

// checkStep makes sure that the view has every partition that a step reads. A posting that it lacked would pass for one that is not kept.
func (v *View) checkStep(step *wire.PostingStep) error {
	needed := step.Partitions
	switch step.Kind {
	case wire.StepRange:
		needed.Add(cluster.PartitionOfPosting(step.Number))
	case wire.StepPick:
		if len(step.Numbers) > wire.MaxPagePostings || !slices.IsSorted(step.Numbers) {
			return errors.New("the numbers of the postings are too many, or out of order")
		}
		for _, number := range step.Numbers {
			needed.Add(cluster.PartitionOfPosting(number))
		}
	case wire.StepSeek, wire.StepHolds:
	case wire.StepIndex, wire.StepNearest:
		if !posting.IsListKey(step.Account) {
			return errors.New("the key of a statement is that of no account or reference")
		}
		needed.Add(cluster.PartitionOf(v.DB.Secret, step.Account))
	default:
		return fmt.Errorf("a read of postings is of the unknown kind %d", step.Kind)
	}
	for p := range needed.All() {
		if !v.Has(p) {
			return NotOwnedError(p)
		}
	}
	return nil
}

func (v *View) readStatementIndex(step *wire.PostingStep, answer *wire.Fetched) error {
	index, account := v.archived[StatementIndex].(statements.Snapshot), cluster.KeyHash(v.DB.Secret, step.Account)
	page, limit := new(wire.PostingPage), min(step.Limit, wire.MaxPagePostings)
	if answer.Postings = page; !posting.IsRefKey(step.Account) {
		records, err := v.lookUp(&wire.Fetch{Keys: [][]byte{step.Account}}, func() error { return nil })
		if err != nil {
			return err
		}
		if step.Kind == wire.StepNearest {
			answer.Values = records
		}
		if records[0] == nil {
			page.Status = wire.PageNoAccount
			return nil
		}
	}
	search := index.From
	if step.Kind == wire.StepIndex || step.Backward {
		search = index.Before
	}
	var err error
	page.Numbers, err = search(v.bufferedRange, v.At.Times, account, step.Number, limit)
	return v.DB.Check(err)
}

// ArchiveBytes is what one dataset takes on the disk.
func (d *DB) ArchiveBytes(number int) int64 { return d.archives.each[number].DiskBytes() }

// BusyStatementEntries is statements.Snapshot.BusyEntries.
func (v *View) BusyStatementEntries(after engine.Times) [cluster.Partitions]uint64 {
	return v.archived[StatementIndex].(statements.Snapshot).BusyEntries(after)
}
