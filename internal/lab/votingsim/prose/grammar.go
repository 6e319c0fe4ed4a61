package prose

import (
	"fmt"
	"regexp"
	"strings"
)

// A Grammar maps forms of sentence to their meanings. A form is a regular
// expression, blind to case, whose groups capture nothing and whose {slots}
// capture the arguments: "{hosts} (is|are) cut off from {hosts}".
type Grammar[Meaning any] struct {
	forms    []*regexp.Regexp
	meanings []Meaning
}

// A Rule gives one form its meaning.
type Rule[Meaning any] struct {
	Form  string
	Means Meaning
}

var slot = regexp.MustCompile(`\{[a-z]+\}`)

// NewGrammar compiles rules. Slots holds each slot's regular expression, which
// must not capture.
func NewGrammar[Meaning any](slots map[string]string, rules ...Rule[Meaning]) *Grammar[Meaning] {
	g := &Grammar[Meaning]{}
	for _, rule := range rules {
		form := slot.ReplaceAllStringFunc(strings.ReplaceAll(rule.Form, "(", "(?:"), func(name string) string {
			pattern, ok := slots[strings.Trim(name, "{}")]
			if !ok {
				panic(fmt.Sprintf("%q has the unknown slot %s", rule.Form, name))
			}
			return "(" + pattern + ")"
		})
		g.forms = append(g.forms, regexp.MustCompile("(?i)^(?:"+form+")$"))
		g.meanings = append(g.meanings, rule.Means)
	}
	return g
}

// Match finds the first rule that fits the text, and the text of its slots.
func (g *Grammar[Meaning]) Match(text string) (means Meaning, arguments []string, ok bool) {
	for i, form := range g.forms {
		if found := form.FindStringSubmatch(text); found != nil {
			return g.meanings[i], found[1:], true
		}
	}
	return means, nil, false
}
