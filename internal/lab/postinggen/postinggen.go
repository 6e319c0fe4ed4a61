// Package postinggen makes up a history of postings, and keeps all of it in memory.
// Tests feed its records to what they test, and compare the answers with what it has.
package postinggen

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holdout/internal/engine"
	"holdout/internal/keyhash"
	"holdout/internal/posting"
	"holdout/internal/posting/stored"
	"holdout/internal/wire"
)

// Posting is what the history keeps of one.
type Posting struct {
	posting.Cursor
	From, To string // From is empty if the posting is only in the statement of To
	Ref      string
	Amount   int64
	Lapses   engine.Uptime
}

// History grows by one log entry at a time.
type History struct {
	Times    engine.Times // as of the last entry
	All      []Posting    // in order
	Secret   keyhash.Secret
	Accounts int  // how many there are. A third of all payments go to the first.
	Forget   bool // keeps All empty, for benchmarks
	// NamePadding is how many spaces follow each name.
	NamePadding int
	// References is how many there are. Half of the commands have one, unless it is zero.
	References int
	// OnlyReference, unless nil, is that of every command that has no other.
	OnlyReference []byte
	// Multi gives each entry one block, as if its commands were those of a MULTI.
	Multi bool

	random  *rand.Rand
	encoder posting.Encoder
}

// New begins a history whose first posting has a number. The postings before that count as lapsed.
func New(seed uint64, secret keyhash.Secret, first uint64, retention time.Duration) *History {
	h := &History{Secret: secret, Accounts: 40, random: rand.New(rand.NewPCG(seed, 1))}
	h.Times = engine.Times{Time: 1, Uptime: engine.Uptime(retention), Postings: first - 1}
	// Ids are forgotten sooner, so that a store shows if it goes by their horizon.
	h.Times.IDRetention, h.Times.IDWindow, h.Times.PostingRetention, h.Times.PostingLag = retention/2, retention/2, retention, retention/2
	if first > 1 {
		h.Times.PostingTime = startTime
	}
	return h
}

const startTime = 1_800_000_000_000

// Account is the name of an account.
func Account(number int) string { return fmt.Sprint("customer-", number) }

// AccountKey is the key of the account with a name.
func AccountKey[T string | []byte](name T) []byte {
	return append([]byte{engine.NamespaceAccount}, name...)
}

// RefKey is the key of a reference.
func RefKey(number int) []byte { return fmt.Append([]byte{posting.RefNamespace}, "order-", number) }

// Pass lets time go by.
func (h *History) Pass(d time.Duration) {
	h.Times.Time, h.Times.Uptime = h.Times.Time+engine.Time(d), h.Times.Uptime+engine.Uptime(d)
}

// Blocks makes the blocks of an entry with some commands, each of up to so many legs.
func (h *History) Blocks(commands, legs int) (blocks [][]byte) {
	t := &h.Times
	h.encoder.Follow(t.PostingTime)
	for i := range commands {
		if h.random.IntN(8) == 0 || t.PostingTime == 0 {
			t.PostingTime = max(t.PostingTime, startTime) + uint64(h.random.IntN(3))
		}
		id := fmt.Appendf(nil, "%016x%016x", h.random.Uint64(), h.random.Uint64())
		ref := h.OnlyReference
		if h.References > 0 && id[0]%2 == 0 { // it takes no dice, so the history is otherwise the same with and without
			ref = RefKey(int(id[1]) % h.References)[1:]
		}
		for leg := range 1 + h.random.IntN(legs) {
			t.Postings++
			h.add(posting.Posting{Cursor: posting.Cursor{Time: t.PostingTime, Number: t.Postings}, Command: posting.Command{ID: id, Ref: ref}, StartsCommand: leg == 0})
		}
		if h.encoder.Size() >= posting.BlockBytes && !h.Multi || i == commands-1 {
			blocks = append(blocks, h.encoder.Finish())
		}
	}
	return blocks
}

func (h *History) add(p posting.Posting) {
	from, to := 1+h.random.IntN(h.Accounts-1), 0
	if h.random.IntN(3) > 0 {
		to = (from + 1 + h.random.IntN(h.Accounts-1)) % h.Accounts
	}
	p.Kind, p.Amount = posting.Transfer, 1+h.random.Int64N(10_000)
	p.From = posting.Side{Name: h.name(from), Balances: posting.Balances{Available: h.random.Int64N(1_000_000)}}
	p.To = posting.Side{Name: h.name(to), Balances: posting.Balances{Available: h.random.Int64N(1_000_000)}}
	if h.random.IntN(10) == 0 {
		p.Kind, p.From = posting.Alter, posting.Side{}
	}
	if h.encoder.Add(&p); !h.Forget {
		kept := summary(&p)
		kept.Lapses = engine.Uptime((time.Duration(h.Times.Uptime) + 2*time.Second).Truncate(time.Second))
		h.All = append(h.All, kept)
	}
}

func (h *History) name(number int) []byte {
	return append([]byte(Account(number)), strings.Repeat(" ", h.NamePadding)...)
}

func summary(p *posting.Posting) Posting {
	return Posting{Cursor: p.Cursor, From: string(p.From.Name), To: string(p.To.Name), Ref: string(p.Ref), Amount: p.Amount}
}

// Effects is Blocks, as a log would feed them to its stores.
func (h *History) Effects(commands, legs int) (effects []engine.Effect) {
	for _, block := range h.Blocks(commands, legs) {
		err := stored.Records(block, time.Duration(h.Times.Uptime), h.Secret.Hash, func(key, value []byte) {
			effects = append(effects, engine.Effect{Key: key, Value: value})
		})
		if err != nil {
			panic(err)
		}
	}
	return effects
}

// Kept lists the postings that count at some times, as Decode would give them.
func (h *History) Kept(at engine.Times) (kept []Posting) {
	for _, p := range h.All {
		if p.Number <= at.Postings && p.Lapses > at.PostingHorizon() {
			p.Lapses = 0
			kept = append(kept, p)
		}
	}
	return kept
}

// Concerns reports whether the posting stands in the statement of an account.
func (p Posting) Concerns(account string) bool { return p.From == account || p.To == account }

// ListedUnder reports whether the posting stands in the list of the key of an account or a reference.
func (p Posting) ListedUnder(key []byte) bool {
	if key[0] == posting.RefNamespace {
		return p.Ref == string(key[1:])
	}
	return p.Concerns(string(key[1:]))
}

// Decode lists the postings of some spans, as a gateway would.
func Decode(spans []wire.PostingSpan, backward bool) (all []Posting, err error) {
	var d posting.Decoder
	for _, span := range spans {
		start := len(all)
		for d.Reset(span.Block); d.Next(); {
			if n := d.Posting.Cursor.Number; span.First <= n && n <= span.Last {
				all = append(all, summary(&d.Posting))
			}
		}
		if d.Err() != nil || uint64(len(all)-start) != span.Last-span.First+1 {
			return nil, fmt.Errorf("the span of postings %d to %d has %d of them: %v", span.First, span.Last, len(all)-start, d.Err())
		}
		if backward {
			slices.Reverse(all[start:])
		}
	}
	return all, nil
}
