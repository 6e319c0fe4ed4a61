package engine

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/internal/format"
)

// A story is what a backup has, and what succeeded after it. Both begin with 100 in a and nothing in b.
type lostStory struct {
	kept, lost []string
	balances   string // of a and b, once every hold with a deadline has ended
}

// expiry, among the lost writes, is where the holds with a deadline ran out.
const expiry = "expiry"

func lostStories() map[string]lostStory {
	const (
		rent, freezePayer = "TRANSFER rent a b 70", "ALTER freeze a STATE FROZEN"
		dearRent          = "TRANSFER rent a b 120"
		firstDraw, thaw   = "POST first HOLD order KEEP LEGS a b 10", "ALTER thaw b STATE OPEN"
	)
	afterExpiry := func(deposit int, balances string, lost ...string) lostStory {
		return lostStory{nil, append([]string{fmt.Sprint("HOLD deposit a b ", deposit, " EX 5"), expiry}, lost...), balances}
	}
	frozenPayee := []string{"HOLD order a b 50 EX 5", "ALTER freeze b STATE FROZEN"}
	return map[string]lostStory{
		"a payment":       afterExpiry(100, "[[20, 0], [80, 0]]", "TRANSFER rent a b 80"),
		"a refund":        afterExpiry(100, "[[50, 0], [50, 0]]", "TRANSFER buy a b 80", "POST back REFUND buy LEGS b a 30"),
		"a capture":       afterExpiry(100, "[[50, 0], [50, 0]]", "HOLD ride a b 50", "CAPTURE ride 50"),
		"a draw":          afterExpiry(100, "[[55, 0], [45, 0]]", "HOLD ride a b 50", "ADJUST more ride 60", "POST fare HOLD ride KEEP LEGS a b 45", "RELEASE ride"),
		"a frozen payer":  afterExpiry(100, "[[30, 0], [70, 0]]", rent, freezePayer),
		"a frozen payee":  afterExpiry(100, "[[30, 0], [70, 0]]", rent, "ALTER freeze b STATE FROZEN"),
		"two floors":      afterExpiry(100, "[[0, 0], [100, 0]]", rent, "ALTER raise a FLOOR 50", "ALTER lower a FLOOR 0", "TRANSFER rest a b 30"),
		"all":             afterExpiry(100, "[[0, 0], [100, 0]]", "POST sweep LEGS a b 100"),
		"all of a payee":  afterExpiry(100, "[[100, 0], [0, 0]]", rent, "POST sweep LEGS b a 70"),
		"one transaction": afterExpiry(100, "[[30, 0], [70, 0]]", "ALTER raise a FLOOR 10;"+rent+";"+freezePayer),

		"a forced fee":            afterExpiry(50, "[[-10, 0], [110, 0]]", rent, "POST fee FORCE LEGS a b 40"),
		"a hold and a forced fee": afterExpiry(50, "[[-10, 70], [40, 0]]", "HOLD rent a b 70", "POST fee FORCE LEGS a b 40"),
		"a refund and a gift":     afterExpiry(50, "[[60, 0], [40, 0]]", rent, "POST back REFUND rent LEGS b a 70", "TRANSFER gift a b 40"),
		"a release and a gift":    afterExpiry(50, "[[60, 0], [40, 0]]", "HOLD rent a b 70", "RELEASE rent", "TRANSFER gift a b 40"),
		"a refund and a capture":  afterExpiry(50, "[[60, 0], [40, 0]]", rent, "POST back REFUND rent LEGS b a 70", "HOLD gift a b 40", "CAPTURE gift 40"),

		"a top-up before the rent": {nil, []string{"OPEN bank 20", "TRANSFER topup bank a 20", dearRent, "POST back REFUND rent LEGS b a 40", "TRANSFER gift a b 40"}, "[[0, 0], [120, 0]]"},
		"a gift before the rent":   {nil, []string{"TRANSFER gift a b 40", "OPEN bank 20", "POST thanks LEGS b a 40 bank a 20", dearRent, "POST back REFUND rent LEGS b a 40"}, "[[40, 0], [80, 0]]"},
		"a top-up before a hold":   {[]string{"OPEN bank 50"}, []string{"TRANSFER topup bank a 50", "HOLD ride a b 150", "ALTER freeze a STATE NODEBIT", "CAPTURE ride 150"}, "[[0, 0], [150, 0]]"},
		"a loan":                   {nil, []string{"ALTER credit b FLOOR -80", "TRANSFER loan b a 80"}, "[[180, 0], [-80, 0]]"},
		"a payee that is new":      {nil, []string{"TRANSFER gift a b 1", "OPEN new 0", "TRANSFER on b new 1", "ALTER stop new STATE FROZEN"}, "[[99, 0], [0, 0]]"},
		"a closed payer":           {nil, []string{"TRANSFER rest a b 100", "ALTER close a STATE CLOSED"}, "[[0, 0], [100, 0]]"},
		"a tip after a top-up":     {[]string{"OPEN bonus 0", "HOLD order a b 50 EX 5"}, []string{"TRANSFER topup a bonus 2", "TRANSFER tip bonus b 2;CAPTURE order 50"}, "[[48, 0], [52, 0]]"},

		"two draws and a later payment": {frozenPayee, []string{thaw, firstDraw, "POST second HOLD order KEEP LEGS a b 10", expiry, "TRANSFER later a b 80"}, "[[0, 0], [100, 0]]"},
		"a thaw and a capture":          {frozenPayee, []string{thaw, "CAPTURE order 50"}, "[[50, 0], [50, 0]]"},

		"a draw before a release":   {frozenPayee, []string{thaw, firstDraw, "RELEASE order"}, "[[90, 0], [10, 0]]"},
		"a raise before a capture":  {[]string{"HOLD h a b 100", "OPEN bank 20"}, []string{"TRANSFER topup bank a 20", "ADJUST more h 120", "CAPTURE h 120"}, "[[0, 0], [120, 0]]"},
		"a cut before a capture":    {[]string{"HOLD h a b 50"}, []string{"ADJUST less h 30", "CAPTURE h 30"}, "[[70, 0], [30, 0]]"},
		"a top-up before all of it": {[]string{"OPEN bank 20"}, []string{"TRANSFER topup bank a 20", "POST sweep LEGS a b 120"}, "[[0, 0], [120, 0]]"},
	}
}

