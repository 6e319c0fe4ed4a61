package socket

import "time"

// Window is the state of a connection's congestion control, at the end that sends. Sizes are in bytes.
type Window struct {
	Size  int  // the smaller of the congestion window and the receiver's
	Used  int  // written and not acknowledged, whether or not it has left
	Grows bool // it still doubles in each round trip in which it is filled, as in slow start
	// RoundTrip is the shortest that the kernel has lately seen, and Queueing is by how much the smoothed one exceeds it.
	RoundTrip, Queueing time.Duration
}
