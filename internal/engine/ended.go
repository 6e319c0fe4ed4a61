package engine

// IsEndedHold reports whether the record of an id is that of a hold which was open, and has been captured, released or expired.
func IsEndedHold(record []byte) bool {
	return len(record) > 0 && state(record[0]).granted() && state(record[0]) != stateHeld
}

// EndedHoldDue returns the Due that such a hold had while it was open, so that a store can take it out of its expiry index
// without reading the open record. It is zero if the hold had no deadline, or if the record is from before format.Third.
func EndedHoldDue(key, record []byte) Time {
	if !IsEndedHold(record) || !Sound(key, record) {
		return 0
	}
	return decisionOf(key, record).deadline.due()
}
