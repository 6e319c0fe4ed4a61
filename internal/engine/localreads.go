package engine

// MayBeLocal reports whether a connection in READONLY may have the command answered from a position that is slightly old.
// That leaves out LOOKUP, where an old "no such id" invites a second payment, and WATCH, transactions and scripts.
func (c Command) MayBeLocal() bool {
	switch c.code() {
	case opGet, opMGet, opExists, opStrlen, opType, opTTL, opPTTL, opBalance, opAccount:
		return true
	}
	return false
}
