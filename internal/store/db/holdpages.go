package db

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/store/keyspace"
	"holdout/internal/store/lsm"
	"holdout/internal/store/writeback"
	"holdout/internal/wire"
)

var errHoldsNotIndexed = errors.New("the store is still making its index of open holds")

// readHolds answers a wire.StepHolds.
func (v *View) readHolds(step *wire.PostingStep, answer *wire.Fetched, onward func() error) error {
	if err := v.checkStep(step); err != nil {
		return err
	}
	c := &holdCursor{view: v, onward: onward}
	if err := c.seek(step.Account, step.After); err != nil {
		return err
	}
	defer c.reportTombstones()
	answer.Postings = new(wire.PostingPage)
	for limit, size := min(step.Limit, wire.MaxPagePostings), 0; len(answer.Keys) < limit; {
		key, err := c.next()
		if key == nil {
			return err
		}
		hash := cluster.KeyHash(v.DB.Secret, key)
		if !step.Partitions.Has(cluster.PartitionOfHash(hash)) {
			continue
		}
		r, err := v.get(keyspace.AppendPath(nil, key, hash), hash)
		if err != nil {
			return err
		}
		if !schema.IsOpenHold(key, r.Value) || !bytes.Equal(schema.PayerOfHold(key, r.Value), step.Account) {
			continue
		}
		if answer.Postings.More = size >= wire.MaxPageBytes; answer.Postings.More {
			return nil
		}
		answer.Keys, answer.Values, size = append(answer.Keys, bytes.Clone(key)), append(answer.Values, bytes.Clone(r.Value)), size+len(key)+len(r.Value)
	}
	return nil
}

// A holdCursor merges the entries that the three layers of a view have under one payer.
type holdCursor struct {
	view   *View
	onward func() error
	work   int // since the last call of onward, in keys passed

	buffered [][]byte // the keys of holds, while the other two have entries
	listed   *writeback.Cursor
	stored   [][]byte
	rest     span         // that Pebble has beyond stored; Low is nil at the end
	passed   tombstoneRun // in Pebble
}

// charge calls onward once for each step's worth of work, whether that found anything or not.
func (c *holdCursor) charge(keys int) error {
	for c.work += keys; c.work >= lsm.KeysPerStep; c.work -= lsm.KeysPerStep {
		if err := c.onward(); err != nil {
			return err
		}
	}
	return nil
}

// seek charges for the layers in memory before it sorts them.
func (c *holdCursor) seek(payer, after []byte) error {
	const usualEntryBytes = 32
	v, hash := c.view, c.view.DB.Secret.Hash(payer)
	c.rest = span{Low: append(keyspace.AppendHoldKey(nil, hash, after), 0), High: keyspace.AppendHoldKey(nil, hash, []byte{engine.NamespaceID + 1})}
	c.passed.span, c.buffered = c.rest, v.buffered.HoldsOf(payer, after)
	shard := shardOfHoldEntry(c.rest.Low)
	if err := c.charge(len(c.buffered) + v.lists.Bytes(shard)/usualEntryBytes); err != nil {
		return err
	}
	slices.SortFunc(c.buffered, bytes.Compare)
	c.buffered, c.listed = slices.CompactFunc(c.buffered, bytes.Equal), v.lists.Range(shard, shard, c.rest.Low, c.rest.High)
	return nil
}

// next gives the key of the next hold that may be open, or nil at the end. It charges for reading that hold's record.
func (c *holdCursor) next() ([]byte, error) {
	for {
		if err := c.fillStored(); err != nil {
			return nil, err
		}
		var buffered, listed, stored []byte
		if len(c.buffered) > 0 {
			buffered = c.buffered[0]
		}
		if entry := c.listed.Key(); entry != nil {
			listed = entry[keyspace.HoldHeadBytes:]
		}
		if len(c.stored) > 0 {
			stored = c.stored[0][keyspace.HoldHeadBytes:]
		}
		key, mayBeOpen := lowerOf(lowerOf(buffered, listed), stored), true
		if key == nil {
			return nil, nil
		}
		if bytes.Equal(key, stored) {
			c.stored = c.stored[1:]
		}
		if bytes.Equal(key, listed) {
			mayBeOpen = c.listed.Value() != nil
			c.listed.Next()
		}
		if bytes.Equal(key, buffered) {
			c.buffered, mayBeOpen = c.buffered[1:], true
		}
		if !mayBeOpen {
			if err := c.charge(1); err != nil {
				return nil, err
			}
			continue
		}
		if err := c.charge(lsm.KeysPerStep / ReadsPerStep); err != nil {
			return nil, err
		}
		return key, nil
	}
}

// lowerOf takes nil for the end of a list.
func lowerOf(a, b []byte) []byte {
	if a == nil || b != nil && bytes.Compare(b, a) < 0 {
		return b
	}
	return a
}

// fillStored reads the view's Pebble until it has an entry, or none is left.
func (c *holdCursor) fillStored() error {
	const few = 64
	open := func(o *pebble.IterOptions) (*pebble.Iterator, error) {
		return c.view.disk.pebble.Clone(pebble.CloneOptions{IterOptions: o})
	}
	for len(c.stored) == 0 && c.rest.Low != nil && bytes.Compare(c.rest.Low, c.rest.High) < 0 {
		step, err := lsm.ScanStep(open, c.rest.Low, c.rest.High, few, nil)
		if err != nil {
			return c.view.DB.Check(err)
		}
		c.stored, c.rest.Low, c.passed.count = step.Keys, step.Next, c.passed.count+step.Tombstones
		if err := c.charge(step.Tombstones); err != nil {
			return err
		}
	}
	return nil
}

// reportTombstones is for those that the writer has not counted: from before a restart, or gathered a few at a time.
func (c *holdCursor) reportTombstones() {
	if c.passed.isLong() {
		c.view.DB.tombstones.add(c.passed)
	}
}
