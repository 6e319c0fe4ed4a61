package engine

import (
	"bytes"
	"flag"
	"fmt"
	"hash/crc64"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/engine/logentry"
	"holdout/internal/format"
	"holdout/internal/keyhash"
)

var preparedSeeds = flag.Uint64("prepared-seeds", 6, "how many histories TestAPreparationChangesNoReplyAndNoEntry tries")

// traffic makes up commands on few names, so that they meet each other's writes, refusals and limits.
type traffic struct {
	t      *testing.T
	dice   *rand.Rand
	ids    int
	active format.Version
}

func (g *traffic) account() string {
	n := g.dice.IntN(8 << g.dice.IntN(4))
	return fmt.Sprint("a", n, strings.Repeat("x", n/60*900))
}

// id is usually new, and otherwise a recent one.
func (g *traffic) id() string {
	if g.ids++; g.dice.IntN(8) > 0 {
		return fmt.Sprintf("%032x", g.ids)
	}
	return g.oldID()
}

func (g *traffic) oldID() string { return fmt.Sprintf("%032x", g.ids-g.dice.IntN(1<<g.dice.IntN(9))) }

func (g *traffic) leg() string {
	return fmt.Sprint(g.account(), " ", g.account(), " ", []int64{1, 1, 2, 2, 3, 7, 9, 300, 5000, math.MaxInt64 / 3}[g.dice.IntN(10)])
}

func (g *traffic) line() string {
	oneOf := func(words ...string) string { return words[g.dice.IntN(len(words))] }
	if g.active >= format.Fifth && g.dice.IntN(2) == 0 {
		return g.cardLine(oneOf)
	}
	var ref string
	if g.active >= format.Fifth && g.ids%3 == 0 {
		ref = fmt.Sprint(" REF order", g.ids)
	}
	switch g.dice.IntN(20) {
	case 0, 1:
		return "OPEN " + g.account() + oneOf(" 9000", " 9000", " 9000", " 0 UNLIMITED", " 5 FLOOR -400", " 50 ASSET USD STRICT")
	case 2:
		return "ALTER " + g.id() + " " + g.account() + oneOf(" STATE OPEN", " STATE OPEN", " STATE OPEN", " STATE NODEBIT", " STATE FROZEN", " FLOOR NONE", " FLOOR 3")
	case 3, 4, 5:
		return "HOLD " + g.id() + " " + g.leg() + oneOf("", " EX 1", " MEMO held") + ref
	case 6, 7, 8:
		return oneOf("CAPTURE ", "CAPTURE ", "RELEASE ", "LOOKUP ") + g.oldID()
	case 9:
		return oneOf("ADJUST "+g.id()+" "+g.oldID()+" 2", "POST "+g.id()+oneOf(" HOLD ", " REFUND ")+g.oldID()+" LEGS "+oneOf("a0 a1 1", "a1 a0 1"))
	case 10:
		return oneOf("SET k v EX 1", "APPEND l "+strings.Repeat("v", 3000), "DEL k l", "INCR n", "BALANCE a0 a1", "ACCOUNT a2")
	case 11:
		return "TRANSFER " + g.id() + " " + g.leg() + " " + g.leg()
	case 12, 13, 14:
		return "POST " + g.id() + oneOf("", "", " MEMO paid", " FORCE") + ref + " LEGS " + oneOf(g.leg(), g.leg(), "a3 a0 ALL")
	}
	return "TRANSFER " + g.id() + " " + g.leg()
}

// cardLine has only two accounts, so that a recent id is often a hold between them, or its payment.
func (g *traffic) cardLine(oneOf func(...string) string) string {
	switch g.dice.IntN(10) {
	case 0:
		return "ALTER " + g.id() + oneOf(" a0", " a1", " "+g.account()) + oneOf(" DAILY 40", " DAILY NONE", " MONTHLY 9000", " MONTHLY NONE", " CEILING 9100", " CEILING NONE", " ZONE -12:00", " ZONE +14:00")
	case 1, 2, 3:
		return "HOLD " + g.id() + " a0 a1 UPTO 6" + oneOf("", " EX 1")
	case 4:
		return "ADJUST " + g.id() + " " + g.oldID() + oneOf(" BY 2", " BY -2")
	case 5, 6, 7:
		return "POST " + g.id() + " HOLD " + g.oldID() + oneOf(" KEEP", "") + " LATE LEGS a0 a1 2" + oneOf("", " a1 a0 0")
	}
	return "POST " + g.id() + " REFUND " + g.oldID() + oneOf(" DRAWS", "") + " LEGS a1 a0 1"
}

