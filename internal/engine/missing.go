package engine

import "holdout/internal/engine/command"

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
	return s.missing.keys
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
	s := shortfall{view: view}
	key := streamKey(b.Stream)
	record, fetched := s.need(key)
	stream := decodeStream(key, record)
	switch outcome := stream.judge(b); {
	case !fetched || outcome == Ran || outcome == Early:
		s.commands(b.Commands)
	case outcome == Replayed:
		s.need(repliesKey(b.Stream, b.Number))
	case outcome == Parked:
		s.need(repliesKey(b.Stream, b.Number))
		s.commands(b.Commands)
	}
	return s.missing.keys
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
	key := streamKey(b.Stream)
	record, fetched := view.Lookup(key)
	stream := decodeStream(key, record)
	outcome := stream.judge(b)
	return !fetched || (outcome == Ran || outcome == Early || outcome == Parked) && len(b.Commands) > 0
}

// Indirect is b with only those commands that may need keys which they do not
// name. On a view that has all the named keys, it misses the same as b.
func (b Batch) Indirect() Batch {
	all := b.Commands
	b.Commands = nil
	for i := range all {
		if all[i].MayFollow() {
			b.Commands = append(b.Commands, all[i])
		}
	}
	return b
}

// follow visits the keys that a command needs because of the record under a key that it names.
// It leaves out a large block that the command's limit on values cannot pay for, since a refund would be deferred before it read that.
func follow(code command.Opcode, limit int, key, record []byte, visit func(key []byte)) {
	if record == nil || key[0] != NamespaceID {
		return
	}
	if from, to := accountsOfHold(record); from != nil && code != command.OpLookup && code != command.OpPostRefund {
		if visit(from); code == command.OpCapture || code == command.OpAdjust || code == command.OpEval {
			visit(to)
		}
	}
	shows, refunds := code == command.OpLookup || code == command.OpEval, mayRefund(code)
	if !shows && !refunds && (code != command.OpPostHold || !IsEndedHold(record)) {
		return
	}
	d := decisionOf(key, record)
	if d.countsPaid && d.state.ended() {
		visit(sinceEndKey(d.number))
	}
	if d.hold != nil && refunds {
		visit(d.hold)
		visit(sinceEndKey(d.holdNumber))
	}
	if d.payment() != 0 && (shows || refunds) {
		visit(siblingKey(NamespaceRefunds, key)) // the record does not tell which of the two it has
		visit(repaidKey(d.payment()))
	}
	if d.block != 0 && (shows && !d.described || refunds && d.payment() != 0 && !d.paysOnePair() && (!d.described || d.leastBlockWork() <= limit)) {
		visit(blockKey(d.block))
	}
}

func mayRefund(code command.Opcode) bool {
	return code == command.OpPostRefund || code == command.OpEval
}

// siblingOf is the key, if there is one, that a command reads under the same name as a key that it names.
func siblingOf(o *command.Operation, key []byte) []byte {
	switch {
	case o.WatchesAccounts():
		return siblingKey(NamespaceAccount, key)
	case o.Code == command.OpOpen && o.Flags.Has(command.FlagStrict), o.Code == command.OpEval && key[0] == NamespaceAccount:
		return siblingKey(NamespaceOpening, key)
	}
	return nil
}

// shortfall collects the keys that a view lacks.
type shortfall struct {
	view    View
	missing keySet

	preparing *Table // unless it is nil, it stands in for both, and notes every key that is needed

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
		s.missing.add(key)
	} else if s.visit != nil {
		s.visit(key)
	}
	return nil, false
}

func (s *shortfall) commands(cmds []Command) {
	x, isExecutor := s.view.(*Executor)
	for i := range cmds {
		if isExecutor && i%prefetchedCommands == 0 {
			x.prefetch(cmds[i:min(i+prefetchedCommands, len(cmds))])
		}
		s.command(&cmds[i])
	}
}

func (s *shortfall) command(c *Command) {
	switch view := s.view.(type) {
	case *Executor:
		if view.isReady(c) {
			return
		}
	case *Table:
		if view.completePreparation(c) != nil {
			return
		}
	}
	o := command.Operation{Code: c.Code(), Flags: command.Flags(c.Body[1]), Keys: command.ListAt(c.Body[2:])} // the rest is seldom needed
	if o.Code == command.OpMSet || (o.Code == command.OpSet || o.Code == command.OpSetEx) && !o.Flags.Has(setReads) {
		return
	}
	for i := 0; o.Keys.Left > 0; i++ {
		key := o.Keys.Bytes()
		if record, _ := s.need(key); record != nil && o.Code.Follows(i) {
			follow(o.Code, c.ValueLimit(), key, record, func(named []byte) { s.need(named) })
		}
		if sibling := siblingOf(&o, key); sibling != nil {
			s.need(sibling)
		}
	}
	if mayRefund(o.Code) && o.Flags.Has(command.FlagAt) {
		whole := c.Unpack()
		for number := range whole.Cited {
			record, _ := s.need(citationKey(number, c.ValueLimit()))
			followCitation(record, func(named []byte) { s.need(named) })
		}
	}
	if o.Code == command.OpExec {
		for parts := c.Unpack().Values; parts.Left > 0; {
			s.command(new(Command{Body: parts.Bytes()}.Limited(c.ValueLimit())))
		}
	}
}

// AccountsOfHold gives the keys of the payer and the payee if a sound record is that of an open hold, and else nil.
func AccountsOfHold(key, record []byte) [][]byte {
	if len(record) == 0 || key[0] != NamespaceID {
		return nil
	}
	if from, to := accountsOfHold(record); from != nil {
		return [][]byte{from, to}
	}
	return nil
}
