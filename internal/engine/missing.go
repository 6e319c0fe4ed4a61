package engine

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
		if all[i].mayFollow() {
			b.Commands = append(b.Commands, all[i])
		}
	}
	return b
}

func (c *Command) mayFollow() bool {
	if code := opcode(c.body[0]); code != opExec {
		return code.mayFollow()
	}
	follows := false
	c.eachPart(func(o operation) { follows = follows || o.code.mayFollow() })
	return follows
}

// follows reports whether a command may need keys that only the record under its key number i names.
func (code opcode) follows(i int) bool {
	switch code {
	case opPostHold, opPostRefund, opAdjust:
		return i == 1
	}
	return code.mayFollow()
}

func (code opcode) mayFollow() bool {
	switch code {
	case opCapture, opRelease, opLookup, opPostHold, opPostRefund, opAdjust, opSweep, opEval:
		return true
	}
	return false
}

// follow visits the keys that a command needs because of the record under a key that it names.
func follow(code opcode, key, record []byte, visit func(key []byte)) {
	if record == nil || key[0] != NamespaceID {
		return
	}
	if from, to := accountsOfHold(record); from != nil && code != opLookup && code != opPostRefund {
		if visit(from); code == opCapture || code == opAdjust || code == opEval {
			visit(to)
		}
	}
	shows, refunds := code == opLookup || code == opEval, code == opPostRefund || code == opEval
	if !shows && !refunds {
		return
	}
	d := decisionOf(key, record)
	if d.payment() != 0 && (shows || refunds) {
		visit(siblingKey(NamespaceRefunds, key))
	}
	if d.block != 0 && (shows && !d.described || refunds && d.payment() != 0 && !d.paysOnePair()) {
		visit(blockKey(d.block))
	}
}

// siblingOf is the key, if there is one, that a command reads under the same name as a key that it names.
func siblingOf(o *operation, key []byte) []byte {
	switch {
	case o.watchesAccounts():
		return siblingKey(NamespaceAccount, key)
	case o.code == opOpen && o.flags.has(flagStrict), o.code == opEval && key[0] == NamespaceAccount:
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
	o := operation{code: c.code(), flags: flags(c.body[1]), keys: listAt(c.body[2:])} // the rest is seldom needed
	if o.code == opMSet || (o.code == opSet || o.code == opSetEx) && !o.flags.has(setReads) {
		return
	}
	for i := 0; o.keys.left > 0; i++ {
		key := o.keys.bytes()
		if record, _ := s.need(key); record != nil && o.code.follows(i) {
			follow(o.code, key, record, func(named []byte) { s.need(named) })
		}
		if sibling := siblingOf(&o, key); sibling != nil {
			s.need(sibling)
		}
	}
	if o.code == opExec {
		for parts := c.unpack().values; parts.left > 0; {
			s.command(&Command{body: parts.bytes()})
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
