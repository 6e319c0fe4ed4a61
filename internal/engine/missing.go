package engine

import (
	"slices"

	"holdout/internal/engine/command"
	"holdout/internal/engine/keyset"
	"holdout/internal/engine/reach"
	"holdout/internal/engine/schema"
)

// Missing lists, once each, the stored keys that the commands need and that
// view has not fetched. Fetch them and ask again until it lists none: the
// accounts of a hold, or the postings of a payment, are known only from its record.
//
// The answer holds for running the commands in order on that very view. A hold
// that one of them creates names accounts that it has declared itself; one that
// another batch creates meanwhile does not, so ask again right before running.
func Missing(cmds []Command, view View) [][]byte {
	s := shortfall{view: view}
	s.commands(cmds)
	return s.missing.Keys
}

// Named is a table that wants what Missing lists when nothing has been fetched.
func Named(cmds []Command) *Table {
	t := tableFor(cmds)
	s := shortfall{preparing: t}
	s.commands(cmds)
	t.allow(cmds)
	return t
}

// MissingForBatch is Missing for RunBatch. A batch that is Early gets the keys
// of its commands too, so that they can be fetched while it waits.
func MissingForBatch(b Batch, view View) [][]byte {
	s := shortfall{view: view, follows: true}
	key := schema.StreamKey(b.Stream)
	record, fetched := s.need(key)
	stream := schema.DecodeStream(key, record)
	switch outcome := b.outcomeOn(&stream); {
	case !fetched || outcome == Ran || outcome == Early:
		s.commands(b.Commands)
	case outcome == Replayed:
		s.need(schema.RepliesKey(b.Stream, b.Number))
	case outcome == Parked:
		s.need(schema.RepliesKey(b.Stream, b.Number))
		s.commands(b.Commands)
	}
	return s.missing.Keys
}

// Lacks reports whether Missing would list anything for the command. It passes
// each such key to visit, unless that is nil, and allocates nothing.
func Lacks(c *Command, view View, visit func(key []byte)) bool {
	s := shortfall{view: view, unlisted: true, visit: visit}
	s.command(c)
	return s.found
}

// MayRun reports whether the commands of b may yet run, as far as view tells.
func MayRun(b Batch, view View) bool {
	key := schema.StreamKey(b.Stream)
	record, fetched := view.Lookup(key)
	stream := schema.DecodeStream(key, record)
	outcome := b.outcomeOn(&stream)
	return !fetched || (outcome == Ran || outcome == Early || outcome == Parked) && len(b.Commands) > 0
}

// Indirect is b with only those commands that may need keys which they do not
// name. On a view that has all the named keys, it misses the same as b.
func (b Batch) Indirect() Batch {
	all, count := b.Commands, 0
	for i := range all {
		if all[i].MayFollow() {
			count++
		}
	}
	b.Commands = slices.Grow([]Command(nil), count)
	for i := range all {
		if all[i].MayFollow() {
			b.Commands = append(b.Commands, all[i])
		}
	}
	return b
}

// shortfall collects the keys that a view lacks.
type shortfall struct {
	view    View
	missing keyset.Set

	preparing *Table // unless it is nil, it stands in for both, and notes every key that is needed

	follows bool // a view that is a Table may note what it lists, since the caller will fetch that

	// For Lacks, which wants no list.
	unlisted, found bool
	visit           func(key []byte)
}

func (s *shortfall) need(key []byte) (record []byte, fetched bool) {
	if t := s.preparing; t != nil {
		number := t.Want(key)
		t.needed = append(t.needed, number)
		return t.values[number], t.fetched[number]
	}
	if record, fetched = s.view.Lookup(key); fetched {
		return record, true
	}
	if s.found = true; !s.unlisted {
		s.missing.Add(key)
	} else if s.visit != nil {
		s.visit(key)
	}
	return nil, false
}

func (s *shortfall) commands(cmds []Command) {
	if x, isExecutor := s.view.(*Executor); isExecutor && len(cmds) > 0 {
		x.prefetchTable(x.table)
	}
	for i := range cmds {
		s.command(&cmds[i])
	}
}

// follow lists what a command lacks by the records that have come since it was prepared, and brings its preparation
// up to date, so that nobody need decode those again. It reports false if the table cannot tell.
func (s *shortfall) follow(t *Table, c *Command) bool {
	p := t.preparedFor(c)
	if p == nil || !p.follows || !p.followed && !t.canFollow(p) {
		return false
	}
	if !p.followed {
		t.follow(c, p)
	}
	for _, number := range t.needed[p.firstKey:p.endKey] {
		if !t.fetched[number] {
			s.missing.Add(t.wanted.Keys[number])
		}
	}
	return true
}

func (s *shortfall) command(c *Command) {
	switch view := s.view.(type) {
	case *Executor:
		if view.isReady(c) {
			return
		}
	case *Table:
		if view.completePreparation(c) != nil || s.follows && s.follow(view, c) {
			return
		}
	}
	if s.part(c) {
		reach.Citations(*c, s.need, func(uint64, reach.Source) {})
	}
}

// part is for a command or a part of one. It leaves out the postings that it cites, and reports whether there are any.
func (s *shortfall) part(c *Command) (cites bool) {
	o := command.Operation{Code: c.Code(), Flags: command.Flags(c.Body[1]), Keys: command.ListAt(c.Body[2:])} // the rest is seldom needed
	if o.Code == command.OpMSet || (o.Code == command.OpSet || o.Code == command.OpSetEx) && !o.Flags.Has(setReads) {
		return false
	}
	for i := 0; o.Keys.Left > 0; i++ {
		key := o.Keys.Bytes()
		if record, _ := s.need(key); record != nil && o.Code.Follows(i) {
			reach.Follow(o.Code, c.ValueLimit(), key, record, func(named []byte) { s.need(named) })
		}
		if sibling := reach.SiblingOf(&o, key); sibling != nil {
			s.need(sibling)
		}
	}
	if o.Code == command.OpExec {
		for parts := c.Unpack().Values; parts.Left > 0; {
			cites = s.part(new(Command{Body: parts.Bytes()}.Limited(c.ValueLimit()))) || cites
		}
	}
	return cites || reach.MayRefund(o.Code) && o.Flags.Has(command.FlagAt)
}
