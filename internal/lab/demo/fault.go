package demo

import (
	"errors"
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

// Verbs lists the faults. A TARGET is a place or one process; A and B are places. A region stands for all of its places.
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
		return d.eachLink(f, d.links.CutOneWay)
	}
	return d.eachLink(f, d.links.Cut)
}

// placesOf gives the places of a region, or else the name itself, for the caller to check.
func (d *Demo) placesOf(name string) []string {
	if places := d.Cluster().PlacesIn(name); places != nil {
		return places
	}
	return []string{name}
}

// eachLink changes the links between a fault's first two operands, either of which may be a region.
func (d *Demo) eachLink(f Fault, change func(a, b string) error) error {
	these, those := d.placesOf(f.Args[0]), d.placesOf(f.Args[1])
	for _, a := range these {
		for _, b := range those {
			if a == b && len(these)+len(those) > 2 {
				continue
			}
			if err := change(a, b); err != nil {
				return err
			}
		}
	}
	return nil
}

// isolate leaves the links within a region as they are.
func (d *Demo) isolate(name string) error {
	inside := d.Cluster().PlacesIn(name)
	if inside == nil {
		return d.links.Isolate(name)
	}
	var errs []error
	for _, place := range d.Cluster().Places() {
		if !slices.Contains(inside, place) {
			errs = append(errs, d.eachLink(Fault{Args: []string{name, place}}, d.links.Cut))
		}
	}
	return errors.Join(errs...)
}

func (d *Demo) flap(f Fault) error {
	period, err := time.ParseDuration(f.Args[2])
	if err != nil {
		return fmt.Errorf("%q is not a period such as 3s", f.Args[2])
	}
	return d.eachLink(f, func(a, b string) error { return d.links.Flap(a, b, period) })
}

func (d *Demo) throttle(f Fault) error {
	mbit, err := strconv.ParseFloat(f.Args[2], 64)
	if err != nil {
		return fmt.Errorf("%q is not a number of megabits a second, such as 0.5", f.Args[2])
	}
	return d.eachLink(f, func(a, b string) error { return d.links.Throttle(a, b, mbit) })
}

func (d *Demo) delay(f Fault) error {
	roundTrip, err := time.ParseDuration(f.Args[2])
	if err != nil {
		return fmt.Errorf("%q is not a round trip such as 80ms", f.Args[2])
	}
	return d.eachLink(f, func(a, b string) error { return d.links.Delay(a, b, roundTrip) })
}

func (d *Demo) heal(f Fault) error {
	switch len(f.Args) {
	case 2:
		return d.eachLink(f, d.links.HealLink)
	case 1:
		return d.eachPlace(f, d.links.HealPlace)
	}
	d.links.HealAll()
	return nil
}

// maxRate keeps a racing clock from overflowing in any plausible run.
const maxRate = 1000

func (d *Demo) eachPlace(f Fault, change func(place string) error) error {
	for _, place := range d.placesOf(f.Args[0]) {
		if err := change(place); err != nil {
			return err
		}
	}
	return nil
}

func (d *Demo) clock(f Fault) error {
	return d.eachPlace(f, func(place string) error { return d.setClock(place, f) })
}

func (d *Demo) setClock(place string, f Fault) error {
	d.mu.Lock()
	knob, ok := d.clocks[place]
	d.mu.Unlock()
	if !ok {
		return fmt.Errorf("there is no place %q; the places are %s", place, strings.Join(d.Cluster().Places(), " "))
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
