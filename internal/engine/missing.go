package engine

// Missing lists, once each, the stored keys that the commands need and that
// view has not fetched. Fetch them and ask again until it lists none: the
// accounts of a hold are known only from its record.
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
func Named(cmds []Command) *Table { return named(nil, cmds) }

// Named is a table that wants what MissingForBatch lists when nothing has been fetched.
func (b Batch) Named() *Table { return named(streamKey(b.Stream), b.Commands) }

func named(stream []byte, cmds []Command) *Table {
	s, room := shortfall{view: Records(nil)}, 1
	for _, c := range cmds {
		if room += listAt(c.body[2:]).left; c.code().followsHolds() {
			room += 2 // the accounts of its hold, for a second round
		}
	}
	s.missing.reserve(room)
	if stream != nil {
		s.need(stream)
	}
	s.commands(cmds)
	t := tableOf(s.missing)
	for _, c := range cmds {
		t.allow(c)
	}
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
	}
	return s.missing.keys
}

// MayRun reports whether the commands of b may yet run, as far as view tells.
func MayRun(b Batch, view View) bool {
	key := streamKey(b.Stream)
	record, fetched := view.Lookup(key)
	stream := decodeStream(key, record)
	outcome := stream.judge(b)
	return !fetched || (outcome == Ran || outcome == Early) && len(b.Commands) > 0
}

// Indirect is b with only those commands that may need keys which they do not
// name. On a view that has all the named keys, it misses the same as b.
func (b Batch) Indirect() Batch {
	all := b.Commands
	b.Commands = nil
	for _, c := range all {
		follows := c.code().followsHolds()
		if c.code() == opExec {
			c.eachPart(func(o operation) { follows = follows || o.code.followsHolds() })
		}
		if follows {
			b.Commands = append(b.Commands, c)
		}
	}
	return b
}

// followsHolds reports whether a command needs the accounts of the holds that it names.
func (code opcode) followsHolds() bool {
	return code == opCapture || code == opRelease || code == opSweep || code == opEval
}

// shortfall collects the keys that a view lacks.
type shortfall struct {
	view    View
	missing keySet
}

func (s *shortfall) need(key []byte) (record []byte, fetched bool) {
	if record, fetched = s.view.Lookup(key); !fetched {
		s.missing.add(key)
	}
	return record, fetched
}

func (s *shortfall) commands(cmds []Command) {
	for _, c := range cmds {
		s.command(c)
	}
}

func (s *shortfall) command(c Command) {
	o := c.unpack()
	if o.code == opMSet || (o.code == opSet || o.code == opSetEx) && !o.flags.has(setReads) {
		return
	}
	for o.keys.left > 0 {
		key := o.keys.bytes()
		record, _ := s.need(key)
		if record != nil && o.code.followsHolds() {
			s.accountsOfHold(o.code, key, record)
		}
		if o.watchesAccounts() {
			s.need(accountKeyOf(key))
		}
	}
	for o.code == opExec && o.values.left > 0 {
		s.command(Command{body: o.values.bytes()})
	}
}

// AccountsOfHold gives the keys of the payer and the payee if a sound record is that of an open hold, and else nil.
func AccountsOfHold(key, record []byte) [][]byte {
	if len(record) == 0 || key[0] != NamespaceID || state(record[0]) != stateHeld {
		return nil
	}
	d := decodeDecision(key, record)
	return [][]byte{d.from, d.to}
}

func (s *shortfall) accountsOfHold(code opcode, key, record []byte) {
	if key[0] != NamespaceID {
		return
	}
	if d := decodeDecision(key, record); d.state == stateHeld {
		s.need(d.from)
		if code == opCapture || code == opEval {
			s.need(d.to)
		}
	}
}