// play checks a story on the cluster that loses it, and gives that cluster's backup and the lost writes.
func (s lostStory) play(t *testing.T) (backup *world, lost []string) {
	w := newBank(t, format.Fifth)
	w.expectCode("", s.kept...)
	backup = w.restored()
	for _, line := range s.lost {
		if line == expiry {
			w.resumeAndSweep()
		} else {
			w.expectCode("", line)
			lost = append(lost, line)
		}
	}
	w.resumeAndSweep()
	w.expect("BALANCE a b", s.balances)
	return backup, lost
}

func everyOrder(done, rest []string, visit func([]string)) {
	if len(rest) == 0 {
		visit(done)
	}
	for i := range rest {
		everyOrder(append(slices.Clone(done), rest[i]), slices.Delete(slices.Clone(rest), i, i+1), visit)
	}
}

// resendAll goes on past UNAVAILABLE, and tries again until nothing more succeeds. Lines of one chain keep their order.
func (w *world) resendAll(lines []string, chainOf map[string]string, disturb func()) (stuck []string) {
	for {
		stuck = nil
		waiting := map[string]bool{}
		for _, line := range lines {
			disturb()
			chain := chainOf[line]
			if chain != "" && waiting[chain] {
				stuck = append(stuck, line)
				continue
			}
			code := w.send("RESEND;" + line)
			if code != "" && code != "SETTLED" && code != "UNAVAILABLE" {
				w.t.Fatalf("%s gets %s, among %q", line, code, lines)
			}
			if code == "UNAVAILABLE" {
				stuck, waiting[chain] = append(stuck, line), true
			}
		}
		if len(stuck) == len(lines) || len(stuck) == 0 {
			return stuck
		}
		lines = stuck
	}
}

func TestEveryOrderOfResendingGivesTheBalancesBack(t *testing.T) {
	for name, story := range lostStories() {
		t.Run(name, func(t *testing.T) {
			backup, lost := story.play(t)
			everyOrder(nil, lost, func(order []string) {
				for _, failsOver := range []bool{false, true} {
					w := backup.restored()
					disturb := func() {
						if failsOver {
							w.failOverIn(format.Fifth)
						}
					}
					if stuck := w.resendAll(order, nil, disturb); len(stuck) > 0 {
						t.Fatalf("of %q, %q never succeed", order, stuck)
					}
					w.resumeAndSweep()
					w.expect("BALANCE a b", story.balances)
				}
			})
		})
	}
}

// The client forgets RESEND at first, goes on past UNAVAILABLE, and tries everything twice. In format 8 it has no choice.
func TestAWriteThatIsSentAgainWithoutRESENDIsNeverRefusedForGood(t *testing.T) {
	for name, story := range lostStories() {
		t.Run(name, func(t *testing.T) {
			backup, lost := story.play(t)
			everyOrder(nil, lost, func(order []string) {
				w := backup.restored()
				for _, line := range slices.Repeat(order, 2) {
					w.failOverIn(format.Fourth)
					if code := w.send(line); code == "UNAVAILABLE" && len(w.last.Effects) > 0 || code != "UNAVAILABLE" && code != "" {
						t.Fatalf("of %q, %s gets %s and writes %d records", order, line, code, len(w.last.Effects))
					}
				}
				w.x.Activate(format.Fifth)
				if stuck := w.resendAll(order, nil, func() {}); len(stuck) > 0 {
					t.Fatalf("of %q, %q never succeed", order, stuck)
				}
				w.resumeAndSweep()
				w.expect("BALANCE a b", story.balances)
			})
		})
	}
}

