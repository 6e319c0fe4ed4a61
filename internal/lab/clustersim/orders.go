package clustersim

import (
	"context"
	"fmt"
	"strings"
	"time"

	"holdout/internal/clock"
)

const orderPace = time.Second

// payOrder adds a letter to the order's key, and pays for it. It may count for long enough to be deferred.
// With the letter x it fails in the end, and so must do neither.
const payOrder = `
redis.call('APPEND', KEYS[1], ARGV[1])
local balance = redis.call('TRANSFER', KEYS[1], KEYS[1], KEYS[2], 1)
for i = 1, ARGV[2] do end
assert(ARGV[1] ~= 'x')
return balance`

const readOrder = `return {redis.call('GET', KEYS[1]) or '', redis.call('BALANCE', KEYS[1])[1][1]}`

// placeOrders holds scripts to being atomic, and to taking effect once and in their connection's order.
// Each order has a key, an account and an id of one name.
func placeOrders(ctx context.Context, t *trace, teller *teller) {
	if _, ok := teller.persist(ctx, "OPEN", "market", 0); !ok {
		return
	}
	for count := 0; clock.Sleep(ctx, orderPace); count++ {
		order := fmt.Sprint("order", count)
		if _, ok := teller.persist(ctx, "OPEN", order, 1); !ok {
			return
		}
		pay := func(letter string) []any {
			return []any{"EVAL", payOrder, 2, order, "market", letter, oneOf(teller.dice, 0, 0, 1000, 10_000)}
		}
		replies, err := oneOf(teller.dice, teller.clients...).Pipeline(
			[]any{"APPEND", order, "a"}, pay("x"), pay("p"), []any{"APPEND", order, "z"})
		if err != nil {
			continue
		}
		if reply, ok := teller.persist(ctx, "EVAL_RO", readOrder, 1, order); ok {
			judgeOrder(t, order, replies, reply)
		}
	}
}

func judgeOrder(t *trace, order string, replies []any, state any) {
	pair, _ := state.([]any)
	if len(pair) != 2 {
		t.fail(Durable, "%s was opened, and now reads as %v", order, state)
	}
	letters, want := fmt.Sprint(pair[0]), ""
	for n, letter := range []string{"a", "x", "p", "z"} {
		reply := replies[n]
		if letter != "x" && reply != "UNAVAILABLE" && (reply != "UNKNOWN" || strings.Contains(letters, letter)) {
			want += letter
		}
	}
	if letters != want {
		t.fail(Linearizable, "the commands of %s are answered %v, and it reads %q and not %q", order, replies, letters, want)
	}
	if paid := strings.Contains(letters, "p"); paid != (pair[1] == int64(0)) {
		t.fail(Money, "%s reads %q, but has a balance of %v", order, letters, pair[1])
	}
	t.count("orders paid by script", 1)
}
