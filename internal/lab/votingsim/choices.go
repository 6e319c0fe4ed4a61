package votingsim

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holdout/internal/lab/votingsim/prose"
	"holdout/internal/voting/quorum"
)

// A choice has the rest of the story told once for each of its options. Names
// are single capital letters, and each can be given once.
var choiceRules = []prose.Rule[action]{
	{Form: "for every order of {hosts}, called {names}", Means: (*telling).chooseOrder},
	{Form: "for every division of {hosts} into {names}", Means: (*telling).chooseDivision},
	{Form: "for every {number} of {hosts}, called {name}", Means: func(t *telling) {
		size, among := t.number(), t.who()
		t.bind(t.words(), names(choose(t, subsets(among, size))))
	}},
	{Form: "for every half of {hosts}, called {name}", Means: func(t *telling) {
		among := t.who()
		withFirst := slices.DeleteFunc(subsets(among, among.Len()/2), func(half quorum.HostSet) bool {
			return !half.Has(listed(among)[0]) // the other half makes the same division
		})
		t.bind(t.words(), names(choose(t, withFirst)))
	}},
	{Form: "for each of {hosts}, and for all together, called {name}", Means: func(t *telling) {
		among := t.who()
		t.bind(t.words(), names(choose(t, append(subsets(among, 1), among))))
	}},
	{Form: "for every {name} (of|among) {phrase}", Means: func(t *telling) {
		name := t.words()
		t.bind(name, choose(t, prose.Items(t.words())))
	}},
	{Form: "for {number} rolls of the dice", Means: func(t *telling) {
		*t.dice = *rand.New(rand.NewPCG(t.dice.Uint64(), uint64(t.path.Choose(t.number()))))
	}},
	{Form: "at every step of the (next )?change", Means: (*telling).chooseStep},
	{Form: "either {phrase}", Means: func(t *telling) {
		option := choose(t, strings.Split(t.words(), ", or "))
		t.tracef("> %s", option)
		for _, part := range strings.Split(option, " and then ") {
			t.do(part)
		}
	}},

	// These name hosts without branching.
	{Form: "call {number} of {hosts} {name}", Means: func(t *telling) {
		size, among := t.number(), t.someone()
		t.bind(t.words(), names(oneOf(t.world, subsets(among, size)...)))
	}},
	{Form: "call {hosts} {name}", Means: func(t *telling) {
		set := t.who()
		t.bind(t.words(), names(set))
	}},
}

func choose[T any](t *telling, options []T) T {
	if len(options) == 0 {
		t.disappoint("there is nothing to choose from")
	}
	return options[t.path.Choose(len(options))]
}

func subsets(of quorum.HostSet, size int) []quorum.HostSet {
	var all []quorum.HostSet
	for set := range of + 1 {
		if set&^of == 0 && set.Len() == size {
			all = append(all, set)
		}
	}
	return all
}

func (t *telling) chooseOrder() {
	left := t.who()
	for _, name := range prose.Items(t.words()) {
		next := choose(t, subsets(left, 1))
		t.bind(name, names(next))
		left &^= next
	}
}

// chooseDivision deals each host to one of the names, which may get nobody.
func (t *telling) chooseDivision() {
	hosts, shares := t.who(), prose.Items(t.words())
	dealt := make([]quorum.HostSet, len(shares))
	for h := range hosts.All() {
		dealt[slices.Index(shares, choose(t, shares))] |= quorum.Hosts(h)
	}
	for i, name := range shares {
		t.bind(name, names(dealt[i]))
	}
}

const (
	// changeLimit is how long a story waits for a change to begin and end.
	changeLimit = time.Minute
	// newsTime lets the other hosts sync a change that the leader has completed.
	newsTime = 200 * time.Millisecond
)

// chooseStep stops right after a step of the coming change of sites or panel.
// Its first option lets the whole change pass, which is how the steps are counted.
func (t *telling) chooseStep() {
	before := t.judge.seating
	if !t.awaitProposal(changeLimit) {
		t.disappoint("no change is proposed within %v", changeLimit)
	}
	first, step := t.judge.steps-1, t.path.Peek()
	taken := func() int { return t.judge.steps - first }
	if step > 0 {
		t.runUntil(changeLimit+newsTime, func() bool { return taken() >= step })
		t.tracef("  this is step %d", step)
		t.path.Choose(step + 1)
		return
	}
	if !t.runUntil(changeLimit, func() bool { return t.judge.seating != before && !t.judge.seating.joint }) {
		t.disappoint("the change is not complete within %v", changeLimit)
	}
	t.run(newsTime)
	t.path.Choose(taken() + 1)
}
