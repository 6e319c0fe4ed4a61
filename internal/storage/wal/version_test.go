package wal

import (
	"bytes"
	"errors"
	"testing"

	"holdout/internal/format"
)

func TestALogOfAnotherVersionIsNotTakenForDamage(t *testing.T) {
	segment := bytes.Replace(header{number: 1}.record(), []byte("log 5"), []byte("log 4"), 1)
	finishRecord(segment, headerSalt, 0)
	if _, err := scanSegment(1, segment); !errors.Is(err, format.ErrUnsupported) || errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}
