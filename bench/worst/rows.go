package main

import (
	_ "embed"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"holdout/bench/internal/cases"
	"holdout/internal/lab/neighbour"
)

//go:embed rows.txt
var rowText string

// row is one paragraph of rows.txt, which explains the notation.
type row struct {
	name           string
	settings       []string
	setup, history string
	rounds         int           // of the history, at size 1
	due            time.Duration // at size 10
	loads          []string
}

func readRows(text string) (rows []row, err error) {
	for line := range cases.Lines(text) {
		word, rest, _ := strings.Cut(line, " ")
		if word == "row" {
			rows = append(rows, row{name: rest, setup: "OPEN a 0 UNLIMITED; OPEN b 0;"})
			continue
		}
		switch r := &rows[len(rows)-1]; word {
		case "setting":
			r.settings = append(r.settings, rest)
		case "setup":
			r.setup += rest + ";"
		case "history":
			rest, r.history, _ = strings.Cut(rest, " ")
			r.rounds, err = strconv.Atoi(rest)
		case "due":
			r.due, err = time.ParseDuration(rest + "s")
		case "load":
			r.loads = append(r.loads, rest)
		default:
			err = fmt.Errorf("no line begins with %q", word)
		}
		if err != nil {
			return nil, fmt.Errorf("rows.txt: %.40s: %w", line, err)
		}
	}
	return rows, nil
}

// blanks are what a row's words are filled in with.
type blanks struct {
	rounds int // of the history
	cursor string
	due    time.Time
}

// fill gives the commands with a serial number. Those of the history are below b.rounds.
func (b blanks) fill(commands [][]string, serial int) (filled [][]string) {
	replacer := strings.NewReplacer("#", strconv.Itoa(serial), "%", strconv.Itoa(serial%max(b.rounds, 1)), "$cursor", b.cursor,
		"$due", fmt.Sprint(b.due.UnixMilli()), "$life", fmt.Sprint(max(int(time.Until(b.due)/time.Second), 0)+1))
	for _, words := range commands {
		words = slices.Clone(words)
		for i, word := range words {
			// Blanks stand before any long value, which would take the client's time to search.
			if head := word[:min(len(word), 32)]; strings.ContainsAny(head, "#%$") {
				words[i] = replacer.Replace(head) + word[len(head):]
			}
		}
		filled = append(filled, words)
	}
	return filled
}

func (b blanks) script(commands [][]string, serial int) (s neighbour.Script) {
	for _, words := range b.fill(commands, serial) {
		s = s.Add(words...)
	}
	return s
}

// past sends a line so many times, numbered from 0.
func (b blanks) past(line string, times int) neighbour.Attack {
	commands := cases.Commands(line)
	return neighbour.Attack{Name: fmt.Sprintf("%.40q", line), Before: func(yield func(neighbour.Script) bool) {
		for serial := 0; serial < times && yield(b.script(commands, serial)); serial++ {
		}
	}}
}

// load has the lines take turns on each connection.
func (b blanks) load(lines []string) neighbour.Attack {
	const connections = 4
	if len(lines) == 0 {
		return neighbour.Attack{}
	}
	var turns [][][]string
	for _, line := range lines {
		turns = append(turns, cases.Commands(line))
	}
	return neighbour.Attack{Connections: connections, Depth: 1, Next: func(number int) neighbour.Script {
		return b.script(turns[(number+number/connections)%len(turns)], b.rounds+number)
	}}
}
