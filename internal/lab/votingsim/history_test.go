package votingsim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"holdout/internal/logpos"
)

// Both checks of the history must object to the same small examples.
func TestHistoryChecks(t *testing.T) {
	const nyc, den, lax = 6, 7, 8
	tests := []struct {
		name string
		// The second write is called at 30 and answered as given, or never.
		// Then one read ends before another begins, and they see these writes.
		answered      time.Duration
		first, second int
		linearizable  bool
	}{
		{"both see the acknowledged write", 40, 2, 2, true},
		{"a read misses an acknowledged write", 40, 1, 2, false},
		{"an unanswered write shows up late", 0, 1, 2, true},
		{"an unanswered write never shows up", 0, 1, 1, true},
		{"an unanswered write is seen and then unseen", 0, 2, 1, false},
	}
	for _, test := range tests {
		t.Run(test.name, func(t *testing.T) {
			var h history
			ok := true
			answer := func(at time.Duration, op *operation, write int) {
				ok = h.answer(at, op, uint64(write), logpos.Index(write)) == nil && ok
			}
			answer(20, h.call(10, nyc, true), 1)
			if write := h.call(30, nyc, true); test.answered != 0 {
				answer(test.answered, write, 2)
			}
			answer(60, h.call(50, den, false), test.first)
			answer(80, h.call(70, lax, false), test.second)
			if ok != test.linearizable || h.linearizable() != test.linearizable {
				t.Errorf("by versions %v, by Porcupine %v; want %v", ok, h.linearizable(), test.linearizable)
			}
		})
	}
}

func TestTheRegisterThatCountsReadsJudgesAsAPlainOneDoes(t *testing.T) {
	plain := porcupine.Model{
		Init: func() any { return uint64(0) },
		Step: func(state, input, _ any) (bool, any) {
			op := input.(*operation)
			return op.write || op.value == state, op.value
		},
	}
	dice, verdicts := rand.New(rand.NewPCG(1, 2)), map[bool]int{}
	for range 5000 {
		var operations []porcupine.Operation
		writes := 1 + dice.Uint64N(4)
		for n := range writes + dice.Uint64N(6) {
			op, called := &operation{write: n < writes, value: n + 1}, dice.Int64N(10)
			if !op.write {
				op.value = dice.Uint64N(writes + 1)
			}
			operations = append(operations, porcupine.Operation{Input: op, Call: called, Return: called + dice.Int64N(8)})
		}
		want := porcupine.CheckOperations(plain, operations)
		if verdicts[want]++; porcupine.CheckOperations(registerFor(operations), operations) != want {
			t.Fatalf("the plain register says %v of %+v", want, operations)
		}
	}
	if min(verdicts[true], verdicts[false]) < 1000 {
		t.Errorf("the histories were too one-sided: %v", verdicts)
	}
}
