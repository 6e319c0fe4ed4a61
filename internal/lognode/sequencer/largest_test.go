package sequencer

import (
	"slices"
	"strings"
	"testing"

	"holdout/internal/engine"
	"holdout/internal/format"
	"holdout/internal/wire"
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

func TestAnAnswerTellsWhetherItsBatchWroteFarLessThanItsSize(t *testing.T) {
	value := strings.Repeat("v", 1000)
	for _, active := range []format.Version{format.Fifth, format.Sixth} {
		r := newRig(t)
		r.active = active
		s := r.register()
		for _, c := range []struct {
			command string
			little  bool
		}{
			{"SET k " + value + " NX", false},
			{"SET k " + value + " NX", true},
			{"SETNX k " + value, true},
			{"SET k " + value, false},
			{"INCR n", false},
		} {
			commands := []string{c.command}
			if c.little || !strings.HasSuffix(c.command, "NX") {
				commands = slices.Repeat(commands, 50)
			}
			b := s.batch(commands...)
			r.seq.Receive(gateway, r.list(b), len(wire.Encode(b)))
			r.step()
			r.settle()
			answers := r.answersTo(b)
			if got, want := answers[len(answers)-1].WroteLittle, c.little && active >= format.Sixth; got != want {
				t.Errorf("in format %d, %d of %.12q wrote little: %v, want %v", active, len(commands), c.command, got, want)
			}
		}
	}
}
