package load

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	// pastKept is how many old transfers a source remembers.
	pastKept = 4096
	// repeatAfter leaves time for a check to look an id up first, since a repeat would make good its loss.
	repeatAfter = 10 * time.Second
	// repeatWithin bounds the age of an id that is sent again. The cluster must remember ids for longer.
	repeatWithin = 10 * time.Minute
)

// past is a sample of a source's transfers, to be sent again long after their
// answer, as by a user who taps twice or a job that is run again.
type past struct {
	mu   sync.Mutex
	seen int
	kept []oldTransfer
}

type oldTransfer struct {
	id       ID
	from, to Account
	amount   int64
	first    firstAnswer
	at       time.Duration
}

type firstAnswer struct {
	outcome Outcome
	value   int64
}

// note samples evenly from the whole run, except that what is too old makes way at once.
func (p *past) note(r *Request) {
	old := oldTransfer{r.ID, r.From, r.To, r.Amount, firstAnswer{r.Outcome, r.Value}, r.FirstSent}
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.seen++; len(p.kept) < pastKept {
		p.kept = append(p.kept, old)
	} else if n := rand.IntN(p.seen); n < pastKept || r.Done-p.kept[n%pastKept].at > repeatWithin {
		p.kept[n%pastKept] = old
	}
}

// repeat fills in an old transfer, if it finds one.
func (p *past) repeat(r *Request, now, leastAge time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.kept) == 0 {
		return false
	}
	old := p.kept[rand.IntN(len(p.kept))]
	if age := now - old.at; age < leastAge || age > repeatWithin {
		return false
	}
	r.Kind, r.ID, r.From, r.To, r.Amount, r.first = Repeat, old.id, old.from, old.to, old.amount, old.first
	return true
}

// checkRepeat wants the first answer again. That nothing moved is the ledger's to see.
func checkRepeat(r *Request) error {
	switch {
	case r.Outcome == r.first.outcome && (r.Outcome == NoFunds || r.Value == r.first.value):
		return nil
	case r.first.outcome == NoFunds:
		return fmt.Errorf("answered %d %s, but its first answer was NOFUNDS", r.Value, r.Text)
	}
	return fmt.Errorf("answered %d %s, but its first answer was %d", r.Value, r.Text, r.first.value)
}
