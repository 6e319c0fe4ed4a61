package transport

import "holdout/internal/cluster"

// Usage is how one lane to a peer has been used, since the peer entered the layout.
type Usage struct {
	Sent      uint64 // bytes of the frames that Send has taken
	Received  uint64 // bytes that have come, even of a frame that is not whole yet
	Delivered uint64 // bytes of the frames that have come whole, which leaves out pulses and padding
	Handling  bool   // the Handler has a frame now, so nothing is being read
}

// Usage is zero for a process that the layout does not have.
func (n *Network) Usage(peer cluster.Process, lane Lane) Usage {
	p := n.peer(peer)
	if p == nil {
		return Usage{}
	}
	in := &p.in[lane]
	return Usage{Sent: p.out[lane].queue.taken.Load(), Received: in.received.Load(), Delivered: in.delivered.Load(), Handling: len(in.turn) > 0}
}
