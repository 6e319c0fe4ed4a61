package gateway

import "unsafe"

// noteSpare accounts for the empty places that a burst has left in the queue.
func (p *pipeline) noteSpare() {
	if p.relay.exhausted.Load() { // otherwise they are kept for a while, for the next burst
		p.requests.shrink()
	}
	spare := 0
	if q := &p.requests; q.oversized() && (!p.ended || q.len() > 0) {
		spare = (len(q.ring) - q.len()) * int(unsafe.Sizeof(request{}))
	}
	p.relay.spare += spare - p.spare
	p.spare = spare
}

// noteExhaustion tells the readers whether the memory for waiting commands is used up, with its reserve.
//
// Refusing commands does not bound that. A refusal waits behind an unanswered command too, and so does a reply that
// the gateway has made itself, of any size. So each reader then takes a command only once all before it are answered.
func (r *relay) noteExhaustion() {
	if exhausted := !fits(r.held+r.spare, 0, r.limits.heldInAll); exhausted != r.exhausted.Load() {
		r.exhausted.Store(exhausted)
	}
}

// noteOverdraft does the same for the readers of a host that holds much, and sooner. That keeps most of the reserve for
// the others. The flag may be out of date, but whatever a reader does next renews it.
func (p *pipeline) noteOverdraft() {
	r, h := p.relay, p.holdings
	limit := r.limits.heldInAll
	if overdrawn := r.held > limit+limit/8 && h.held > limit/4; overdrawn != h.overdrawn.Load() {
		h.overdrawn.Store(overdrawn)
	}
}

// oneAtATime reports whether the reader must wait for the answers to all earlier commands.
func (p *pipeline) oneAtATime() bool { return p.relay.exhausted.Load() || p.holdings.overdrawn.Load() }
