package command

// IsResend reports whether the command is RESEND, which may only be the first of a transaction.
func (c *Command) IsResend() bool { return Opcode(c.Body[0]) == OpResend }

// Resends reports whether a transaction begins with RESEND.
func (o Operation) Resends() bool {
	return o.Values.Left > 0 && Opcode(o.Values.Bytes()[0]) == OpResend
}

// NamesEveryAmount reports that a command moves the same money whatever has come before it.
func (o Operation) NamesEveryAmount() bool {
	switch o.Code {
	case OpEval:
		return false
	case OpCapture, OpPost:
		for o.Numbers.Left > 0 {
			if o.Numbers.Number() == AmountAll {
				return false
			}
		}
	}
	return true
}