func (g *traffic) command() (c Command) {
	switch first := g.line(); g.dice.IntN(30) {
	case 0:
		c = Transaction([]Command{mustParse(g.t, first), mustParse(g.t, g.line())}, nil)
	case 1:
		source := first + "\n" + g.line()
		names := slices.DeleteFunc(words(source), func(word []byte) bool { return len(word) > MaxNameBytes })
		c, _ = Script([]byte(source), names, nil, false)
	default:
		c = mustParse(g.t, first)
	}
	return c.By(NewLogin([]string{"", "ann", "ann", "bob"}[g.dice.IntN(4)], g.dice.IntN(8) == 0), g.active).Limited(MaxValueBytes).Chained(1 + g.dice.Uint64N(40))
}

// storedRecords is a store that has applied every entry.
type storedRecords map[string][]byte

func (s storedRecords) Lookup(key []byte) ([]byte, bool) { return s[string(key)], true }

// One executor works as a leader does: on prepared tables whose records are some entries old, with typed values
// in an overlay that outlasts its entries. The other has nothing prepared, and reads each entry's effects back as bytes.
func TestAPreparationChangesNoReplyAndNoEntry(t *testing.T) {
	for seed := range 2 * *preparedSeeds {
		g, secret, sum := &traffic{t: t, dice: rand.New(rand.NewPCG(seed, 1))}, keyhash.Secret{1, 2}, crc64.New(crc64.MakeTable(crc64.ISO))
		g.active = []format.Version{format.Oldest, format.Newest}[seed / *preparedSeeds]
		current := storedRecords{}
		plain, leader := NewExecutor(current, Entry{}, 4*time.Second, secret), newLaggingLeader(secret)
		both := func(do func(x *Executor)) { do(plain); do(leader.x) }
		var batch Batch
		both(func(x *Executor) { x.Interpret(lineByLine{}); x.Activate(g.active) })
		both(func(x *Executor) { x.Advance(testEpoch); batch.Stream = x.Register() })
		for step := range 400 {
			overdue, noRoom := g.dice.IntN(10) == 0, []string{"no room", ""}[min(g.dice.IntN(30), 1)]
			both(func(x *Executor) {
				x.Advance(testEpoch + Time(step)*Time(30*time.Millisecond))
				x.AddUptime(30 * time.Millisecond)
				x.SetHoldsOverdue(overdue)
				x.RefuseGrowth(noRoom)
			})
			batch.Number, batch.Confirmed, batch.Commands = batch.Number+1, batch.Number, nil
			for range g.dice.IntN(1 << g.dice.IntN(8)) {
				batch.Commands = append(batch.Commands, g.command())
			}
			want, outcome := plain.RunBatch(batch)
			if got := leader.run(batch); outcome != Ran || show(Array(got...)) != show(Array(want...)) {
				t.Fatalf("seed %d, step %d, outcome %d: the replies are\n%s\nand not\n%s", seed, step, outcome, show(Array(got...)), show(Array(want...)))
			}
			if g.dice.IntN(3) > 0 {
				entry := plain.Finish()
				if got, want := leader.seal(entry, g.dice.IntN(8)), entry.Append(nil); !bytes.Equal(got, want) {
					t.Fatalf("seed %d, step %d: the entry is\n%x\nand not\n%x", seed, step, got, want)
				}
				sum.Write(logentry.AppendEffects(entry.Append(nil), entry.Effects))
				current.apply(entry)
			}
		}
		t.Logf("seed %d: %d postings, checksum %x", seed, plain.lastPosting.Number, sum.Sum64()) // for comparing two commits
	}
}

func (s storedRecords) apply(e Entry) {
	for _, effect := range e.Effects {
		s[string(effect.Key)] = effect.Value
	}
}

// laggingLeader fetches from a store that lacks the entries which are still in the overlay.
type laggingLeader struct {
	x       *Executor
	stored  storedRecords
	pending []func() // each gives the store an entry, and drops that from the overlay
}

func newLaggingLeader(secret keyhash.Secret) *laggingLeader {
	return &laggingLeader{x: NewExecutor(nil, Entry{}, 4*time.Second, secret), stored: storedRecords{}}
}

func (l *laggingLeader) run(b Batch) []Reply {
	table, fetched := b.Prepare(l.x.secret), 0
	fetch := func() {
		for ; fetched < len(table.Keys()); fetched++ {
			table.Set(uint32(fetched), l.stored[string(table.Keys()[fetched])])
		}
	}
	fetch()
	table.Follow(b.Indirect().Commands)
	fetch()
	table.Plan()
	l.x.Show(table)
	for missing := [][]byte{}; missing != nil; missing = MissingForBatch(b, l.x) {
		for _, key := range missing {
			table.Want(key)
		}
		fetch()
	}
	replies, _ := l.x.RunBatch(b)
	return replies
}

func (l *laggingLeader) seal(same Entry, lag int) []byte {
	data, _ := l.x.Seal()
	end := l.x.Overlay().Last()
	l.pending = append(l.pending, func() { l.stored.apply(same); l.x.Overlay().Drop(end) })
	for ; len(l.pending) > lag; l.pending = l.pending[1:] {
		l.pending[0]()
	}
	return data
}
