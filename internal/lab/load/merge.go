package load

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// tally is the waits at one entry point. Percentiles cannot be added up, so a
// report keeps these for as long as it may be merged with others.
type tally struct {
	Entry         string
	Writes, Reads service
	Lateness      meter
}

// service is how the writes, or the reads, were served.
type service struct {
	FromDue, ByAttempt meter
	Prompt, GivenUp    int64
	Course             course
}

func newTally(entry string) tally {
	newService := func() service { return service{FromDue: newMeter(), ByAttempt: newMeter()} }
	return tally{entry, newService(), newService(), newMeter()}
}

func (t *tally) add(other tally) {
	t.Writes.add(other.Writes)
	t.Reads.add(other.Reads)
	t.Lateness.add(other.Lateness)
}

func (s *service) add(other service) {
	s.FromDue.add(other.FromDue)
	s.ByAttempt.add(other.ByAttempt)
	s.Prompt, s.GivenUp = s.Prompt+other.Prompt, s.GivenUp+other.GivenUp
	s.Course.add(other.Course)
}

func (s *service) over(span time.Duration) Waits {
	w := s.FromDue.over(span)
	w.AttemptP99, w.Prompt, w.GivenUp = s.ByAttempt.over(0).P99, s.Prompt, s.GivenUp
	return w
}

func (s *service) incomplete() bool { return s.FromDue.waits == nil || s.ByAttempt.waits == nil }

func (r *Report) tallyOf(entry string) *tally {
	n := slices.IndexFunc(r.tallies, func(t tally) bool { return t.Entry == entry })
	if n < 0 {
		n, r.tallies = len(r.tallies), append(r.tallies, newTally(entry))
	}
	return &r.tallies[n]
}

// sumUp turns the tallies into figures.
func (r *Report) sumUp() {
	all, span := newTally(""), time.Duration(r.Seconds*float64(time.Second))
	for _, t := range r.tallies {
		all.add(t)
		e, from := EntryReport{t.Entry, t.Writes.over(span), t.Reads.over(span)}, r.Options.Warmup
		e.Writes.Windows, e.Reads.Windows = t.Writes.Course.windows(from, from+span), t.Reads.Course.windows(from, from+span)
		r.Entries = append(r.Entries, e)
	}
	r.Writes, r.Reads, r.Lateness = all.Writes.over(span), all.Reads.over(span), all.Lateness.over(0)
	r.SetFloor(nil)
}

// Part is a report in the form in which it can be stored as JSON, and merged.
type Part struct {
	Report  *Report `json:"report"`
	Tallies []tally `json:"tallies"`
}

// Part prepares the report for Merge.
func (r *Report) Part() Part { return Part{r, r.tallies} }

// Merge gives the report of runs that went on side by side, on accounts of their own.
func Merge(parts []Part) (*Report, error) {
	if len(parts) == 0 || slices.ContainsFunc(parts, Part.incomplete) {
		return nil, errors.New("a report of the load is missing, or is not whole")
	}
	sum := &Report{Options: parts[0].Report.Options, Passed: true, Audited: true}
	o := &sum.Options
	o.From, o.Accounts, o.WriteRate, o.ReadRate = nil, 0, 0, 0
	for _, part := range parts {
		r := part.Report
		if r.Options.Shift != o.Shift {
			o.Shift = Shift{} // so that no entry point counts as left
		}
		o.Accounts, o.WriteRate, o.ReadRate = o.Accounts+r.Options.Accounts, o.WriteRate+r.Options.WriteRate, o.ReadRate+r.Options.ReadRate
		sum.Passed, sum.Audited = sum.Passed && r.Passed, sum.Audited && r.Audited
		sum.OpeningSeconds, sum.Seconds = max(sum.OpeningSeconds, r.OpeningSeconds), max(sum.Seconds, r.Seconds)
		sum.Unsent, sum.Unresolved, sum.WrongCount = sum.Unsent+r.Unsent, sum.Unresolved+r.Unresolved, sum.WrongCount+r.WrongCount
		sum.UnsentWrites += r.UnsentWrites
		sum.Wrong = append(sum.Wrong, r.Wrong...)
		sum.Counts.add(r.Counts)
		for _, t := range part.Tallies {
			sum.tallyOf(t.Entry).add(t)
		}
	}
	sum.sumUp()
	return sum, nil
}

func (p Part) incomplete() bool {
	return p.Report == nil || slices.ContainsFunc(p.Tallies, func(t tally) bool {
		return t.Writes.incomplete() || t.Reads.incomplete() || t.Lateness.waits == nil
	})
}

type storedMeter struct {
	Answered int64
	Waits    string // in HdrHistogram's own format
}

func (m meter) MarshalJSON() ([]byte, error) {
	waits, err := m.waits.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	if err != nil {
		return nil, err
	}
	return json.Marshal(storedMeter{m.answered, string(waits)})
}

func (m *meter) UnmarshalJSON(text []byte) (err error) {
	defer func() {
		if p := recover(); p != nil { // the library trusts its input
			err = fmt.Errorf("a histogram is damaged: %v", p)
		}
	}()
	var stored storedMeter
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	m.answered = stored.Answered
	m.waits, err = hdrhistogram.Decode([]byte(stored.Waits))
	return err
}
