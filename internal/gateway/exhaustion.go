package gateway

import (
	"unsafe"

	"holdout/internal/gateway/admission"
)

// noteSpare accounts for the empty places that a burst has left in the queue.
func (p *pipeline) noteSpare() {
	if p.shard.exhausted.Load() { // otherwise they are kept for a while, for the next burst
		p.requests.Shrink()
	}
	spare := 0
	if q := &p.requests; q.Oversized() && (!p.ended || q.Len() > 0) {
		spare = (q.Cap() - q.Len()) * int(unsafe.Sizeof(request{}))
	}
	p.shard.spare += spare - p.spare
	p.spare = spare
}

// noteExhaustion tells the readers whether the memory for waiting commands is used up, with its reserve.
//
// Refusing commands does not bound that. A refusal waits behind an unanswered command too, and so does a reply that
// the gateway has made itself, of any size. So each reader then takes a command only once all before it are answered.
func (sh *shard) noteExhaustion() {
	if exhausted := !admission.Fits(sh.held+sh.spare, 0, sh.limits.heldInAll); exhausted != sh.exhausted.Load() {
		sh.exhausted.Store(exhausted)
	}
}

// noteOverdraft does the same for the readers of a host that holds much, and sooner. That keeps most of the reserve for
// the others. The flag may be out of date, but whatever a reader does next renews it.
func (p *pipeline) noteOverdraft() {
	sh, h := p.shard, p.hostUsage
	limit := sh.limits.heldInAll
	if overdrawn := sh.held > limit+limit/8 && h.held > limit/4; overdrawn != h.overdrawn.Load() {
		h.overdrawn.Store(overdrawn)
	}
}

// OneAtATime reports whether the reader must wait for the answers to all earlier commands.
func (p *pipeline) OneAtATime() bool { return p.shard.exhausted.Load() || p.hostUsage.overdrawn.Load() }
