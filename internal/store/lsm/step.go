package lsm

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// KeysPerStep take a few milliseconds to pass.
const KeysPerStep = 8192

// A Step is a bounded part of a scan. A plain iterator cannot give one, since each of its moves passes any number of tombstones.
type Step struct {
	Keys       [][]byte // the live ones that were wanted
	Gaps       []int    // how many tombstones lie before each of those, and behind the last
	Tombstones int
	Next       []byte // where the next step begins, or nil at the end
}

// An Opener opens an iterator, as pebble.DB.NewIter does.
type Opener func(*pebble.IterOptions) (*pebble.Iterator, error)

// ScanStep reads keys from low up to high, none of which begins with a zero. It stops once it has the most that
// were asked for, or has passed KeysPerStep of any kind. It wants every key if wanted is nil.
//
// Pebble shows each key to SkipPoint, even a deleted one, and compares the next with the limit of the move. So lowering that limit
// in place ends the move. Pebble does not promise that. If it ceased to hold, a step would only be longer, and a test would fail.
func ScanStep(open Opener, low, high []byte, most int, wanted func(key []byte) bool) (s Step, err error) {
	limit, passed, gap := bytes.Clone(high), 0, 0
	it, err := open(&pebble.IterOptions{LowerBound: low, UpperBound: high, SkipPoint: func(key []byte) bool {
		if passed < KeysPerStep && len(s.Keys) < most {
			passed, gap, s.Tombstones = passed+1, gap+1, s.Tombstones+1 // until it proves live
		} else if s.Next == nil {
			s.Next, limit[0] = bytes.Clone(key), 0
		}
		return false
	}})
	if err != nil {
		return s, err
	}
	for state := it.SeekGEWithLimit(low, limit); state == pebble.IterValid && s.Next == nil; state = it.NextWithLimit(limit) {
		if gap, s.Tombstones = gap-1, s.Tombstones-1; wanted == nil || wanted(it.Key()) {
			s.Keys, s.Gaps, gap = append(s.Keys, bytes.Clone(it.Key())), append(s.Gaps, gap), 0
		}
	}
	s.Gaps = append(s.Gaps, gap)
	return s, it.Close()
}
