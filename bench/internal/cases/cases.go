// Package cases reads the notation in which benchmarks list their commands. bench/commands/cases.txt explains it.
package cases

import (
	"fmt"
	"iter"
	"math/rand/v2"
	"regexp"
	"strconv"
	"strings"
)

var (
	repetition = regexp.MustCompile(`(\d+)x\(([^)]*)\)`)
	longValue  = regexp.MustCompile(`<(\d+)>`)
)

// Lines leaves out empty lines and comments.
func Lines(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for line := range strings.Lines(text) {
			if line = strings.TrimSpace(line); line != "" && !strings.HasPrefix(line, "//") && !yield(line) {
				return
			}
		}
	}
}

// Commands gives the words of each command of a line, with its repetitions and long values written out.
func Commands(line string) (commands [][]string) {
	line = repetition.ReplaceAllStringFunc(line, func(match string) string {
		found := repetition.FindStringSubmatch(match)
		count, _ := strconv.Atoi(found[1])
		var all strings.Builder
		for n := range count {
			fmt.Fprint(&all, strings.ReplaceAll(found[2], "@", strconv.Itoa(n)), " ")
		}
		return all.String()
	})
	values := map[string]string{}
	writeOut := func(match string) string {
		if values[match] == "" {
			bytes, _ := strconv.Atoi(strings.Trim(match, "<>"))
			values[match] = letters(bytes)
		}
		return values[match]
	}
	for command := range strings.SplitSeq(line, ";") {
		words := strings.Fields(command)
		for i, word := range words {
			if strings.Contains(word, "<") {
				words[i] = longValue.ReplaceAllStringFunc(word, writeOut)
			}
		}
		if len(words) > 0 {
			commands = append(commands, words)
		}
	}
	return commands
}

// letters depend only on their count, so that two lines can spell the same long name.
func letters(count int) string {
	value, random := make([]byte, count), rand.New(rand.NewPCG(uint64(count), 0))
	for i := range value {
		value[i] = 'a' + byte(random.IntN(26))
	}
	return string(value)
}
