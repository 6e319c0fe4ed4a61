//go:build linux

package main

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
)

// table has a row for each figure, in the order in which they first came, and a column for each build.
type table struct {
	mu   sync.Mutex
	rows []row
}

type row struct {
	name    string
	figures [builds]float64 // NaN until it is set
}

func (t *table) set(name string, of build, figure float64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	n := slices.IndexFunc(t.rows, func(r row) bool { return r.name == name })
	if n < 0 {
		n, t.rows = len(t.rows), append(t.rows, row{name, [builds]float64{math.NaN(), math.NaN()}})
	}
	t.rows[n].figures[of] = figure
}

// missing names the first figure that was never set, or was divided by nothing.
func (t *table) missing() error {
	for _, r := range t.rows {
		for of, figure := range r.figures {
			if math.IsNaN(figure) || math.IsInf(figure, 0) {
				return fmt.Errorf("the %v build has no figure for %q", build(of), r.name)
			}
		}
	}
	return nil
}

func (t *table) String() string {
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	fmt.Fprintln(columns, "\told\tnew")
	for _, r := range t.rows {
		fmt.Fprintf(columns, "%s\t%s\t%s\n", r.name, short(r.figures[oldBuild]), short(r.figures[newBuild]))
	}
	columns.Flush()
	return text.String()
}

func short(figure float64) string {
	if math.Abs(figure) >= 100 {
		return fmt.Sprintf("%.0f", figure)
	}
	return fmt.Sprintf("%.2f", figure)
}
