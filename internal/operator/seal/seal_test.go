package seal

import (
	"crypto/sha256"
	"io"
	"strings"
	"testing"

	"holdout/internal/lab/feedtest"
	"holdout/internal/posting"
)

// Auditors keep seals for years. If this test fails, the change breaks all of them.
func TestTheBytesOfAPostingNeverChange(t *testing.T) {
	p := posting.Posting{Cursor: posting.Cursor{Time: 1799415980962, Number: 3}, Kind: posting.Transfer, Amount: 7, Part: 1}
	p.Command = posting.Command{ID: []byte("r"), Link: posting.LinkRefund, Other: []byte("t"), Ref: []byte("x"), Parts: 2, Origin: 1}
	p.From.Name, p.From.Available, p.To.Name, p.To.Held = []byte("b"), -7, []byte("a"), 4
	want := "*2 $15 1799415980962-3 *34 $4 kind $8 transfer $2 id $1 r $4 user $0  $4 memo $0  $5 asset $0  $6 refund $1 t $4 from $1 b $2 to $1 a $6 amount $1 7 " +
		"$14 from_available $2 -7 $9 from_held $1 0 $12 to_available $1 0 $7 to_held $1 4 $3 ref $1 x $4 part $1 1 $5 parts $1 2 $8 original $1 1 "
	c := &chain{Seal: Seal{Hash: [32]byte{31: 9}}}
	previous := c.Hash
	if c.add(&p); c.Hash != sha256.Sum256(append(previous[:], strings.ReplaceAll(want, " ", "\r\n")...)) {
		t.Errorf("the hash is of %q", c.message)
	}
}

func TestOnlyASealIsParsed(t *testing.T) {
	hash := strings.Repeat("0a", 32)
	for _, text := range []string{"5-1:" + hash, "0-0:" + hash} {
		if s, err := Parse(text+"\r\n", false); err != nil || s.String() != text {
			t.Errorf("%s is read as %v, %v", text, s, err)
		}
	}
	for _, text := range []string{"", "5", "5:" + hash, "5-0", "5-1:", "5-1:0a", "5-1:" + hash + "0a", "5-1:" + hash[1:] + "g"} {
		if s, err := Parse(text, true); err == nil {
			t.Errorf("%q is read as %v", text, s)
		}
	}
	if _, err := Parse("5-1", false); err == nil {
		t.Error("a bare cursor can be checked")
	}
}

func TestASealShowsAnyChangeOrLoss(t *testing.T) {
	l, client := feedtest.Start(t)
	seal := func(after Seal, check *Seal, wantError string) Seal {
		t.Helper()
		s, err := OfCluster(t.Context(), client, Options{After: after, Check: check, Progress: io.Discard})
		if err == nil && wantError != "" || err != nil && (wantError == "" || !strings.Contains(err.Error(), wantError)) {
			t.Fatalf("got the error %v, want one with %q", err, wantError)
		}
		return s
	}
	none := seal(Seal{}, nil, "")
	l.Open("alice", "USD", 100)
	l.Open("bob", "USD", 0)
	first := seal(none, nil, "")
	for range 5 {
		l.Pay("p", "alice", "bob", 1)
	}
	second := seal(first, nil, "")
	if whole, same := seal(Seal{}, nil, ""), seal(second, nil, ""); whole != second || same != second || second.Cursor.Number != 7 {
		t.Errorf("the seals are %v, %v and %v", whole, second, same)
	}
	seal(none, &first, "")
	seal(first, &first, "")
	seal(second, &first, "before")
	seal(Seal{Cursor: first.Cursor}, &second, "differs")

	l.GiveUp(1)
	seal(first, &second, "given up")
	seal(second, nil, "FORKED")
	l.Pay("p", "alice", "bob", 2)
	seal(first, &second, "given up")
	l.Lapsed = 2
	seal(first, nil, "")
	seal(none, nil, "TRIMMED")
	l.BeforeFifth = true
	seal(first, nil, "ERR a seal needs format 9")
}
