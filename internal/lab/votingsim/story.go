package votingsim

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/voting/quorum"
)

// A Story is a scenario in plain English. Its sentences are choices
// (choices.go), actions (actions.go), expectations (expectations.go) and
// conditions (conditions.go). A condition on its own must hold at that moment.
type Story struct{ sentences []prose.Sentence }

// ParseStory reads the text of a story.
func ParseStory(text string) (*Story, error) {
	sentences, err := prose.Split(text)
	return &Story{sentences}, err
}

// Tell runs the story once, choosing as the path says. Afterwards the path's
// Branches are the tellings that remain to be tried.
func (s *Story) Tell(path *prose.Path, options Options) error {
	t := &telling{world: newWorld(0, options), path: path, variables: map[string]string{}}
	return t.play(func() {
		for _, sentence := range s.sentences {
			text := variable.ReplaceAllStringFunc(sentence.Text, t.lookUp)
			t.place = fmt.Sprintf("line %d, %q", sentence.Line, text)
			t.tracef("> %s", text)
			t.do(text)
		}
	})
}

// A telling is one run of a story.
type telling struct {
	*world
	path      *prose.Path
	place     string
	variables map[string]string // from a capital letter to the words it stands for
	arguments []string          // the slots of the current phrase that are yet to be read
	backups   [hostSlots]*image
	counted   tally
	starts    [hostSlots]uint64 // as an operator last saw them
}

// A tally is where the counters stood when the story began to count.
type tally struct{ changes, leaderChanges, sayings int }

type (
	action    = func(*telling)
	condition = func(*telling) func() bool
)

var variable = regexp.MustCompile(`\b[A-Z]\b`)

func (t *telling) lookUp(name string) string {
	if words, bound := t.variables[name]; bound {
		return words
	}
	return name
}

func (t *telling) bind(name, words string) {
	t.variables[name] = words
	t.tracef("  %s is %s", name, words)
}

// groups are the names for hosts that depend on the moment. A sentence looks
// them up once, as it begins.
var groups = map[string]func(*world) quorum.HostSet{
	"nobody":             func(*world) quorum.HostSet { return 0 },
	"everyone":           func(*world) quorum.HostSet { return allHosts },
	"the sites":          func(*world) quorum.HostSet { return allSites },
	"the witnesses":      func(*world) quorum.HostSet { return allWitnesses },
	"the entry points":   func(*world) quorum.HostSet { return allWitnesses },
	"the living":         (*world).up,
	"the dead":           func(w *world) quorum.HostSet { return allHosts &^ w.up() },
	"the dead sites":     func(w *world) quorum.HostSet { return allSites &^ w.up() },
	"the dead witnesses": func(w *world) quorum.HostSet { return allWitnesses &^ w.up() },
	"the leader":         (*world).leader,
	"the doubted":        (*world).doubted,
	"the voters":         (*world).voters,
	"the followers":      func(w *world) quorum.HostSet { return w.voters() &^ w.leader() },
	"the standbys":       (*world).standbys,
	"the panel":          func(w *world) quorum.HostSet { return w.judge.seating.old.panel },
	"the top-ranked voter": func(w *world) quorum.HostSet {
		return quorum.Hosts(listed(w.voters())[0])
	},
}

var numberWords = map[string]int{"no": 0, "one": 1, "two": 2, "three": 3, "four": 4, "five": 5}

var slots = map[string]string{
	"hosts":    fmt.Sprintf(`%s(?: but %[1]s)?`, prose.ListOf(anyKey(groups)+"|"+strings.Join(placeNames[1:], "|"))),
	"kinds":    prose.ListOf(anyKey(kindsByName)),
	"time":     `[\d.]+ (?:ms|s|min)`,
	"number":   `\d+(?:,\d{3})*|` + anyKey(numberWords),
	"fraction": `[\d.]+`,
	"name":     `(?-i:[A-Z])`,
	"names":    prose.ListOf(`(?-i:[A-Z])`),
	"quote":    `"[^"]*"`,
	"phrase":   `.+?`,
}

func anyKey[V any](m map[string]V) string {
	return strings.Join(slices.Sorted(maps.Keys(m)), "|")
}

// The grammars refer to themselves through nested phrases, so they cannot be
// plain initialised variables.
var (
	sentences  *prose.Grammar[action]
	conditions *prose.Grammar[condition]
)

func init() {
	sentences = prose.NewGrammar(slots, slices.Concat(choiceRules, expectationRules, setupRules, hostRules, networkRules, aimedRules, operatorRules, regionRules)...)
	conditions = prose.NewGrammar(slots, slices.Concat(conditionRules, aimedConditions, operatorConditions, regionConditions)...)
}

func (t *telling) do(text string) {
	if act, arguments, ok := sentences.Match(text); ok {
		t.arguments = arguments
		act(t)
	} else if !t.condition(text)() {
		t.disappoint("it is not so")
	}
}

func (t *telling) condition(text string) func() bool {
	build, arguments, ok := conditions.Match(text)
	if !ok {
		panic(fmt.Sprintf("%s: %q is not in the language", t.place, text))
	}
	t.arguments = arguments
	return build(t)
}

func (t *telling) disappoint(format string, args ...any) {
	t.fail(expected, "%s: %s", t.place, fmt.Sprintf(format, args...))
}

// The methods below each read the phrase's next slot.

func (t *telling) words() string {
	next := t.arguments[0]
	t.arguments = t.arguments[1:]
	return next
}

func (t *telling) quote() string { return strings.Trim(t.words(), `"`) }

func (t *telling) who() quorum.HostSet {
	these, those, _ := strings.Cut(strings.ToLower(t.words()), " but ")
	return t.union(these) &^ t.union(those)
}

func (t *telling) union(list string) quorum.HostSet {
	var set quorum.HostSet
	for _, item := range prose.Items(list) {
		if h, ok := hostNamed(item); ok {
			set |= quorum.Hosts(h)
		} else if item != "" {
			set |= groups[item](t.world)
		}
	}
	return set
}

// someone reads hosts where an empty set would make the sentence say nothing.
func (t *telling) someone() quorum.HostSet {
	set := t.who()
	if set == 0 {
		t.disappoint("it names nobody")
	}
	return set
}

func (t *telling) kinds() kind {
	var all kind
	for _, name := range prose.Items(strings.ToLower(t.words())) {
		all |= kindsByName[name]
	}
	return all
}

func (t *telling) time() time.Duration {
	return must(time.ParseDuration(strings.NewReplacer(" min", "m", " ", "").Replace(t.words())))
}

func (t *telling) number() int {
	text := strings.ToLower(t.words())
	if n, ok := numberWords[text]; ok {
		return n
	}
	return must(strconv.Atoi(strings.ReplaceAll(text, ",", "")))
}

func (t *telling) fraction() float64 { return must(strconv.ParseFloat(t.words(), 64)) }

// must ends the telling, through play, if a story has a malformed figure.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
