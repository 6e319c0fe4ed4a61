package gateway

import (
	"time"

	"holdout/internal/api/gatewayapi"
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

func (p *pipeline) ReadsShortValues() bool { return p.shortValues.Load() }

func (p *pipeline) IsReset() bool { return p.reset.Load() }

func (p *pipeline) Identify(client gatewayapi.Client) { p.identity.Store(&client) }

func (p *pipeline) Interrupt() { p.interrupt.Do(func() { close(p.interrupted) }) }

func (p *pipeline) Interrupted() <-chan struct{} { return p.interrupted }
