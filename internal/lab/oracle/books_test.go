package oracle

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"holdout/internal/lab/demotest"
	"holdout/internal/lab/load"
)

// testTheBooks has one client, so that the model can be compared with a real cluster without any search.
func testTheBooks(t *testing.T, d *demotest.Demo) {
	gateway := load.Gateway{Entry: "lax", Address: d.Manifest().Gateways["lax"]}
	answers, differences := compareBooks(t, gateway, "honest", func(cmd command) command { return cmd })
	if len(differences) > 0 {
		t.Errorf("the cluster differs from the model: %s", differences[0])
	}
	for _, refusal := range refusalsByRank {
		if answers[refusal] == 0 {
			t.Errorf("no order got %s", refusal)
		}
	}
	for name, mistake := range map[string]func(command) command{"keep": keepEveryHold, "refund": refundAnything, "force": ignoreForce} {
		if _, differences := compareBooks(t, gateway, name, mistake); len(differences) == 0 {
			t.Errorf("the model does not notice the mistake %q", name)
		}
	}
}

// compareBooks sends the same rounds every time. It counts the model's answers, and lists the replies that differ.
func compareBooks(t *testing.T, gateway load.Gateway, prefix string, change func(command) command) (answers map[string]int, differences []string) {
	c := client{gateway: gateway}
	defer c.hangUp()
	answers = map[string]int{}
	for seed := range uint64(12) {
		var operations []operation
		var replies []any
		attempt := 0
		demotest.Await(t, "an outcome for every order", func() (err error) { // an attempt has names of its own
			attempt++
			r := &round{prefix: fmt.Sprintf("%s:%d:%d:", prefix, seed, attempt), dice: rand.New(rand.NewPCG(seed, 0))}
			operations = []operation{r.keepBooks(false), r.readBooks(), r.openBooks()}
			for len(r.orders) < roundIDs {
				if operations = append(operations, r.keepBooks(false)); r.oneIn(3) {
					operations = append(operations, r.readBooks())
				}
			}
			var commands []command
			for _, op := range operations {
				for _, cmd := range op.commands {
					commands = append(commands, change(slices.Clone(cmd)))
				}
			}
			replies, err = c.call(commands...)
			return err
		})
		var state, want any
		for _, op := range operations {
			want, state = op.model(state)
			answers[shown(want)]++
			if got := op.answerIn(replies[:len(op.commands)]); got != shown(want) {
				differences = append(differences, fmt.Sprintf("%v gave %s, want %v", op.commands, got, want))
			}
			replies = replies[len(op.commands):]
		}
	}
	return answers, differences
}

func keepEveryHold(cmd command) command {
	if cmd[0] == "POST" && cmd[2] == "HOLD" && cmd[4] != "KEEP" {
		return slices.Insert(cmd, 4, "KEEP")
	}
	return cmd
}

func refundAnything(cmd command) command {
	if cmd[0] == "POST" && cmd[2] == "REFUND" {
		return slices.Delete(cmd, 2, 4)
	}
	return cmd
}

func ignoreForce(cmd command) command {
	return slices.DeleteFunc(cmd, func(word any) bool { return word == "FORCE" })
}
