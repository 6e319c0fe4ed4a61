package engine

// Watch is a key that a connection watches.
type Watch struct {
	Key   []byte // as the client gave it to a WATCH that Parse accepted
	Since Time   // the reply to that WATCH
}

// Transaction joins the commands between MULTI and EXEC, which must not be
// transactions. Its reply is an array of theirs, or KindNilArray if a watched
// key has changed. One that passes the limits becomes a Constant error.
func Transaction(cmds []Command, watches []Watch) Command {
	d := draft{code: opExec, flags: flagReadOnly, values: make([][]byte, len(cmds))}
	weight, size, carried := 0, 0, 0
	for i, c := range cmds {
		d.values[i] = c.body
		weight, size, carried = weight+c.Weight(), size+c.Size(), carried+c.carried()
		if !c.ReadOnly() {
			d.flags = 0
		}
	}
	for _, w := range watches {
		d.names, d.numbers = append(d.names, w.Key), append(d.numbers, int64(w.Since))
	}
	switch {
	case weight > MaxWeight || len(watches) > MaxWeight:
		return Constant(Error(ErrTooHeavy.Error()))
	case size > MaxBytes:
		return Constant(Error(ErrTooLarge.Error()))
	case carried > MaxLogBytes && !d.flags.has(flagReadOnly):
		return Constant(replyTooCostly)
	}
	return d.pack()
}

// exec runs all the commands under one stamp. One that fails does not undo the others.
func (m *machine) exec(o operation) Reply {
	for o.keys.left > 0 {
		if m.changedSince(o.keys.bytes(), Time(o.numbers.number())) {
			return Reply{Kind: KindNilArray}
		}
	}
	replies := make([]Reply, o.values.left)
	for i := 0; i < len(replies) && !m.meter.runaway(); i++ {
		replies[i] = m.execute(Command{body: o.values.bytes()})
	}
	return Array(replies...)
}

// changedSince may err towards true, in one case: the key has no record, and
// the watch is so old that a tombstone could have come and gone.
func (m *machine) changedSince(key []byte, since Time) bool {
	if it := m.item(key); it.changed != 0 {
		return it.changed > since
	}
	return m.now >= since.add(tombstoneLife)
}
