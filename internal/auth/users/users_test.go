package users

import (
	"bytes"
	"crypto/pbkdf2"
	"crypto/sha256"
	"slices"
	"strings"
	"testing"
)

func listOf(t testing.TB, role Role, logins ...Login) *List {
	l := new(List)
	for _, login := range logins {
		var err error
		if l, err = l.With(login, role); err != nil {
			t.Fatal(err)
		}
	}
	return l
}

func TestOnlyTheRightSecretLogsIn(t *testing.T) {
	ann, bob := NewLogin("ann"), NewLogin("bob")
	text := listOf(t, ReadOnly, ann, bob).Marshal()
	l, err := Parse(text)
	if err != nil || bytes.Contains(text, []byte(ann.Secret)) {
		t.Fatalf("%v in:\n%s", err, text)
	}
	if user := l.Check(ann); user.Name != "ann" || user.Role != ReadOnly {
		t.Errorf("ann is %+v", user)
	}
	for _, wrong := range []Login{{}, {"ann", ""}, {"ann", bob.Secret}, {"eve", ann.Secret}, {"ann", l.Find("ann").hash.String()}} {
		if user := l.Check(wrong); user != (User{}) {
			t.Errorf("%v got in as %+v", wrong, user)
		}
	}
	if l.Without("ann").Check(ann).Role != Nobody || l.Check(ann).Role != ReadOnly {
		t.Error("Without did not change the new list alone")
	}
}

func TestAProofHoldsAtOneAudience(t *testing.T) {
	ann, bob := NewLogin("ann"), NewLogin("bob")
	l, proof := listOf(t, Admin, ann, bob), ann.Proof("nyc/gateway")
	if l.CheckProof("ann", "nyc/gateway", proof).Role != Admin {
		t.Error("a good proof was refused")
	}
	for _, wrong := range [][3]string{{"ann", "chi/log", proof}, {"bob", "nyc/gateway", proof}, {"eve", "nyc/gateway", proof}, {"ann", "nyc/gateway", ""}} {
		if user := l.CheckProof(wrong[0], wrong[1], wrong[2]); user != (User{}) {
			t.Errorf("%q got in as %+v", wrong, user)
		}
	}
}

func TestPartOfAFileIsNoList(t *testing.T) {
	text := listOf(t, Admin, NewLogin("ann"), NewLogin("bob")).Marshal()
	for n := range len(text) {
		// Only the last newline may be missing, as it is after a shell or a store of secrets has passed the file on.
		if l, err := Parse(text[:n]); err == nil && (n < len(text)-1 || !slices.Equal(l.Marshal(), text)) {
			t.Fatalf("took %q", text[:n])
		}
	}
}

func TestAFileThatOnlyLooksWholeIsNoList(t *testing.T) {
	whole := string(listOf(t, Admin, NewLogin("ann"), NewLogin("bob")).Marshal())
	body := strings.TrimSuffix(whole, lastLine+"\n")
	for text, cause := range map[string]string{
		body + "# to the # end\n":                                 "does not end with the line",
		strings.ReplaceAll(whole, "\n", "\u2028"):                 "does not end with the line",
		whole + string(listOf(t, Admin, NewLogin("cy")).Roster()): "goes on after",
		string(new(List).Marshal()):                               "lists no user",
	} {
		if _, err := Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives the error %v, and not %q", text, err, cause)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(listOf(f, Monitor, NewLogin("ann")).Marshal())
	f.Add([]byte("ann nobody ed25519:\n \n" + lastLine))
	f.Fuzz(func(t *testing.T, text []byte) {
		if l, err := Parse(text); err == nil {
			if again, err := Parse(l.Marshal()); err != nil || !slices.Equal(again.All(), l.All()) {
				t.Fatalf("%q does not survive a round trip: %v", text, err)
			}
		}
	})
}

// BenchmarkWrongSecret is what a stranger can make a gateway spend on one guess,
// beside what it would with the slow hash that chosen passwords need.
func BenchmarkWrongSecret(b *testing.B) {
	l, guess := listOf(b, Admin, NewLogin("ann")), NewLogin("ann")
	b.Run("ours", func(b *testing.B) {
		for b.Loop() {
			l.Check(guess)
		}
	})
	b.Run("pbkdf2", func(b *testing.B) {
		for b.Loop() {
			pbkdf2.Key(sha256.New, guess.Secret, []byte("sixteen of salt."), 600_000, sha256.Size)
		}
	})
}
