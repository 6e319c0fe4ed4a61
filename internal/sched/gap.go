package sched

import "time"

// LongestGap is the most that Gap returns.
const LongestGap = 2 * time.Millisecond

// Gap is how long a sender should gather work after a message, so that many commands share the next.
// underWay counts its messages that await their answers, including that one. A large message adds forSize.
//
// A message costs every process on its way about as much as a hundred commands. A client that waits for each answer gains
// nothing from a gap, and gets none. Under steady load the gap settles at the geometric mean of perMessage
// and the round trip: 0.4 ms within a data center, and 2 ms across a continent, where that is a twentieth of the wait.
func Gap(underWay int, forSize time.Duration) time.Duration {
	const perMessage, shortest = 200 * time.Microsecond, 100 * time.Microsecond
	gap := time.Duration(max(underWay-1, 0))*perMessage + forSize
	if gap < shortest { // it would gather too little to pay for its timer
		return 0
	}
	return min(gap, LongestGap)
}

// LongestBusyGap is the most that BusyGap returns.
const LongestBusyGap = 2 * LongestGap

// BusyGap is the least gap between the reads of a gateway under heavy load. It passes Gap only if many messages are under way, as across
// a continent. At the peak it saves an eighth of the servers' CPU, and adds 1 to 2 ms to a wait of 40 or 50.
// See journal/where-the-cores-go.md.
func BusyGap(underWay int) time.Duration {
	const perMessage, freeMessages = 500 * time.Microsecond, 2
	return min(time.Duration(max(underWay-freeMessages, 0))*perMessage, LongestBusyGap)
}
