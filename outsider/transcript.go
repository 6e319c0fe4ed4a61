package main

import (
	_ "embed"
	"regexp"
	"strconv"
	"strings"
)

var (
	//go:embed testdata/keys.txt
	keysTranscript string
	//go:embed testdata/money.txt
	moneyTranscript string
)

// An exchange is a pipeline and the replies that it should get, written as `A | B => reply | reply`.
type exchange string

func exchanges(transcript string) (all []exchange) {
	for line := range strings.Lines(transcript) {
		if !strings.HasPrefix(line, "#") {
			all = append(all, exchange(strings.TrimSpace(line)))
		}
	}
	return all
}

func (e exchange) play(v *verdict, p promise, c *conn) {
	left, right, _ := strings.Cut(string(e), " => ")
	var commands []command
	for text := range strings.SplitSeq(left, " | ") {
		words := strings.Fields(text)
		for i, word := range words {
			if plain, err := strconv.Unquote(word); err == nil {
				words[i] = plain
			}
		}
		commands = append(commands, words)
	}
	c.send(encode(commands...))
	replies := make([]reply, len(commands))
	for i := range replies {
		replies[i] = c.read()
	}
	for i, want := range strings.Split(right, " | ") {
		got := replies[i]
		if commands[i][0] == "SCAN" {
			got = finishScan(c, commands[i], got)
		}
		v.check(p, matches(got, want), "%.60q got %.200s, want %s (number %d of %.100s)", commands[i], got, want, i+1, left)
	}
}

// finishScan joins all the pages of a scan into one, as COUNT is only a hint.
func finishScan(c *conn, scan command, page reply) reply {
	for len(page.Items) == 2 && page.Items[0].Text != "0" {
		found := page.Items[1].Items
		if page = c.do(append(command{"SCAN", page.Items[0].Text}, scan[2:]...)); len(page.Items) == 2 {
			page.Items[1].Items = append(found, page.Items[1].Items...)
		}
	}
	return page
}

// matches compares a reply with a pattern in which ... stands for any text.
func matches(r reply, pattern string) bool {
	return regexp.MustCompile("^" + strings.ReplaceAll(regexp.QuoteMeta(pattern), `\.\.\.`, ".*") + "$").MatchString(r.String())
}
