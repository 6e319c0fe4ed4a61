package clustersim

import (
	"context"
	"math/rand/v2"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/oracle"
)

const retryPause = 200 * time.Millisecond

// teller is a client that goes to any gateway. One goroutine at a time may use it.
type teller struct {
	dice    *rand.Rand
	clients []*oracle.Client // by gateway
}

func (w *world) newTeller(dial oracle.Dialer) *teller { return w.tellerWith(w.newDice(), dial) }

func (w *world) tellerWith(dice *rand.Rand, dial oracle.Dialer) *teller {
	t := &teller{dice: dice}
	for _, g := range w.gateways {
		t.clients = append(t.clients, oracle.NewClient(g, dial))
	}
	return t
}

func (t *teller) call(words ...any) (any, error) { return oneOf(t.dice, t.clients...).Call(words...) }

// persist sends a command that does no harm twice, until it has an outcome or ctx ends.
func (t *teller) persist(ctx context.Context, words ...any) (reply any, ok bool) {
	for {
		if reply, err := t.call(words...); err == nil {
			return reply, true
		} else if !clock.Sleep(ctx, retryPause) {
			return nil, false
		}
	}
}