// history is what a cluster has acknowledged since its backup. That cluster is the model of what resending must give.
type history struct {
	model, backup *world
	lost          []string
	chainOf       map[string]string // the hold or the altered account, within which a line must keep its order
}

func randomHistory(t *testing.T, dice *rand.Rand) history {
	const steps, backupAt = 90, 20
	type grant struct{ id, from, to string }
	h := history{model: newBank(t, format.Fifth), chainOf: map[string]string{}}
	payments, holds := []grant{{"none", "a", "b"}}, []grant{{"none", "a", "b"}}
	for step := range steps {
		if step == backupAt {
			h.backup = h.model.restored()
		}
		names, n := dice.Perm(4), 1+dice.IntN(60)
		own := grant{fmt.Sprint("i", step), string("abcd"[names[0]]), string("abcd"[names[1]])}
		hold, paid := holds[max(0, len(holds)-1-dice.IntN(3))], payments[dice.IntN(len(payments))]
		var line, chain string
		switch dice.IntN(14) {
		case 0:
			line = "OPEN " + own.from + " 0"
		case 1, 2:
			line, payments = fmt.Sprintf("TRANSFER %s %s %s %d", own.id, own.from, own.to, n), append(payments, own)
		case 3:
			line = fmt.Sprintf("POST %s FORCE LEGS %s %s %d", own.id, own.from, own.to, n)
		case 4, 5:
			line, chain, holds = fmt.Sprintf("HOLD %s %s %s %d EX 5", own.id, own.from, own.to, n), own.id, append(holds, own)
		case 6:
			line = fmt.Sprintf("POST %s HOLD %s %s LEGS %s %s %d", own.id, hold.id, []string{"KEEP", "KEEP", ""}[n%3], hold.from, hold.to, 1+n/3)
			chain, payments = hold.id, append(payments, grant{own.id, hold.from, hold.to})
		case 7:
			line, chain = fmt.Sprintf("ADJUST %s %s %d", own.id, hold.id, n-1), hold.id
		case 8:
			line, chain, payments = fmt.Sprintf("CAPTURE %s %d", hold.id, 1+n/2), hold.id, append(payments, hold)
		case 9:
			line, chain = "RELEASE "+hold.id, hold.id
		case 10:
			line = fmt.Sprintf("POST %s REFUND %s LEGS %s %s %d", own.id, paid.id, paid.to, paid.from, 1+n/4)
		case 11, 12:
			state := []string{"OPEN", "OPEN", "OPEN", "NODEBIT", "FROZEN", "CLOSED"}[n%6]
			line, chain = fmt.Sprintf("ALTER %s %s STATE %s FLOOR %d", own.id, own.from, state, n-50), "account "+own.from
		case 13:
			h.model.resumeAndSweep()
			continue
		}
		if h.model.send(line) == "" && step >= backupAt/2 && !slices.Contains(h.lost, line) { // the list begins early, so some have survived
			h.lost, h.chainOf[line] = append(h.lost, line), chain
		}
	}
	return h
}

// shuffled is the lost writes in any order in which each chain keeps its own.
func (h history) shuffled(dice *rand.Rand) []string {
	order, chains := slices.Clone(h.lost), map[string][]string{}
	dice.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	for _, line := range h.lost {
		chains[h.chainOf[line]] = append(chains[h.chainOf[line]], line)
	}
	for i, line := range order {
		if chain := h.chainOf[line]; chain != "" {
			order[i], chains[chain] = chains[chain][0], chains[chain][1:]
		}
	}
	return order
}

func TestRandomHistoriesComeBackInAnyOrder(t *testing.T) {
	for seed := range uint64(400) {
		dice := rand.New(rand.NewPCG(seed, 1))
		h := randomHistory(t, dice)
		w, order := h.backup, h.shuffled(dice)
		stuck := w.resendAll(order, h.chainOf, func() {
			switch dice.IntN(12) {
			case 0:
				w.failOverIn(format.Fifth)
			case 1:
				w.execute(parseLine(t, "RESEND;"+order[dice.IntN(len(order))]))
				w.failOverIn(format.Fifth)
			case 2:
				w.wait(time.Minute)
				w.sweep()
			}
		})
		if len(stuck) > 0 {
			t.Fatalf("seed %d: %q never succeed", seed, stuck)
		}
		h.model.resumeAndSweep()
		w.resumeAndSweep()
		compare := func() {
			for account := range strings.FieldsSeq("a b c d") {
				read := mustParse(t, "ACCOUNT "+account)
				if got, want := show(w.do(read)), show(h.model.do(read)); got != want {
					t.Fatalf("seed %d: %s is %s, want %s, after %q", seed, account, got, want, order)
				}
			}
		}
		compare()
		w.expectCode("", h.lost...) // an ordinary retry is a repeat
		compare()
	}
}
