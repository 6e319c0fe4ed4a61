package lengths

import (
	"testing"

	"holdout/internal/engine"
	"holdout/internal/gateway/upstream"
)

func TestTheGuessFollowsLongValuesOnlyWhileTheyAreCommon(t *testing.T) {
	const long = 20_000
	var l Guess
	var deferred, plain upstream.Call
	increment, err := engine.Parse([][]byte{[]byte("INCR"), []byte("n")})
	if err != nil {
		t.Fatal(err)
	}
	deferred.Command, deferred.Need, plain.Cost.Values = increment, engine.Need{Longest: long, Total: long}, 1
	if l.NoteDeferral(&deferred, 0); l.usual != long {
		t.Errorf("after only long values the guess is %d", l.usual)
	}
	for range 100 {
		l.NoteReply(&plain, 20, 0)
	}
	if l.NoteDeferral(&deferred, 0); l.usual != 20 {
		t.Errorf("after one long value in a hundred the guess is %d", l.usual)
	}
}
