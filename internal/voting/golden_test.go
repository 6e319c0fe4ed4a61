package voting

import (
	"testing"

	"holdout/internal/lab/golden"
)

func TestTheVotingMessagesOfEachFormatAreStillSpoken(t *testing.T) {
	golden.Encodings(t, "voting.txt", sampleMessages(), func(m Message) []byte { return m.Append(nil) }, DecodeMessage)
}
