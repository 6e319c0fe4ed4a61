package drill

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"holdout/internal/lab/demo"
)

// failureGap is how far apart failures must be for the promises to cover them all.
const failureGap = 15 * time.Second

func parseFault(line string) (f demo.Fault, err error) {
	for _, word := range strings.Fields(line) {
		switch flag, value, _ := strings.Cut(word, "="); {
		case f.Verb == "":
			f.Verb = word
		case flag == "--one-way":
			f.OneWay = true
		case flag == "--step":
			f.Step, err = time.ParseDuration(value)
		case flag == "--rate":
			f.Rate = new(float64)
			*f.Rate, err = strconv.ParseFloat(value, 64)
		default:
			f.Args = append(f.Args, word)
		}
		if err != nil {
			return f, fmt.Errorf("in the fault %q: %w", line, err)
		}
	}
	return f, nil
}

// each words a fault for each target: each("kill %s", "ash", "chi").
func each(format string, targets ...string) (faults []string) {
	for _, target := range targets {
		faults = append(faults, fmt.Sprintf(format, target))
	}
	return faults
}

// between words a fault for each link from one group of places to another.
func between(format string, these, those []string) (faults []string) {
	for _, a := range these {
		for _, b := range those {
			faults = append(faults, fmt.Sprintf(format, a, b))
		}
	}
	return faults
}

// DoEach does the same to several targets, as one mark: DoEach("kill", "ash", "chi").
func (s *Stage) DoEach(verb string, targets ...string) {
	s.DoAs(verb+" "+strings.Join(targets, " "), each(verb+" %s", targets...)...)
}

// Divide cuts every link between some places and all the others, which it returns.
func (s *Stage) Divide(side ...string) (others []string) {
	others = without(s.Demo.Cluster().Places(), side...)
	s.DoAs("cut off "+strings.Join(side, " "), between("cut %s %s", side, others)...)
	return others
}
