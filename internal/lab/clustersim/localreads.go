package clustersim

import (
	"context"
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/oracle"
)

// LocalReads has the faults of Mixed, and a client in READONLY at each gateway.
var LocalReads Plot = func(w *world) {
	defer w.startLocalReaders(60 * time.Millisecond).stop()
	w.play()
}

// counter is a key that clients count up and read. It holds each read to the promise of its kind.
type counter struct {
	*trace
	stop func()

	mu    sync.Mutex
	known []sighting // rising in both time and value
}

// sighting is when some client was first shown a value.
type sighting struct {
	at    time.Duration
	value int64
}

func (w *world) startLocalReaders(pace time.Duration) *counter {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	c := &counter{trace: w.trace, known: []sighting{{}}, stop: func() { cancel(); clients.Wait() }}
	for n, g := range w.gateways {
		writer := oracle.NewClient(g, w.dialCrowd)
		clients.Go(func() {
			for clock.Sleep(ctx, pace) {
				if reply, err := writer.Call("INCR", "counter"); err == nil {
					c.note(numberIn(reply))
				}
			}
		})
		dice := rand.New(rand.NewPCG(w.seed, 100+uint64(n)))
		clients.Go(func() { c.read(ctx, g.Entry, oracle.NewClient(g, w.dialCrowd), dice, pace) })
	}
	return c
}

func (c *counter) note(value int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if value > c.known[len(c.known)-1].value {
		c.known = append(c.known, sighting{c.now(), value})
	}
}

// knownBefore is the highest value that any client had been shown before a time.
func (c *counter) knownBefore(when time.Duration) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.known[max(0, sort.Search(len(c.known), func(i int) bool { return c.known[i].at >= when })-1)].value
}

// read mostly sends local reads alone. Now and then it pipelines them behind a command that must be linearizable.
func (c *counter) read(ctx context.Context, entry string, client *oracle.Client, dice *rand.Rand, pace time.Duration) {
	get, local := []any{"GET", "counter"}, []any{"READONLY"}
	exact := [][][]any{ // the value is the third reply of each
		{local, {"READWRITE"}, get, local},
		{local, {"WATCH", "other"}, get, {"UNWATCH"}},
		{local, {"PING"}, {"INCR", "counter"}},
		{local, {"PING"}, {"EVAL_RO", "return redis.call('GET', KEYS[1])", 1, "counter"}},
	}
	for seen := int64(0); clock.Sleep(ctx, pace); {
		commands := [][]any{local}
		if dice.IntN(20) == 0 {
			commands = oneOf(dice, exact...)
		}
		sent := c.now()
		replies, err := client.Pipeline(append(commands, get, get)...)
		if err != nil {
			seen = 0 // the next connection begins afresh
			continue
		}
		for i, reply := range replies {
			value, isLocal := numberIn(reply), i >= len(commands)
			switch {
			case value < 0:
				continue
			case value < seen:
				c.fail(LocalPromise, "a connection at %s read %d after it had seen %d", entry, value, seen)
			case value < c.knownBefore(sent-time.Second):
				c.fail(LocalPromise, "a read at %s gave %d, though %d was known a second before it was sent", entry, value, c.knownBefore(sent-time.Second))
			case value < c.knownBefore(sent) && !isLocal:
				c.fail(Linearizable, "%v at %s gave %d, though %d was known before it was sent", commands, entry, value, c.knownBefore(sent))
			}
			c.countIf("local reads that were behind", value < c.knownBefore(sent))
			c.note(value)
			seen = value
		}
	}
}
