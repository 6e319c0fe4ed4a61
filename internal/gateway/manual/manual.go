// Package manual answers COMMAND DOCS, from which redis-cli makes its hints and its help.
//
// In commands.txt each line is a command's syntax and its summary, under the heading of its group.
// Words in capitals are literal, [a] is optional, (a b) is a group, a | b is a choice, and a... repeats.
package manual

import (
	_ "embed"
	"regexp"
	"slices"
	"strings"
	"sync"

	"holdout/internal/engine"
)

//go:embed commands.txt
var text string

// Page gives the documentation of a command, whose name is in lower case.
func Page(name string) (engine.Reply, bool) {
	page, ok := pages()[name]
	return page, ok
}

var pages = sync.OnceValue(func() map[string]engine.Reply {
	all, group := map[string]engine.Reply{}, ""
	words := regexp.MustCompile(`[\w-]+|\.\.\.|\S`)
	for line := range strings.Lines(text) {
		if syntax, summary, ok := strings.Cut(strings.TrimSpace(line), " - "); ok {
			p := parser(words.FindAllString(syntax, -1))
			name := strings.ToLower(p.next())
			page := engine.Map(bulk("summary"), bulk(summary), bulk("since"), bulk("1.0.0"), bulk("group"), bulk(group))
			all[name] = withArguments(page, p.sequence())
		} else if heading, ok := strings.CutPrefix(syntax, "# "); ok {
			group = heading
		}
	}
	return all
})

func bulk(s string) engine.Reply { return engine.Bulk([]byte(s)) }

// argument is as Redis describes one.
type argument struct {
	name, kind, token string
	flags             []engine.Reply
	parts             []argument
}

func withArguments(fields engine.Reply, arguments []argument) engine.Reply {
	var list []engine.Reply
	for _, a := range arguments {
		one := engine.Map(bulk("name"), bulk(a.name), bulk("type"), bulk(a.kind))
		if a.token != "" {
			one.Items = append(one.Items, bulk("token"), bulk(a.token))
		}
		if a.flags != nil {
			one.Items = append(one.Items, bulk("flags"), engine.Array(a.flags...))
		}
		list = append(list, withArguments(one, a.parts))
	}
	if list != nil {
		fields.Items = append(fields.Items, bulk("arguments"), engine.Array(list...))
	}
	return fields
}

// parser is the words of a syntax that are left.
type parser []string

func (p *parser) next() (word string) {
	if len(*p) > 0 {
		word, *p = (*p)[0], (*p)[1:]
	}
	return word
}

func (p *parser) at(words ...string) bool { return len(*p) > 0 && slices.Contains(words, (*p)[0]) }

func (p *parser) sequence() (arguments []argument) {
	for len(*p) > 0 && !p.at("|", "]", ")") {
		a := p.argument()
		if p.at("...") {
			p.next()
			a.flags = append(a.flags, engine.Status("multiple"))
		}
		arguments = append(arguments, a)
	}
	return arguments
}

func (p *parser) argument() argument {
	switch word := p.next(); {
	case word == "(":
		return p.choice()
	case word == "[":
		a := p.choice()
		a.flags = append(a.flags, engine.Status("optional"))
		return a
	case word == "key":
		return argument{name: word, kind: "key"}
	case word == strings.ToLower(word):
		return argument{name: word, kind: "string"}
	case len(*p) > 0 && !p.at("|", "]", ")", "["): // it introduces a value
		a := p.argument()
		a.token = word
		return a
	default:
		return argument{name: strings.ToLower(word), kind: "pure-token", token: word}
	}
}

// choice reads up to and including the closing bracket.
func (p *parser) choice() argument {
	var options []argument
	for more := true; more; more = p.next() == "|" {
		options = append(options, together("block", p.sequence()))
	}
	return together("oneof", options)
}

func together(kind string, parts []argument) argument {
	if len(parts) == 1 {
		return parts[0]
	}
	return argument{name: parts[0].name + "-" + kind, kind: kind, parts: parts}
}
