package main

import (
	_ "embed"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"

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

var (
	repetition = regexp.MustCompile(`(\d+)x\(([^)]*)\)`)
	longValue  = regexp.MustCompile(`<(\d+)>`)
)

func readCases() (cases []*benchCase) {
	for line := range strings.Lines(caseText) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "//") {
			continue
		}
		c := &benchCase{serial: leastSerial + rand.Int64N(8*leastSerial)}
		c.text, c.setup = strings.CutPrefix(line, "setup ")
		var encoded []byte
		for command := range strings.SplitSeq(strings.ReplaceAll(expand(c.text), "#", serialPlace), ";") {
			if words := strings.Fields(command); len(words) > 0 {
				c.commands, encoded = append(c.commands, words[0]), respclient.AppendCommand(encoded, words...)
			}
		}
		c.parts = strings.Split(string(encoded), serialPlace)
		cases = append(cases, c)
	}
	return cases
}

func expand(text string) string {
	text = repetition.ReplaceAllStringFunc(text, func(match string) string {
		found := repetition.FindStringSubmatch(match)
		count, _ := strconv.Atoi(found[1])
		var all strings.Builder
		for n := range count {
			fmt.Fprint(&all, strings.ReplaceAll(found[2], "@", strconv.Itoa(n)), " ")
		}
		return all.String()
	})
	return longValue.ReplaceAllStringFunc(text, func(match string) string {
		bytes, _ := strconv.Atoi(strings.Trim(match, "<>"))
		value := make([]byte, bytes)
		for i := range value {
			value[i] = 'a' + byte(rand.IntN(26))
		}
		return string(value)
	})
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
