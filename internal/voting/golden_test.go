package voting

import (
	"testing"

	"holdout/internal/lab/golden"
	"holdout/internal/voting/protocol"
)

func TestTheVotingMessagesOfEachFormatAreStillSpoken(t *testing.T) {
	golden.Encodings(t, "voting.txt", sampleMessages(), func(m protocol.Message) []byte { return m.Append(nil) }, protocol.DecodeMessage)
}
