package lsm

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
)

// KeysPerStep take a few milliseconds to pass.
const KeysPerStep = 8192

// A Step is a bounded part of a scan. An iterator cannot give one, since each of its moves passes any number of tombstones.
type Step struct {
	Keys       [][]byte // the live ones that were wanted
	Tombstones int
	Next       []byte // where the next step begins, or nil at the end
}

var errStepEnded = errors.New("the step has ended")

// ScanStep reads the database as it is now, from low up to high. It stops once it has the most keys that
// were asked for, or has passed KeysPerStep of any kind. It wants every key if wanted is nil.
func ScanStep(db *pebble.DB, low, high []byte, most int, wanted func(key []byte) bool) (s Step, err error) {
	passed := 0
	visit := func(key *pebble.InternalKey, _ pebble.LazyValue, _ pebble.IteratorLevel) error {
		switch kind := key.Kind(); {
		case len(s.Keys) == most || passed == KeysPerStep:
			s.Next = bytes.Clone(key.UserKey)
			return errStepEnded
		case kind != pebble.InternalKeyKindSet && kind != pebble.InternalKeyKindSetWithDelete:
			s.Tombstones++
		case wanted == nil || wanted(key.UserKey):
			s.Keys = append(s.Keys, bytes.Clone(key.UserKey))
		}
		passed++
		return nil
	}
	if err = db.ScanInternal(context.Background(), block.CategoryUnknown, low, high, visit, nil, nil, nil, nil); errors.Is(err, errStepEnded) {
		err = nil
	}
	return s, err
}
