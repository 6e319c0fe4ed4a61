package drill

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Duty is what the cluster must do from a mark until the next.
type Duty string

// The duties. Wrong answers and lost writes are never excused, under any of them.
const (
	Serve   Duty = "serve"   // writes never stop for more than 10 s
	Refuse  Duty = "refuse"  // no new write is acknowledged
	Excused Duty = "excused" // it may do either
)

// Mark tells of a fault that was made from outside.
type Mark struct {
	At   time.Time
	Duty Duty
	Text string
}

// ParseMarks reads lines such as "1767225600.25 serve chi loses power": the
// seconds since 1970, a duty and a label. It gives them in the order of time.
func ParseMarks(text string) (marks []Mark, err error) {
	for n, line := range strings.Split(text, "\n") {
		words := strings.Fields(line)
		if len(words) == 0 || strings.HasPrefix(words[0], "#") {
			continue
		}
		seconds, err := strconv.ParseFloat(words[0], 64)
		if err != nil || len(words) < 3 || !slices.Contains([]Duty{Serve, Refuse, Excused}, Duty(words[1])) {
			return nil, fmt.Errorf("line %d is %q; a mark is a time as from `date +%%s.%%N`, then %s, %s or %s, then what happened", n+1, line, Serve, Refuse, Excused)
		}
		marks = append(marks, Mark{time.UnixMilli(int64(1000 * seconds)), Duty(words[1]), strings.Join(words[2:], " ")})
	}
	slices.SortStableFunc(marks, func(a, b Mark) int { return a.At.Compare(b.At) })
	return marks, nil
}
