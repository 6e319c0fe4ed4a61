package gateway

import (
	"sync/atomic"

	"holdout/internal/gateway/admission"
)

// Whatever a connection gets, a client can have thousands of times over. So what
// clients share is shared by host: the gates, the budgets, and the limits here.

// holdings is what one host has at one relay.
type holdings struct {
	connections      atomic.Int64 // changed under the mutex of members
	assembling       atomic.Int64 // see limits.assembling
	assemblingModest atomic.Int64
	overdrawn        atomic.Bool // see noteOverdraft

	// The relay's mutex guards these.
	held   int // the memory of its requests
	heavy  int // the prices of its heavy commands under way
	unpaid int // those of its free commands, since the last census
	closes admission.Closes
}

// fits reports whether a total is within a limit, given the part of it that the asking host would have.
// Above each limit is a reserve of half as much again, for hosts that hold little. So one
// that takes all it can keeps no other out, and nothing has to be taken back from it.
func fits(total, own, limit int) bool {
	return total <= limit || own <= limit/4 && total-limit <= limit/2
}
