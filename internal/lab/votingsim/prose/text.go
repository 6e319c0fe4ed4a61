// Package prose reads stories written in a small subset of English, and tells
// each in every way that its choices allow. It knows nothing of what the
// sentences mean: that is given to it as a Grammar.
package prose

import (
	"fmt"
	"regexp"
	"strings"
)

// A Sentence is one step of a story, without its closing mark.
type Sentence struct {
	Line int
	Text string
}

// word matches a run of anything but spaces; a quotation may hold spaces.
var word = regexp.MustCompile(`(?:"[^"]*"|\S)+`)

// Split cuts a text into sentences. Each ends with a full stop or a colon, and
// may run over several lines. A line that starts with # is a comment.
func Split(text string) ([]Sentence, error) {
	var sentences []Sentence
	var open Sentence
	for i, line := range strings.Split(text, "\n") {
		if strings.HasPrefix(strings.TrimSpace(line), "#") {
			continue
		}
		for _, w := range word.FindAllString(line, -1) {
			if open.Text == "" {
				open = Sentence{Line: i + 1, Text: w}
			} else {
				open.Text += " " + w
			}
			if strings.HasSuffix(w, ".") || strings.HasSuffix(w, ":") {
				sentences = append(sentences, Sentence{open.Line, open.Text[:len(open.Text)-1]})
				open = Sentence{}
			}
		}
	}
	if open.Text != "" {
		return nil, fmt.Errorf("line %d: %q needs a full stop", open.Line, open.Text)
	}
	return sentences, nil
}

var separator = regexp.MustCompile(`,? and |, `)

// Items takes a list such as "a, b and c" apart.
func Items(list string) []string { return separator.Split(list, -1) }

// ListOf is the regular expression for a list of one or more items.
func ListOf(item string) string {
	return fmt.Sprintf(`(?:%s)(?:(?:%s)(?:%[1]s))*`, item, separator)
}
