package sequencer

import (
	"strings"
	"testing"

	"holdout/internal/engine"
)

func TestWhatIsTooLargeForTheLinksIsRefusedAndTheRestRuns(t *testing.T) {
	r := newRig(t)
	light, heavy := r.register(), r.register()
	r.largestEntry = 1_500_000
	value := strings.Repeat("v", engine.MaxValueBytes)
	b := heavy.sendHeavy("SET a "+value, "MSET b "+value+" c v", "INCR n")
	r.settle()
	r.pass(TickEvery)
	r.want(r.replyTo(b), 1)
	if got := r.answersTo(b)[0].Replies[1]; got.Kind != engine.KindError || string(got.Text) != "UNAVAILABLE "+tooLargeForLinks {
		t.Errorf("the reply is %v", got)
	}
	r.want(light.do("EXISTS a b c"), 1)
	r.want(light.do("INCR n"), 2)
}
