package oracle

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
)

const (
	// replaysPerSecond is the size of the sample, beside the writes that were retried.
	replaysPerSecond = 100
	// replayAfter outlasts a failover, so that what one leader acknowledged in its
	// last moments is asked of the next.
	replayAfter  = 3 * time.Second
	maxAwaiting  = 1 << 14
	maxReplayed  = 1 << 13 // kept, evenly from the whole trial, to be asked once more at the end
	replayAtOnce = 256
)

// replays asks again for some of the load's writes. The id must be known, and the
// answer must be the first one. That the repeat moves nothing is the ledger's to see.
type replays struct {
	trial *Trial
	limit uint64 // an id is random, and is sampled if it starts at or below this

	mu       sync.Mutex
	awaiting []outcome // oldest first

	kept  []outcome
	asked int
}

// outcome is a write and its first answer.
type outcome struct {
	command command
	answer  any
	entry   string
	at      time.Duration
}

func newReplays(t *Trial) *replays {
	return &replays{trial: t, limit: uint64(math.MaxUint32 * min(replaysPerSecond/t.options.WriteRate, 1))}
}

func (rp *replays) consider(r *load.Request) {
	if !r.Kind.Pays() || r.Outcome > load.NoFunds || r.Attempt == 1 && uint64(binary.BigEndian.Uint32(r.ID[:])) > rp.limit {
		return
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	if len(rp.awaiting) == maxAwaiting {
		return
	}
	sent := r.Command(rp.trial.options.Prefix)
	words, err := readValue(bufio.NewReaderSize(bytes.NewReader(sent), len(sent)))
	if err != nil {
		panic(fmt.Sprintf("the load sent %q: %v", sent, err))
	}
	o := outcome{command: words.([]any), answer: r.Value, entry: r.Entry, at: r.Done}
	if r.Outcome == load.NoFunds {
		o.answer = refusal("NOFUNDS")
	}
	rp.awaiting = append(rp.awaiting, o)
}

// due gives some of the outcomes from before a time. They stay until done.
func (rp *replays) due(before time.Duration) []outcome {
	rp.mu.Lock()
	defer rp.mu.Unlock()
	n := 0
	for n < min(len(rp.awaiting), replayAtOnce) && rp.awaiting[n].at < before {
		n++
	}
	return rp.awaiting[:n:n]
}

func (rp *replays) done(outcomes []outcome) {
	for _, o := range outcomes {
		if rp.asked++; len(rp.kept) < maxReplayed {
			rp.kept = append(rp.kept, o)
		} else if n := rand.IntN(rp.asked); n < maxReplayed {
			rp.kept[n] = o
		}
	}
	rp.mu.Lock()
	defer rp.mu.Unlock()
	rp.awaiting = rp.awaiting[len(outcomes):]
}

func (rp *replays) run(ctx context.Context) {
	var clients []client
	for _, gateway := range rp.trial.options.Gateways {
		clients = append(clients, client{gateway: gateway})
	}
	for n := 0; clock.Sleep(ctx, retryPause); n++ {
		outcomes := rp.due(rp.trial.Now() - replayAfter)
		if len(outcomes) == 0 {
			continue
		}
		if replies, err := clients[n%len(clients)].call(questions(outcomes)...); err == nil {
			rp.compare(outcomes, replies)
			rp.done(outcomes)
		}
	}
	for n := range clients {
		clients[n].hangUp()
	}
}

// questions looks each id up before repeating it, since the repeat would make good a loss.
func questions(outcomes []outcome) (commands []command) {
	for _, o := range outcomes {
		commands = append(commands, command{"LOOKUP", o.command[1]}, o.command)
	}
	return commands
}

func (rp *replays) compare(outcomes []outcome, replies []any) {
	for n, o := range outcomes {
		switch record, again := replies[2*n], replies[2*n+1]; {
		case record == nil:
			rp.trial.docket.breach(Durable, "replay", "%v was answered at %s at %.3f s, and its id is unknown at %.3f s",
				o.command, o.entry, o.at.Seconds(), rp.trial.Now().Seconds())
		case shown(balanceIn(again)) != shown(o.answer):
			rp.trial.docket.breach(Linearizable, "replay", "%v was answered %v at %s at %.3f s, and %v at %.3f s",
				o.command, o.answer, o.entry, o.at.Seconds(), again, rp.trial.Now().Seconds())
		}
	}
}

// balanceIn reduces the receipt of a POST to its balance, which is all that the load keeps of the first answer.
func balanceIn(answer any) any {
	pairs, _ := answer.([]any)
	for pair := range slices.Chunk(pairs, 2) {
		if shown(pair[0]) == "balance" {
			return pair[len(pair)-1]
		}
	}
	return answer
}

func (rp *replays) judge() {
	last := slices.Concat(rp.kept, rp.awaiting)
	for outcomes := range slices.Chunk(last, 4*replayAtOnce) {
		replies, err := rp.trial.persist(rand.Int()>>1, questions(outcomes)...)
		if err != nil {
			rp.trial.docket.doubt(Durable, "ids could not be looked up at the end: %v", err)
			return
		}
		rp.compare(outcomes, replies)
	}
	rp.trial.docket.checked(Durable, "%d ids from the whole trial were looked up at the end", len(last))
	rp.trial.docket.checked(Linearizable, "%d writes were sent again, for the same outcome", rp.asked+len(last))
}
