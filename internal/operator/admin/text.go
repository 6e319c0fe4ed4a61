package admin

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
)

// briefHistory is how many of the latest milestones the short text shows.
const briefHistory = 6

// Headline answers the operator's first question in one line.
func (s Status) Headline() string {
	if s.Health == Unknown && !s.Writable {
		return "UNKNOWN: too few processes have answered this machine in time to tell whether writes go on; " + s.Reason
	}
	if !s.Writable {
		return "NOT WRITABLE: " + s.Reason
	}
	margin := fmt.Sprint("can lose ", s.CanLose)
	switch {
	case s.Sites[s.Leader].logDenies || s.Sites[s.Leader].logHidden:
		margin = "margin unknown"
	case s.CanLose == 0 && len(s.Downfall) > 0:
		margin = fmt.Sprintf("losing %s stops writes", s.Downfall[0])
	case s.Health == Degraded:
		margin += " more"
	}
	if len(s.Regions) > 0 && s.CanLose > 0 {
		margin += " region" + when(s.CanLose > 1, "s")
	}
	voting := fmt.Sprintf("%d of %d sites voting", len(s.Voters), len(s.Sites))
	if down := s.downVoters(); len(down) > 0 {
		voting += fmt.Sprintf(" (but %s down)", and(down))
	}
	if standbys := len(s.standbys()); standbys > 0 {
		voting += fmt.Sprintf(", %d standing by", standbys)
	}
	return fmt.Sprintf("%s: writable, %s, %s", strings.ToUpper(string(s.Health)), voting, margin)
}

// downVoters are in the voting set still, as in the seconds after a loss.
func (s Status) downVoters() []string {
	return slices.DeleteFunc(slices.Clone(s.Voters), func(site string) bool {
		return s.Sites[site].State != Down || s.Sites[site].logDenies || s.Sites[site].logHidden || s.Sites[site].logUnheard
	})
}

// Explanation is what belongs under the headline: the remedy, or the terms of the margin.
func (s Status) Explanation() string {
	switch {
	case !s.Writable:
		return s.Remedy
	case s.Sites[s.Leader].logDenies:
		return "Only the leader knows how many sites can be lost, and it runs with other keys or users."
	case s.Sites[s.Leader].logHidden:
		return "Only the leader knows how many sites can be lost, and it does not answer this machine."
	case len(s.Voters) == 1:
		return "New writes are sure of only one copy, until another site votes."
	case len(s.Regions) > 0:
		return s.regionMargin()
	case s.CanLose == 0:
		return "There is no site to spare, for want of witnesses, whole copies or links."
	case s.CanLose < len(s.Voters)-len(s.downVoters())-1:
		return fmt.Sprintf("Any sites, one at a time and 15 s apart. For want of witnesses, whole copies or links, losing %s would stop writes.",
			strings.Join(s.Downfall, ", then "))
	}
	return "Any sites, one at a time and 15 s apart, down to the last."
}

// String is the status for a terminal: the answer first, then the evidence.
func (s Status) String() string { return s.text(false) }

// Detail is String with every store, link and milestone.
func (s Status) Detail() string { return s.text(true) }

func (s Status) text(all bool) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s\n%s\n\n%s\n", s.Headline(), s.Explanation(), s.facts())
	for _, t := range []table{s.concernTable(), s.withRegions(s.siteTable(all)), s.storeTable(all), s.withRegions(s.entryTable()), s.linkTable(all), s.historyTable(all)} {
		if len(t) > 1 {
			text.WriteString("\n" + t.String())
		}
	}
	return text.String()
}

func (s Status) facts() string {
	leader, panel := fmt.Sprint("no leader", when(s.Health == Unknown, " has answered"), "; the term is ", s.Term, " or later"), "stands by"
	if s.Leader != "" {
		leader = fmt.Sprint(s.Leader, " leads term ", s.Term)
	}
	if s.PanelVotes {
		panel = "votes"
	}
	seats := fmt.Sprintf("voters: %s; the panel (%s) %s; voting set changes: %d", strings.Join(s.Voters, " "), strings.Join(s.Panel, " "), panel, s.VotingSetChanges)
	facts := notes(s.Time.Local().Format(time.Stamp), when(s.Term > 0, leader), when(len(s.Voters) > 0, seats), when(s.Term > 0, "writes: "+thousands(s.Writes)))
	return strings.TrimSpace(facts + "\n" + s.Upkeep())
}

// Upkeep tells in one line of the slower things: the releases, the layout, the scrub, the backups and the certificates.
func (s Status) Upkeep() string {
	return notes(s.Software.String(), when(s.Layout > 0, fmt.Sprint("layout version ", s.Layout)), s.scrubbing(), s.Backup.upkeep(s.Time),
		when(!s.CertificatesExpire.IsZero(), "certificates last until "+s.CertificatesExpire.Format(time.DateOnly)))
}

// table is rows of cells, headings first.
type table [][]string

