package oracle

import (
	"fmt"
	"sync"
)

// Promise numbers one of Holdout's five promises.
type Promise int

// The promises.
const (
	Durable Promise = iota + 1
	Linearizable
	OneLeader
	NeverGuess
	Resumes
)

var promiseTexts = [...]string{
	Durable:      "An acknowledged write survives",
	Linearizable: "Reads and writes are linearizable",
	OneLeader:    "At most one leader accepts writes",
	NeverGuess:   "Without a safe majority, writes are refused",
	Resumes:      "After the loss of a site, writes resume within 10 s",
}

// Ruling is what a trial says of a promise.
type Ruling string

// The rulings.
const (
	Kept      Ruling = "kept"
	Broken    Ruling = "broken"
	Undecided Ruling = "undecided" // a check could not be finished
	Untested  Ruling = "untested"  // nothing happened that calls on the promise
)

// Verdict is the ruling on one promise, with its grounds.
type Verdict struct {
	Promise  Promise  `json:"promise"`
	Text     string   `json:"text"`
	Ruling   Ruling   `json:"ruling"`
	Evidence []string `json:"evidence"`           // what was checked
	Breaches int      `json:"breaches"`           // how many were seen
	Examples []string `json:"examples,omitempty"` // the first of each check
	Doubts   []string `json:"doubts,omitempty"`   // what could not be checked
}

// Failed is true unless the promise is known to have held.
func (v Verdict) Failed() bool { return v.Ruling == Broken || v.Ruling == Undecided }

// maxExamples is per check, so that a flood from one does not hide another.
const maxExamples = 3

// docket gathers what all the checks find. It is safe for concurrent use.
type docket struct {
	mu       sync.Mutex
	verdicts [Resumes + 1]Verdict
	examples map[finder]int
}

type finder struct {
	promise Promise
	check   string
}

// breach records that the named check saw a promise broken.
func (d *docket) breach(p Promise, check, format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.examples == nil {
		d.examples = map[finder]int{}
	}
	d.verdicts[p].Breaches++
	if by := (finder{p, check}); d.examples[by] < maxExamples {
		d.examples[by]++
		d.verdicts[p].Examples = append(d.verdicts[p].Examples, check+": "+fmt.Sprintf(format, args...))
	}
}

func (d *docket) checked(p Promise, format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.verdicts[p].Evidence = append(d.verdicts[p].Evidence, fmt.Sprintf(format, args...))
}

// checkedIf is for a check that proves nothing unless it got some answers.
func (d *docket) checkedIf(answered bool, p Promise, format string, args ...any) {
	if !answered {
		d.doubt(p, format, args...)
	} else {
		d.checked(p, format, args...)
	}
}

func (d *docket) doubt(p Promise, format string, args ...any) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.verdicts[p].Doubts = append(d.verdicts[p].Doubts, fmt.Sprintf(format, args...))
}

// adopt takes over the grounds of another docket's verdict, each under a label.
func (d *docket) adopt(v Verdict, label string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	labelled := func(to *[]string, lines []string) {
		for _, line := range lines {
			*to = append(*to, label+line)
		}
	}
	sum := &d.verdicts[v.Promise]
	sum.Breaches += v.Breaches
	labelled(&sum.Evidence, v.Evidence)
	labelled(&sum.Examples, v.Examples)
	labelled(&sum.Doubts, v.Doubts)
}

// rule gives the verdicts in the promises' order.
func (d *docket) rule() (verdicts []Verdict) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for p := Durable; p <= Resumes; p++ {
		v := d.verdicts[p]
		v.Promise, v.Text = p, promiseTexts[p]
		switch {
		case v.Breaches > 0:
			v.Ruling = Broken
		case len(v.Doubts) > 0:
			v.Ruling = Undecided
		case len(v.Evidence) > 0:
			v.Ruling = Kept
		default:
			v.Ruling = Untested
		}
		verdicts = append(verdicts, v)
	}
	return verdicts
}
