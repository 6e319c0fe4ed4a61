package demo

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Fault is one thing to do to a demo, in the words of `holdout fault`.
type Fault struct {
	Verb   string        `json:"verb"`
	Args   []string      `json:"args"`
	OneWay bool          `json:"one_way,omitempty"` // of cut
	Step   time.Duration `json:"step,omitempty"`    // of clock
	Rate   *float64      `json:"rate,omitempty"`    // of clock; nil leaves the rate as it is
}

func (f Fault) String() string {
	words := append([]string{f.Verb}, f.Args...)
	if f.OneWay {
		words = append(words, "--one-way")
	}
	if f.Step != 0 {
		words = append(words, "--step="+f.Step.String())
	}
	if f.Rate != nil {
		words = append(words, fmt.Sprint("--rate=", *f.Rate))
	}
	return strings.Join(words, " ")
}

// Verb is one kind of fault.
type Verb struct {
	Name     string
	Operands string // those in brackets may be left out
	Effect   string
	apply    func(*Demo, Fault) error
}

// Verbs lists the faults. A TARGET is a place or one process; A and B are places.
func Verbs() []Verb {
	return []Verb{
		{"kill", "TARGET", "SIGKILL a place or a process; it stays down", onTarget((*Demo).kill)},
		{"stop", "TARGET", "SIGTERM a place or a process, and wait for it to end", onTarget((*Demo).stop)},
		{"start", "TARGET", "Start whatever of a place or a process is not running", onTarget((*Demo).start)},
		{"pause", "TARGET", "Freeze a place or a process with SIGSTOP", onTarget((*Demo).pause)},
		{"resume", "TARGET", "Wake a place or a process with SIGCONT", onTarget((*Demo).resume)},
		{"cut", "A B", "Silence the link between two places: no reset, no refusal", (*Demo).cut},
		{"isolate", "PLACE", "Cut all of a place's links", onTarget((*Demo).isolate)},
		{"flap", "A B PERIOD", "Cut a link for PERIOD (such as 3s), restore it for PERIOD, until healed", (*Demo).flap},
		{"throttle", "A B MBIT", "Cap a link at MBIT megabits a second (such as 0.5) each way", (*Demo).throttle},
		{"delay", "A B RTT", "Set a link's round trip (such as 80ms)", (*Demo).delay},
		{"heal", "[A [B]]", "Undo link faults: all, one place's, or one link's", (*Demo).heal},
		{"clock", "PLACE", "Move every clock that a place's processes read", (*Demo).clock},
	}
}

func (v Verb) takes(args int) bool {
	most := len(strings.Fields(v.Operands))
	return args <= most && args >= most-strings.Count(v.Operands, "[")
}

// Inject returns once the fault is in force.
func (d *Demo) Inject(f Fault) error {
	verbs := Verbs()
	i := slices.IndexFunc(verbs, func(v Verb) bool { return v.Name == f.Verb })
	if i < 0 {
		return fmt.Errorf("there is no fault %q; see `holdout fault --help`", f.Verb)
	}
	if !verbs[i].takes(len(f.Args)) {
		return fmt.Errorf("usage: holdout fault %s %s", f.Verb, verbs[i].Operands)
	}
	if err := verbs[i].apply(d, f); err != nil {
		return err
	}
	d.notices.Printf("fault: %s", f)
	return nil
}

func onTarget(apply func(*Demo, string) error) func(*Demo, Fault) error {
	return func(d *Demo, f Fault) error { return apply(d, f.Args[0]) }
}

func (d *Demo) cut(f Fault) error {
	if f.OneWay {
		return d.links.CutOneWay(f.Args[0], f.Args[1])
	}
	return d.links.Cut(f.Args[0], f.Args[1])
}

func (d *Demo) isolate(place string) error { return d.links.Isolate(place) }

func (d *Demo) flap(f Fault) error {
	period, err := time.ParseDuration(f.Args[2])
	if err != nil {
		return fmt.Errorf("%q is not a period such as 3s", f.Args[2])
	}
	return d.links.Flap(f.Args[0], f.Args[1], period)
}

func (d *Demo) throttle(f Fault) error {
	mbit, err := strconv.ParseFloat(f.Args[2], 64)
	if err != nil {
		return fmt.Errorf("%q is not a number of megabits a second, such as 0.5", f.Args[2])
	}
	return d.links.Throttle(f.Args[0], f.Args[1], mbit)
}

func (d *Demo) delay(f Fault) error {
	roundTrip, err := time.ParseDuration(f.Args[2])
	if err != nil {
		return fmt.Errorf("%q is not a round trip such as 80ms", f.Args[2])
	}
	return d.links.Delay(f.Args[0], f.Args[1], roundTrip)
}

func (d *Demo) heal(f Fault) error {
	switch len(f.Args) {
	case 2:
		return d.links.HealLink(f.Args[0], f.Args[1])
	case 1:
		return d.links.HealPlace(f.Args[0])
	}
	d.links.HealAll()
	return nil
}

// maxRate keeps a racing clock from overflowing in any plausible run.
const maxRate = 1000

func (d *Demo) clock(f Fault) error {
	d.mu.Lock()
	knob, ok := d.clocks[f.Args[0]]
	d.mu.Unlock()
	if !ok {
		return fmt.Errorf("there is no place %q; the places are %s", f.Args[0], strings.Join(d.Cluster().Places(), " "))
	}
	if f.Rate != nil {
		if !(*f.Rate >= 0 && *f.Rate <= maxRate) {
			return fmt.Errorf("a clock's rate must be from 0 to %d; 1 is true speed", maxRate)
		}
		knob.SetRate(*f.Rate)
	}
	knob.Step(f.Step)
	return nil
}
