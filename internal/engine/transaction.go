package engine

// Transaction joins the commands between MULTI and EXEC, which must not be
// transactions. Its reply is an array of theirs, or KindNilArray if a watched
// key or account has changed. One that passes the limits becomes a Constant error.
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
	addWatches(&d, watches)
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
	if m.watchFailed(o) {
		return Reply{Kind: KindNilArray}
	}
	replies := make([]Reply, o.values.left)
	for i := 0; i < len(replies) && !m.mustStop(); i++ {
		m.execute(o.values.bytes(), &replies[i])
	}
	return Array(replies...)
}
