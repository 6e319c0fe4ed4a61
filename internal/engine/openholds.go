package engine

// HOLDS is answered from an index that only the stores keep, outside the machine. Its answer travels as the records of the holds.

// IsOpenHold reports whether a record is that of a hold which is open.
func IsOpenHold(key, record []byte) bool {
	return len(key) > 0 && key[0] == NamespaceID && len(record) > 0 && state(record[0]) == stateHeld
}

// PayerOfHold gives the key of the payer, if a record is that of a hold which is open or has ended, and else nil. It is also nil
// for one that ended before format.Third. The number tells the hold from others that have had its id, and stays the same when it ends.
func PayerOfHold(key, record []byte) (payer []byte, number uint64) {
	if !IsOpenHold(key, record) && !IsEndedHold(record) {
		return nil, 0
	}
	var d decision
	defer func() { mustBeMalformed(recover()) }()
	decodeDecision(key, record, &d)
	return d.from, d.number
}

// OpenHoldReply is an item of the reply to HOLDS, for the sound record of an open hold at a position with some times.
func OpenHoldReply(key, record []byte, at Times) Reply {
	m := evaluators.Get().(*machine)
	defer evaluators.Put(m)
	m.setTimes(at)
	return Array(Bulk(key[1:]), Array(m.pairsOf(key, new(decisionOf(key, record)))...))
}
