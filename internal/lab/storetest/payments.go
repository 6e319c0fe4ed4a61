package storetest

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
)

// Payments makes log entries with the real executor, from a seed. Its postings begin a little before the end of a stripe.
type Payments struct {
	Executor *engine.Executor
	random   *rand.Rand
	entries  int
}

// NewPayments begins on an empty state.
func NewPayments(seed uint64) *Payments {
	last := engine.Entry{Format: format.Newest, Times: engine.Times{Time: engine.Time(1_800_000_000 * time.Second), Postings: stored.StripePostings - 500}}
	return &Payments{Executor: engine.NewExecutor(nothing{}, last, 1000*time.Hour, cluster.KnownSecret), random: rand.New(rand.NewPCG(seed, 2))}
}

// Run executes a command, whose words are given as to fmt.Sprintf.
func (p *Payments) Run(pattern string, args ...any) {
	c, err := engine.Parse(bytes.Fields(fmt.Appendf(nil, pattern, args...)))
	if err != nil {
		panic(err)
	}
	p.Executor.Run(c)
}

// Each pattern takes a new id, the id of a recent hold, and the numbers of two accounts.
var paymentPatterns = []string{
	"OPEN a%[3]d 1000", "OPEN b%[4]d 0", "TRANSFER %[1]s a%[3]d b%[4]d 1", "TRANSFER %[1]s a%[3]d b%[4]d 1", "POST %[1]s REF order%[4]d LEGS a%[3]d b%[4]d 2 b%[4]d a%[3]d 1",
	"HOLD %[2]s a%[3]d b%[4]d 5 EX 60 REF %[2]s", "ADJUST %[1]s %[2]s 3", "CAPTURE %[2]s 1", "RELEASE %[2]s", "SET k%[3]d v EX 5", "DEL k%[3]d",
}

// idInSomeForm is plain text, hexadecimal digits or a UUID.
func idInSomeForm(n int) string {
	return fmt.Sprintf([]string{"t%d", "%032x", "00000000-0000-4000-8000-%012x"}[n%3], n)
}

// Next gives the data of an entry with so many commands, which comes a minute of uptime after the last.
func (p *Payments) Next(commands int) []byte {
	for i := range commands {
		id, hold := idInSomeForm(1<<30+p.entries<<14+i), idInSomeForm(3*p.entries+p.random.IntN(9))
		p.Run(paymentPatterns[p.random.IntN(len(paymentPatterns))], id, hold, p.random.IntN(20), p.random.IntN(20))
	}
	p.entries++
	p.Executor.AddUptime(time.Minute)
	data, _ := p.Executor.Seal()
	return data
}

// EffectsOf is the naive twin of package expanded: it gives every record that an entry writes at a site's stores.
func EffectsOf(data []byte) (effects []engine.Effect) {
	entry, err := logentry.DecodeEntry(data)
	for _, e := range entry.Effects {
		if _, isBlock := posting.ParseKey(e.Key); !isBlock {
			effects = append(effects, e)
		} else if err == nil {
			err = stored.Records(e.Value, time.Duration(entry.Uptime), cluster.KnownSecret.Hash, func(key, value []byte) {
				effects = append(effects, engine.Effect{Key: key, Value: value})
			})
		}
	}
	if err != nil {
		panic(err)
	}
	return effects
}
