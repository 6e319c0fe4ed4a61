package engine

import (
	"errors"
	"testing"

	"holdout/internal/format"
)

func TestAnEntryOfAnotherVersionIsRefusedAsSuch(t *testing.T) {
	data := Entry{Time: 1}.Append(nil)
	data[0]++
	if _, err := DecodeEntry(data); !errors.Is(err, format.ErrMismatch) {
		t.Errorf("got %v", err)
	}
}
