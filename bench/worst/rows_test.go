package main

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"holdout/bench/internal/cases"
	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/schema"
	"holdout/internal/format"
	"holdout/internal/gateway/session"
	"holdout/internal/posting/stored"
)

// withoutRow are the commands that a load cannot repeat.
var withoutRow = map[string]string{
	"auth":      "the cluster has no users",
	"quit":      "it ends the connection",
	"cluster":   "it only answers with an error",
	"import":    "it needs an importing cluster, which takes no payments",
	"subscribe": "it only finds a gateway, and takes over the connection", "psubscribe": "likewise", "unsubscribe": "likewise", "punsubscribe": "likewise",
}

// smallRows have 20 of whatever is repeated 100 times or more, and no value of over 9,999 bytes.
func smallRows(t *testing.T) []row {
	text := regexp.MustCompile(`\d{3,}x\(`).ReplaceAllString(rowText, "20x(")
	rows, err := readRows(regexp.MustCompile(`<\d{5,}>`).ReplaceAllString(text, "<9999>"))
	if err != nil {
		t.Fatal(err)
	}
	return rows
}

func TestEveryCommandHasARow(t *testing.T) {
	sent := map[string]bool{}
	for _, r := range smallRows(t) {
		for _, words := range cases.Commands(strings.Join(append(r.loads, r.history), ";")) {
			sent[strings.ToLower(words[0])] = true
		}
	}
	for _, spec := range session.AllSpecs() {
		if _, excused := withoutRow[spec.Name]; sent[spec.Name] == excused {
			t.Errorf("%s must be either in rows.txt or in withoutRow", spec.Name)
		}
		delete(sent, spec.Name)
	}
	if len(sent) > 0 {
		t.Errorf("these are no commands: %v", sent)
	}
}

// This is the benchmark at a small size, for the commands that the executor runs. It counts bytes, where the benchmark takes the time.
// The engine's tests bound what one command allocates, and the store's what its pages and sweeps read.
func TestNoCommandReadsOrWritesMoreAfterTenTimesTheHistory(t *testing.T) {
	for _, r := range smallRows(t) {
		if !slices.ContainsFunc(cases.Commands(strings.Join(r.loads, ";")), isExecuted) {
			continue
		}
		t.Run(r.name, func(t *testing.T) {
			// Numbers get more digits, so a quarter more is allowed.
			if short, long := workOf(t, r, 2), workOf(t, r, 20); long == 0 || long > short+short/4 {
				t.Errorf("the load reads and writes %d bytes, and %d after ten times the history", short, long)
			}
		})
	}
}

// isExecuted is true of a command that the executor runs by itself, on stored records.
func isExecuted(words []string) bool {
	name := strings.ToLower(words[0])
	if name == "resend" || name == "time" || name == "account" && slices.Contains(words, "AT") {
		return false
	}
	return slices.ContainsFunc(engine.Specs(), func(s engine.Spec) bool { return s.Name == name })
}

// workOf is the bytes that a row's load fetches and changes, after so many rounds of its history.
func workOf(t *testing.T, r row, rounds int) int {
	l, b := &ledger{t: t, records: map[string][]byte{}}, blanks{rounds: rounds}
	l.last = engine.Entry{Format: format.Newest, Times: engine.Times{Time: engine.Time(1_800_000_000 * time.Second)}}
	l.run(cases.Commands(r.setup))
	pairs := l.run([][]string{{"LOOKUP", "first"}}).Items
	if at := slices.IndexFunc(pairs, func(item engine.Reply) bool { return string(item.Text) == "cursor" }); at >= 0 {
		b.cursor = string(pairs[at+1].Text)
	}
	history := cases.Commands(r.history)
	for serial := range rounds {
		l.run(b.fill(history, serial))
	}
	l.work = 0
	for _, line := range r.loads {
		l.run(b.fill(cases.Commands(line), 1000)) // a multiple of both lengths, so it meets the oldest round
	}
	return l.work
}

// ledger is a leader that remembers nothing, and a store.
type ledger struct {
	t       *testing.T
	records map[string][]byte
	last    engine.Entry
	work    int
}

// run makes one entry of those commands that the executor knows, and gives the last reply. None may be refused.
func (l *ledger) run(commands [][]string) (reply engine.Reply) {
	fetched := engine.Records{}
	x := engine.NewExecutor(fetched, engine.Entry{Format: l.last.Format, Times: l.last.Times, Writes: l.last.Writes}, time.Hour, cluster.KnownSecret)
	x.Advance(l.last.Time + 1)
	for _, words := range commands {
		if !isExecuted(words) {
			continue
		}
		c, err := engine.Parse(bytes.Fields([]byte(strings.Join(words, " "))))
		if err != nil {
			l.t.Fatalf("%.20q: %v", words, err)
		}
		for keys := engine.Missing([]engine.Command{c}, x); len(keys) > 0; keys = engine.Missing([]engine.Command{c}, x) {
			for _, key := range keys {
				fetched[string(key)] = l.answer(key)
				l.work += len(key) + len(fetched[string(key)])
			}
		}
		if reply = x.Run(c); reply.Kind == engine.KindError {
			l.t.Fatalf("%.20q: %s", words, reply.Text)
		}
	}
	l.last = x.Finish()
	for _, e := range l.last.Effects {
		l.records[string(e.Key)] = bytes.Clone(e.Value)
		l.work += len(e.Key) + len(e.Value)
	}
	return reply
}

func (l *ledger) answer(key []byte) []byte {
	number, _, isCitation := stored.ParseCitationKey(key)
	if !isCitation {
		return l.records[string(key)]
	}
	block := stored.Block{Lapses: time.Hour}
	for ; number > 0 && block.Data == nil; number-- {
		block.Data = l.records[string(schema.BlockKey(number))]
	}
	var citer stored.Citer
	citer.Reset(block)
	return citer.Cite(key, l.last.Postings)
}