func (t table) String() string {
	var aligned, text strings.Builder
	w := tabwriter.NewWriter(&aligned, 0, 0, 3, ' ', 0)
	for _, row := range t {
		fmt.Fprintln(w, strings.Join(row, "\t"))
	}
	w.Flush()
	for line := range strings.Lines(aligned.String()) {
		text.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return text.String()
}

func (s Status) concernTable() table {
	rows := table{{"RUNBOOK", "NEEDS ATTENTION"}}
	for _, concern := range s.Concerns {
		rows = append(rows, []string{concern.Runbook, concern.Text})
	}
	return rows
}

func (s Status) siteTable(all bool) table {
	rows := table{{"SITE", "STATE", "WRITES BEHIND", "STORES UP", "NOTE"}}
	for _, name := range s.siteNames() {
		site := s.Sites[name]
		leads := name == s.Leader
		note := notes(when(leads, "leader"), when(leads && s.LeadKept, "kept there until `holdout handover --auto`"),
			when(site.StandsBy, "twin of "+site.Twin), when(site.Drained, "drained"), when(site.Retiring, "retiring"), site.Problem, when(all, describeMemory(site.LogMemory)))
		lag := thousands(site.LagWrites)
		if site.State == Down && !s.Writable { // only a leader would know
			lag, note = "?", notes(when(slices.Contains(s.Voters, name), "has a vote"), note)
		}
		stores := fmt.Sprintf("%d of %d", site.StoresUp, site.Stores)
		rows = append(rows, []string{name, string(site.State), lag, stores, note})
	}
	return rows
}

// describeMemory says nothing of a log that is warm, or that keeps nothing in memory.
func describeMemory(m logapi.Memory) string {
	return notes(when(m.Limit > 0 && m.Warmth() < 1, fmt.Sprintf("the log's memory is %d%% warm", int(100*m.Warmth()))), when(m.Full, "log_memory is too small"))
}

// storeTable leaves out, unless asked for all, what the sites' rows already say.
func (s Status) storeTable(all bool) table {
	rows := table{{"STORE", "STATE", "WRITES BEHIND", "PARTITIONS", "NOTE"}}
	for _, store := range s.stores() {
		if !all && (store.State == StoreServing && store.Going == 0 || s.Sites[store.Name.Place()].StoresUp == 0) {
			continue
		}
		note := store.Problem
		if store.Copying != nil {
			note = store.Copying.String()
		}
		note = notes(note, when(store.Going > 0, fmt.Sprint(store.Going, " partitions to hand on")))
		rows = append(rows, []string{string(store.Name), string(store.State), thousands(store.LagWrites), strconv.Itoa(store.Partitions), note})
	}
	return rows
}

// entryTable has a row for each gateway. The first of an entry point also tells of the witness.
func (s Status) entryTable() table {
	rows := table{{"ENTRY POINT", "ADDRESS", "GATEWAY", "WITNESS", "WRITES/S", "P99", "READS/S", "P99", "NOTE"}}
	for _, name := range s.entryNames() {
		entry := s.Entries[name]
		witness := "down"
		if entry.WitnessUp && entry.Seated {
			witness = "seated"
		} else if entry.WitnessUp && entry.Surplus {
			witness = "surplus"
		} else if entry.WitnessUp {
			witness = "unseated"
		}
		if len(entry.Gateways) == 0 {
			rows = append(rows, []string{name, "-", "none", witness, "-", "-", "-", "-", when(entry.Retiring, "retiring")})
		}
		for i, g := range entry.Gateways {
			state := "down"
			if g.Writable {
				state = "writable"
			} else if g.Up {
				state = "waiting"
			}
			writes, writeWait := flowCells(g.Writes)
			reads, readWait := flowCells(g.Reads)
			note := notes(when(len(entry.Gateways) > 1 || g.Name != cluster.GatewayAt(name), string(g.Name)), when(entry.Retiring, "retiring"), when(g.Leaving, "leaving"), g.Problem)
			rows = append(rows, []string{when(i == 0, name), g.Address, state, when(i == 0, witness), writes, writeWait, reads, readWait, note})
		}
	}
	return rows
}

func flowCells(f gatewayapi.Flow) (rate, wait string) {
	if f.PerSecond == 0 {
		return "0", "-"
	}
	return thousands(uint64(f.PerSecond)), fmt.Sprintf("%.0f ms", f.P99)
}

func (s Status) linkTable(all bool) table {
	rows := table{{"LINK", "STATE", "ROUND TRIP", "CARRIES"}}
	for _, link := range s.Links {
		if all || link.Thin {
			state := string(link.State) + when(link.Thin, ", too thin")
			rows = append(rows, []string{link.String(), state, when(link.State == LinkUp, fmt.Sprintf("%.0f ms", link.RoundTrip)), link.carries()})
		}
	}
	return rows
}

func (s Status) historyTable(all bool) table {
	rows, shown := table{{"HISTORY", "", ""}}, s.History
	if !all {
		shown = shown[max(0, len(shown)-briefHistory):]
	}
	for _, m := range shown {
		rows = append(rows, []string{m.Time.Local().Format(time.Stamp), m.Kind, m.Text})
	}
	return rows
}
