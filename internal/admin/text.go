package admin

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
)

// shownEvents is how many of the latest decisions the text and the page show.
const shownEvents = 6

// Headline answers the operator's first question in one line.
func (s Status) Headline() string {
	if !s.Writable {
		return "NOT WRITABLE: " + s.Reason
	}
	headline := fmt.Sprintf("writable; %s leads; %d of %d sites voting", s.Leader, len(s.Voters), len(s.Sites))
	if len(s.Voters) == 1 {
		headline += fmt.Sprintf("; losing %s stops writes", s.Voters[0])
	}
	return headline
}

// String is the status for a terminal: the answer first, then the evidence.
func (s Status) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n%s\n", s.Headline(), s.facts())
	for _, rows := range s.tables() {
		var aligned strings.Builder
		w := tabwriter.NewWriter(&aligned, 0, 0, 3, ' ', 0)
		for _, row := range rows {
			fmt.Fprintln(w, strings.Join(row, "\t"))
		}
		w.Flush()
		text.WriteString("\n")
		for line := range strings.Lines(aligned.String()) {
			text.WriteString(strings.TrimRight(line, " \n") + "\n")
		}
	}
	return text.String()
}

func (s Status) facts() string {
	return fmt.Sprintf("term %d; voters: %s; panel: %s; voting set changes: %d; writes: %d",
		s.Term, list(s.Voters), list(s.Panel), s.VotingSetChanges, s.Writes)
}

// table is rows of cells, headings first. The text and the page share them.
type table [][]string

func (s Status) tables() []table {
	tables := []table{s.siteTable(), s.entryTable()}
	if len(s.Events) > 0 {
		tables = append(tables, s.eventTable())
	}
	return tables
}

func (s Status) siteTable() table {
	rows := table{{"SITE", "STATE", "WRITES BEHIND", "STORES UP", "NOTE"}}
	byRank := func(a, b string) int { return s.Sites[a].Rank - s.Sites[b].Rank }
	for _, name := range slices.SortedFunc(maps.Keys(s.Sites), byRank) {
		site := s.Sites[name]
		note := site.Problem
		if name == s.Leader {
			note = strings.TrimSuffix("leader; "+note, "; ")
		}
		stores := fmt.Sprintf("%d of %d", site.StoresUp, site.Stores)
		rows = append(rows, []string{name, string(site.State), strconv.FormatUint(site.LagWrites, 10), stores, note})
	}
	return rows
}

func (s Status) entryTable() table {
	rows := table{{"ENTRY POINT", "ADDRESS", "GATEWAY", "WITNESS", "NOTE"}}
	for _, name := range slices.Sorted(maps.Keys(s.Entries)) {
		entry := s.Entries[name]
		gateway, witness := "down", "down"
		if entry.Writable {
			gateway = "writable"
		} else if entry.GatewayUp {
			gateway = "waiting"
		}
		if entry.WitnessUp {
			witness = "up"
		}
		rows = append(rows, []string{name, entry.Address, gateway, witness, entry.Problem})
	}
	return rows
}

func (s Status) eventTable() table {
	rows := table{{"TIME", "LATEST DECISIONS"}}
	for _, event := range s.Events[max(0, len(s.Events)-shownEvents):] {
		rows = append(rows, []string{event.Time.Local().Format(time.TimeOnly), event.Text})
	}
	return rows
}

func list(names []string) string {
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, " ")
}
