package engine

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"testing"

	"holdout/internal/codec"
	"holdout/internal/engine/glob"
	"holdout/internal/engine/rights"
	"holdout/internal/format"
)

func loginWith(t testing.TB, user string, payments bool, allow, debit, read []string) Login {
	r, err := rights.New(allow, debit, read)
	if err != nil {
		t.Fatal(err)
	}
	return NewLogin(user, payments).With(r)
}

// expectAs checks how the reply to each line begins.
func (w *world) expectAs(login Login, want string, lines ...string) {
	w.t.Helper()
	for _, line := range lines {
		if got := show(w.do(parseLine(w.t, line).By(login, format.Sixth))); !strings.HasPrefix(got, want) {
			w.t.Errorf("%.100s: got %.300s, want %s", line, got, want)
		}
	}
}

func TestAPaymentOfAUserWithPatternsTravelsAsAnyOther(t *testing.T) {
	confined := loginWith(t, "app", true, nil, []string{"a*"}, []string{"b"})
	for _, line := range []string{"TRANSFER t a b 1", "POST t MEMO m LEGS a b 1 a c 2", "HOLD h a b 1", "BALANCE a b", "TRANSFER t a b 1;SET k v", "GET k"} {
		c := parseLine(t, line)
		if got, want := c.By(confined, format.Sixth).Append(nil), c.By(NewLogin("app", true), format.Sixth).Append(nil); !bytes.Equal(got, want) {
			t.Errorf("%s travels as %q, and not as %q", line, got, want)
		}
	}
}

func TestRestrictCannotTurnAnUnlimitedAccountIntoASourceOfMoney(t *testing.T) {
	w, desk := newCardBank(t, "OPEN bank 0 UNLIMITED", "TRANSFER topup bank a 50"), loginWith(t, "desk", true, []string{"restrict"}, nil, nil)
	w.expectAs(desk, "-NOPERM", "ALTER x bank FLOOR -51", "ALTER x bank FLOOR -9223372036854775808 STATE NODEBIT")
	w.expectAs(desk, "{", "ALTER same bank FLOOR NONE", "ALTER x bank FLOOR -50")
	w.expectAs(desk, "-NOFUNDS", "TRANSFER mint bank a 1")
}

func TestARepeatOfARestrictionIsNotJudgedAgain(t *testing.T) {
	w, desk := newCardBank(t), loginWith(t, "desk", true, []string{"restrict"}, nil, nil)
	w.expectAs(desk, "{", "ALTER x a STATE NODEBIT DAILY 9", "ALTER y a STATE FROZEN DAILY 5", "ALTER x a STATE NODEBIT DAILY 9")
	w.expectAs(desk, "-NOPERM", "ALTER z a STATE NODEBIT DAILY 9")
	w.expectPairs("ACCOUNT a", "state=frozen daily=5")
}

func TestAnAllowanceLiftsNoOtherRule(t *testing.T) {
	w := newCardBank(t, "OPEN bank 0 UNLIMITED")
	forcer, resender := loginWith(t, "u", true, []string{"force"}, nil, nil), loginWith(t, "u", true, []string{"resend"}, nil, nil)
	w.expectAs(forcer, "-NOPERM", "RESEND;TRANSFER x a b 500", "POST x FORCE LEGS bank a 1", "ALTER x a STATE FROZEN", "OPEN d 1")
	w.expectAs(resender, "-NOPERM", "POST x FORCE LEGS a b 500", "RESEND;POST x FORCE LEGS a b 500", "RESEND;TRANSFER x a b 1;TRANSFER y bank a 1", "RESEND;OPEN d 1")
	w.expectAs(forcer, "{", "POST x FORCE LEGS a b 500")
	w.expectAs(resender, "[OK, -900]", "RESEND;TRANSFER y a b 500")
}

func TestWhatAnOlderFormatHasNotRecordedIsForeignToAUserWithPatterns(t *testing.T) {
	w := newBank(t, format.Fourth)
	w.expectCode("", "TRANSFER t a b 1", "HOLD ended a b 5", "CAPTURE ended", "HOLD open a b 5")
	w.beforeTheLedger().x.Activate(format.Sixth)
	payer, other := loginWith(t, "u", false, nil, []string{"a"}, []string{"a"}), loginWith(t, "u", false, nil, []string{"c"}, []string{"c"})
	w.expectAs(payer, "-NOPERM", "LOOKUP t", "LOOKUP ended", "CAPTURE ended")
	w.expectAs(other, "-NOPERM", "LOOKUP open", "CAPTURE open")
	w.expectAs(payer, "{", "LOOKUP open")
	w.expectAs(payer, "5", "CAPTURE open", "CAPTURE open")
}

func TestTheLeaderTakesNoMalformedLogin(t *testing.T) {
	whole, takes := loginWith(t, "app", true, []string{"force"}, []string{"shop:*"}, nil), func(login Login) bool {
		r := codec.NewReader(Command{Body: mustParse(t, "CAPTURE h").Body, Login: login}.Append(nil))
		ReadCommand(r)
		return r.Finish() == nil
	}
	for n := 1; n <= len(whole); n++ {
		if takes(whole[:n]) != (n == len(whole)) {
			t.Errorf("%q is misjudged", whole[:n])
		}
	}
	const sound = "\x81\x02\x01u\x00\x01\x00\x01a"
	for _, login := range []string{
		sound, "\x10app", "\x81\x00\x00\x01\x00\x01a", "\x81\x02\x00u\x00\x01\x00\x01a", "\x81\x02\x81u\x00\x01\x00\x01a", "\x81\x02\x01u\x02\x01\x00\x01a", "\x81\x02\x01u\x00\x02\x00\x01a",
	} {
		if takes(Login(login)) != (login == sound) {
			t.Errorf("%q is misjudged", login)
		}
	}
}

func TestThePatternsOfRightsAreThoseOfACCOUNTS(t *testing.T) {
	dice, matches := rand.New(rand.NewPCG(1, 2)), 0
	text := func(from string, most int) (b []byte) {
		for range dice.IntN(most + 1) {
			b = append(b, from[dice.IntN(len(from))])
		}
		return b
	}
	for range 100_000 {
		pattern, name := text(`aab***?[]^-\`, 7), text(`aaabb*]\`, 5)
		want := glob.Match(pattern, name)
		r, err := rights.New(nil, []string{string(pattern)}, nil)
		if len(pattern) > 0 && (err != nil || r.Scope.MayDebit(name) != want) {
			t.Fatalf("%q on %q must give %v", pattern, name, want)
		} else if want {
			matches++
		}
	}
	if matches < 5000 {
		t.Errorf("only %d matched", matches)
	}
}
