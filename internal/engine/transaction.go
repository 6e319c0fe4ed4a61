package engine

import (
	"bytes"
	"fmt"

	"holdout/internal/engine/command"
)

// Transaction joins the commands between MULTI and EXEC, which must not be
// transactions. Its reply is an array of theirs, or KindNilArray if a watched
// key or account has changed. One that passes the limits becomes a Constant error.
func Transaction(cmds []Command, watches []Watch) Command {
	d := command.Draft{Code: command.OpExec, Flags: command.FlagReadOnly, Values: make([][]byte, len(cmds))}
	weight, size, carried := 0, 0, 0
	for i, c := range cmds {
		if cmds[0].IsResend() {
			c = c.Resent()
		}
		d.Values[i] = c.Body
		weight, size, carried = weight+c.Weight(), size+c.Size(), carried+c.Carried()
		if !c.ReadOnly() {
			d.Flags = 0
		}
	}
	addWatches(&d, watches)
	switch {
	case weight > MaxWeight || len(watches) > MaxWeight:
		return Constant(Error(ErrTooHeavy.Error()))
	case size > MaxBytes:
		return Constant(Error(ErrTooLarge.Error()))
	case carried > MaxLogBytes && !d.Flags.Has(command.FlagReadOnly):
		return Constant(command.ReplyTooCostly)
	}
	return d.Pack()
}

// exec runs all the commands under one stamp. One that fails does not undo the others, except by NOPERM or in a RESEND.
func (m *machine) exec(o command.Operation) Reply {
	if failed, known := m.watchFailed(o); !known {
		return Need{}.Deferral()
	} else if failed {
		return Reply{Kind: KindNilArray}
	}
	if o.Resends() {
		return m.resend(o.Values, o.ResendsAt())
	}
	replies := make([]Reply, o.Values.Left)
	for i := 0; i < len(replies) && !m.mustStop(); i++ {
		if m.execute(o.Values.Bytes(), &replies[i]); IsNOPERM(&replies[i]) {
			m.discard("MULTI", i, &replies[i])
		}
	}
	return Array(replies...)
}

// discardedFormat is the error of a transaction that one of its commands has undone.
const discardedFormat = "%s nothing of the %s took effect, because command %d of its MULTI got: "

// discard has the running transaction undone, for the failure of its command number i.
func (m *machine) discard(what string, i int, failure *Reply) {
	code := "ERR"
	if IsNOPERM(failure) {
		code = "NOPERM"
	}
	m.resending.undo(fmt.Sprintf(discardedFormat, code, what, i+1) + string(failure.Text))
}

// IsNOPERM reports whether a command was refused for lack of a right.
func IsNOPERM(reply *Reply) bool {
	return reply.Kind == KindError && bytes.HasPrefix(reply.Text, []byte("NOPERM "))
}

// Culprit gives the part of a transaction that its error blames. For any other command or error it gives c.
func Culprit(c Command, failure *Reply) Command {
	var number int
	if c.Code() == command.OpExec {
		fmt.Sscanf(string(failure.Text), discardedFormat, new(string), new(string), &number) // any other text leaves the number at zero
	}
	for parts := c.Unpack().Values; number > 0 && parts.Left > 0; number-- {
		c = Command{Body: parts.Bytes()}
	}
	return c
}
