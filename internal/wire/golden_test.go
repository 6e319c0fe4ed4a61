package wire

import (
	"testing"

	"holdout/internal/lab/golden"
)

func TestTheMessagesOfEachFormatAreStillSpoken(t *testing.T) {
	golden.Encodings(t, "messages.txt", samples(), Encode, Decode)
}
