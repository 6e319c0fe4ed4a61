package engine

import (
	"errors"
	"testing"

	"holdout/internal/engine/logentry"
	"holdout/internal/format"
)

func TestAnEntryOfAnotherVersionIsRefusedAsSuch(t *testing.T) {
	data := Entry{Times: Times{Time: 1}}.Append(nil)
	data[0] = byte(format.Newest + 1)
	if _, err := logentry.DecodeEntry(data); !errors.Is(err, format.ErrUnsupported) {
		t.Errorf("got %v", err)
	}
}
