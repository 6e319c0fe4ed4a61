package trail

import (
	"slices"
	"strings"
	"testing"
	"unicode/utf8"
)

func TestEntriesComeBackAndOnlyWithinTheLimits(t *testing.T) {
	long := Entry{ID: ID{1}, Millis: 5, User: "ada", Address: "[::1]:9", Action: "drain", Arguments: strings.Repeat("€", MaxTextBytes), Outcome: "\xff\x00"}
	if _, err := Decode(long.Append(nil)); err == nil {
		t.Error("an entry beyond the limits was decoded")
	}
	want := []Entry{long.Clipped(), {Outcome: OK}}
	encoded := Encode(want)
	if got, err := Decode(encoded); err != nil || !slices.Equal(got, want) || !utf8.ValidString(got[0].Arguments) {
		t.Errorf("got %v, %v", got, err)
	}
	if _, err := Decode(encoded[:len(encoded)-1]); err == nil {
		t.Error("a short entry was decoded")
	}
}

func TestNoUserCanReportOnAnothersEntry(t *testing.T) {
	sent := Report{Run: "r", Action: "export postings", Arguments: "a&b=\n\xff.csv", Outcome: Unknown}
	got, ok := ParseReport(sent.String())
	if !ok || got != sent {
		t.Fatalf("%q came back as %q", sent, got)
	}
	got.Outcome = OK
	if id := sent.Entry("ada", "here").ID; id != got.Entry("ada", "there").ID || id == got.Entry("bob", "here").ID {
		t.Error("an ID must depend on the user, and on neither the outcome nor the address")
	}
}
