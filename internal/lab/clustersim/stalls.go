package clustersim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

// Stalls has the faults of Mixed, while every store pauses again and again, and more
// clients send pipelines in which only some commands need a store. So the leader parks all the time.
var Stalls Plot = (*world).playStalls

const (
	stallClients = 4
	stallPace    = 60 * time.Millisecond
)

func (w *world) playStalls() {
	w.stalling.Store(true)
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for n := range stallClients {
		dial := func(g load.Gateway) (net.Conn, error) {
			conn, err := w.dialCrowd(g)
			return trickling{conn}, err
		}
		teller := w.tellerWith(rand.New(rand.NewPCG(w.seed, uint64(100+n))), dial)
		clients.Go(func() { sendPartlyColdPipelines(ctx, w.trace, teller, fmt.Sprint("stall", n, ":")) })
	}
	w.play()
	cancel()
	clients.Wait()
}

// trickling writes slowly, so that one pipeline is spread over several batches.
type trickling struct{ net.Conn }

func (c trickling) Write(b []byte) (written int, err error) {
	const piece = 150
	for ; written < len(b) && err == nil; time.Sleep(2 * time.Millisecond) {
		var n int
		n, err = c.Conn.Write(b[written:min(written+piece, len(b))])
		written += n
	}
	return written, err
}

// sendPartlyColdPipelines is judged like sendPipelines. The leader has the counter in memory, but some
// commands also name a key that it must fetch. The commands behind those could run at once, and must not.
func sendPartlyColdPipelines(ctx context.Context, t *trace, teller *teller, prefix string) {
	if _, ok := teller.persist(ctx, "SET", "large", strings.Repeat("v", largeBytes)); !ok {
		return
	}
	for count := 0; clock.Sleep(ctx, stallPace); count++ {
		key := fmt.Sprint(prefix, count)
		var sent, judged [][]any
		var replyAt []int // for each command that is judged
		for digit := 0; digit < maxDigits; {
			cold, increment := fmt.Sprint(key, ":", len(sent)), []any{"INCRBY", key, int64(1) << (2 * digit)}
			command := increment
			switch n := teller.dice.IntN(20); {
			case n == 0 && digit > 0: // it is parked, and then deferred
				sent = append(sent, []any{"MGET", "large", cold})
				continue
			case n < 4:
				command = []any{"MGET", key, cold}
				sent = append(sent, command)
			case n < 8:
				sent, digit = append(sent, []any{"MULTI"}, increment, []any{"EXISTS", cold}, []any{"EXEC"}), digit+1
			default:
				sent, digit = append(sent, increment), digit+1
			}
			judged, replyAt = append(judged, command), append(replyAt, len(sent)-1)
		}
		all, err := oneOf(teller.dice, teller.clients...).Pipeline(sent...)
		if err != nil {
			continue
		}
		replies := make([]any, len(judged))
		for n, at := range replyAt {
			replies[n] = all[at]
			if list, ok := all[at].([]any); ok {
				replies[n] = list[0]
			}
		}
		if last, ok := teller.persist(ctx, "GET", key); ok {
			judgePipeline(t, key, judged, replies, numberIn(last))
		}
	}
}
