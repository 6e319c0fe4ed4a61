package trail

import (
	"encoding/base64"

	"holdout/internal/codec"
)

// A Report is what a tool says of its action. The process that gets it adds the user, the address and the time.
type Report struct {
	Run       string // random, and the same in all reports of one run of the tool
	Action    string
	Arguments string
	Outcome   string // Unknown until the action has ended
}

// Entry is the same for each process that gets the report from this user, but for the address. It has no time yet.
func (r Report) Entry(user, address string) Entry {
	return Entry{ID: IDOf(user, r.Run, r.Action, r.Arguments), User: user, Address: address, Action: r.Action, Arguments: r.Arguments, Outcome: r.Outcome}
}

// String is the form in which a report travels, which fits into a header of HTTP.
func (r Report) String() string {
	var b []byte
	for _, text := range []string{r.Run, r.Action, r.Arguments, r.Outcome} {
		b = codec.AppendBytes(b, text)
	}
	return base64.StdEncoding.EncodeToString(b)
}

// ParseReport is the reverse of String. It ignores what a later release may add at the end.
func ParseReport(text string) (r Report, ok bool) {
	b, err := base64.StdEncoding.DecodeString(text)
	in := codec.NewReader(b)
	r = Report{in.Text(), in.Text(), in.Text(), in.Text()}
	return r, err == nil && in.Err() == nil && r.Run != "" && r.Action != "" && r.Outcome != ""
}
