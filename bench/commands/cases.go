package main

import (
	_ "embed"
	"math/rand/v2"
	"strconv"
	"strings"

	"holdout/bench/internal/cases"
	"holdout/internal/lab/respclient"
)

//go:embed cases.txt
var caseText string

// benchCase is one line of cases.txt, which explains the notation.
type benchCase struct {
	text     string
	setup    bool
	commands []string
	parts    []string // of their encoding, between the places of the serial number
	serial   int64
}

// serialPlace is as long as every serial number, so a case is encoded only once.
const serialPlace, leastSerial = "###############", 1e14

func readCases() (all []*benchCase) {
	for line := range cases.Lines(caseText) {
		c := &benchCase{serial: leastSerial + rand.Int64N(8*leastSerial)}
		c.text, c.setup = strings.CutPrefix(line, "setup ")
		var encoded []byte
		for _, words := range cases.Commands(strings.ReplaceAll(c.text, "#", serialPlace)) {
			c.commands, encoded = append(c.commands, words[0]), respclient.AppendCommand(encoded, words...)
		}
		c.parts = strings.Split(string(encoded), serialPlace)
		all = append(all, c)
	}
	return all
}

// appendNext appends the commands with a new serial number.
func (c *benchCase) appendNext(b []byte) []byte {
	c.serial++
	b = append(b, c.parts[0]...)
	for _, part := range c.parts[1:] {
		b = append(strconv.AppendInt(b, c.serial, 10), part...)
	}
	return b
}
