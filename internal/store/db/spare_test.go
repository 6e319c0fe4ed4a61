package db

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"holdout/internal/store/keyspace"
)

func TestSparesThatAnEarlierBinaryHasLeftBehindAreNotRead(t *testing.T) {
	r := newHoldRig(t)
	flush := func() {
		r.apply()
		must(t, errors.Join(r.writeBack(), r.pebble.Flush(), r.noteFlush()))
	}
	readWithBadPosition := func() (DurableState, error) {
		return readState(r.getOrSpare(func(key []byte) ([]byte, bool, error) {
			if bytes.Equal(key, keyspace.AppliedKey) {
				return nil, false, Damaged("a bad block")
			}
			value, closer, err := r.pebble.Get(key)
			if err == pebble.ErrNotFound {
				return nil, false, nil
			}
			must(t, err)
			defer closer.Close()
			return bytes.Clone(value), true, nil
		}))
	}
	flush()
	earlier := r.Applied()
	if state, err := readWithBadPosition(); err != nil || state.Applied != earlier {
		t.Fatalf("the spare gives %v and %v, at %v", state.Applied, err, earlier)
	}

	flush()
	must(t, r.pebble.Set(keyspace.SpareKey(keyspace.AppliedKey), earlier.Append(nil), pebble.NoSync))
	if state, err := readWithBadPosition(); !errors.Is(err, ErrDamaged) {
		t.Fatalf("an outdated spare gives %v and %v, at %v", state.Applied, err, r.Applied())
	}
}
