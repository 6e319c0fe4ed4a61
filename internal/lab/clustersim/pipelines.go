package clustersim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"holdout/internal/clock"
)

const (
	pipelinePace = 500 * time.Millisecond
	// Each write of a pipeline adds one to a digit of its own, in base four.
	// So the counter's last value says how often each one took effect.
	maxDigits = 12
	// A read of the large value is dearer than an ordinary command, and so many of them at once are a heavy one.
	largeBytes, largeReads = 4 << 10, 20
)

// sendPipelines holds the gateways to their word on one connection: commands take effect once and in
// the order sent, UNAVAILABLE means never, and UNKNOWN means never after a later command.
func sendPipelines(ctx context.Context, t *trace, teller *teller) {
	if _, ok := teller.persist(ctx, "SET", "large", strings.Repeat("v", largeBytes)); !ok {
		return
	}
	for count := 0; clock.Sleep(ctx, pipelinePace); count++ {
		key := fmt.Sprint("counter", count)
		var commands [][]any
		for digit, digits := 0, 1+teller.dice.IntN(maxDigits); digit < digits; {
			switch n := teller.dice.IntN(40); {
			case n == 0:
				commands = append(commands, append([]any{"MGET"}, slices.Repeat([]any{"large"}, largeReads)...))
			case n == 1:
				commands = append(commands, []any{"GET", "large"})
			case n < 16:
				commands = append(commands, []any{"GET", key})
			default:
				commands, digit = append(commands, []any{"INCRBY", key, int64(1) << (2 * digit)}), digit+1
			}
		}
		replies, err := oneOf(teller.dice, teller.clients...).Pipeline(commands...)
		if err != nil {
			continue
		}
		if last, ok := teller.persist(ctx, "GET", key); ok {
			judgePipeline(t, key, commands, replies, numberIn(last))
		}
	}
}

func judgePipeline(t *trace, key string, commands [][]any, replies []any, last int64) {
	var sum int64
	for n, command := range commands {
		if command[1] != key {
			continue
		}
		reply := replies[n]
		unknown, refused := reply == "UNKNOWN", reply == "UNAVAILABLE"
		if command[0] == "INCRBY" {
			step := command[2].(int64)
			switch times := last / step % 4; {
			case times > 1:
				t.fail(Linearizable, "%v took effect %d times", command, times)
			case times == 1 && refused:
				t.fail(NeverGuesses, "%v was refused for certain, and took effect", command)
			case times == 0 && !unknown && !refused:
				t.fail(Linearizable, "%v was answered %v, but the counter ends at %d", command, reply, last)
			default:
				sum += times * step
			}
		}
		if !unknown && !refused && numberIn(reply) != sum {
			t.fail(Linearizable, "command %d of a pipeline, %v, is answered %v and not %d", n, command, reply, sum)
		}
	}
	t.count("pipelines", 1)
	t.countIf("pipelines with an unknown outcome", slices.Contains(replies, "UNKNOWN"))
}

// numberIn gives 0 for nil, and -1 for what is no number.
func numberIn(reply any) int64 {
	if reply == nil {
		return 0
	}
	if n, err := strconv.ParseInt(fmt.Sprint(reply), 10, 64); err == nil {
		return n
	}
	return -1
}
