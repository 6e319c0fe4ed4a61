package gateway

import (
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/gateway/admission"
	"holdout/internal/gateway/session"
)

// This file and intake.go are the pipeline's side of session.Pipeline. These methods
// take the shard's mutex, whereas the pipeline's others expect it to be held.

// AwaitAnswer returns once the request with this number has been answered.
func (p *pipeline) AwaitAnswer(number uint64) (settled bool) {
	p.shard.lock()
	defer p.shard.unlock()
	for p.requests.Head <= number {
		p.readerWake.Wait()
	}
	return p.writes == 0
}

// KeepsPace reports that the client is not slowed by waiting, and that there has been no long outage since a command came.
func (p *pipeline) KeepsPace(came time.Duration) bool {
	p.shard.lock()
	defer p.shard.unlock()
	return came > p.shard.longOutageAt && !p.slowsWhenKeptWaiting()
}

// PayForOwnWork returns once so many bytes of the reader's work are paid for.
func (p *pipeline) PayForOwnWork(bytes int) {
	p.shard.lock()
	defer p.shard.unlock()
	if p.debt.bytes += bytes; !p.debt.claiming {
		p.claimDebt(admission.OwnWork, 0)
	}
	p.awaitDebt()
}

// PayForFeedReply returns once so many bytes of a reply of postings are paid for.
func (p *pipeline) PayForFeedReply(bytes int) {
	p.shard.lock()
	defer p.shard.unlock()
	p.awaitDebt()
	p.debt.bytes += bytes
	p.claimDebt(admission.FeedReplies, 0)
	p.awaitDebt()
}

// PayInAdvance is for work that is yet to be done. It reports whether that was paid for before a time, and waits no longer.
func (p *pipeline) PayInAdvance(bytes int, until time.Duration) bool {
	p.shard.lock()
	defer p.shard.unlock()
	p.awaitDebt()
	p.debt.bytes += bytes
	p.claimDebt(admission.OwnWork, until)
	waited := p.debt.claiming
	p.awaitDebt()
	return !waited || p.shard.now < until
}

func (p *pipeline) awaitDebt() {
	for p.debt.claiming && !p.shard.stopping() {
		p.readerWake.Wait()
	}
}

// Push sends a message that answers no request.
func (p *pipeline) Push(message []byte) {
	p.shard.lock()
	defer p.shard.unlock()
	p.emit(&request{Request: session.Request{Text: message}})
	p.shard.touch(p)
}

// Leave tells of a client that has given up, whatever its reader has yet to read.
func (p *pipeline) Leave(client session.Presence) {
	p.shard.lock()
	defer p.shard.unlock()
	if !p.ended || p.requests.Len() > 0 { // or else it is being hung up on
		p.depart(client)
	}
}

// End returns once all that was submitted is answered, and the answers are written or thrown away.
func (p *pipeline) End(client session.Presence) (delivered bool) {
	p.shard.lock()
	defer p.shard.unlock()
	if p.ended = true; max(client, p.client) == session.Gone {
		p.discardReplies()
	}
	p.depart(client)
	for p.advance(); p.requests.Len() > 0 || p.sender.state.Load() != idle; {
		p.readerWake.Wait()
	}
	p.dropPages()
	p.shard.timers.forget(p)
	return !p.abandoned
}

// The rest needs no mutex.

func (p *pipeline) IsReset() bool { return p.reset.Load() }

func (p *pipeline) Identify(client gatewayapi.Client) { p.identity.Store(&client) }

func (p *pipeline) Interrupt() { p.interrupt.Do(func() { close(p.interrupted) }) }

func (p *pipeline) Interrupted() <-chan struct{} { return p.interrupted }
