package gateway

import (
	"time"

	"holdout/internal/gateway/admission"
)

// No window bounds what a gateway does by itself, such as reading a large command, answering a PING or refusing a flood.
// So a shard does only so many bytes of that a second, and hosts take turns at them. A connection that waits is not read.

const (
	// ownWorkRate is a shard's. A byte takes 2 to 25 ns, so this can fill its cores.
	ownWorkRate = 256 << 20
	// It keeps leastOwnWork of that however late it is. Beside a crowd of unpipelined clients, it rests at usualOwnWork.
	leastOwnWork, usualOwnWork = 1.0 / 64, 1.0 / 32
	// forgivenBytes of a debt for refusals, and as much again each second, are never claimed.
	forgivenBytes = 32 << 10
)

// ownWork is a shard's gate for that work.
type ownWork struct {
	waiting  admission.Queue[*pipeline]
	meter    gateMeter // counts claims, in place of commands
	part     float64   // of the highest rate
	wanted   bool      // a claim has waited since the last tick
	saved    float64   // bytes
	filledAt time.Duration
}

// debt is work that has been done for a connection, and is paid for before any more is read.
type debt struct {
	bytes   int           // that it has yet to claim
	at      time.Duration // when bytes was right, or when it claimed
	claimed int           // zero unless it waits
	place   admission.Place[*pipeline]
}

func (d *debt) claiming() bool { return d.claimed > 0 }

// tickOwnWork has that work give way while the shard's cores are short, which its tick shows by being late.
// Beside a crowd it yields as a window of large commands does.
func (sh *shard) tickOwnWork(late time.Duration) {
	const backOff, slowly = 0.9, 1.002
	switch w, crowd := &sh.ownWork, sh.census.crowd; {
	case late > admission.HalveAfter || crowd && sh.delay() > admission.Large.Target/2:
		w.part = max(w.part*backOff, leastOwnWork)
	case !crowd:
		w.part = min(w.part/backOff, 1)
	case w.wanted || w.part < usualOwnWork:
		w.part = min(w.part*slowly, 1)
	default:
		w.part = max(w.part/slowly/slowly, usualOwnWork)
	}
	sh.ownWork.wanted = !sh.ownWork.waiting.Empty()
}

// fillOwnWork saves up for no more than a tick, unless a claim waits.
func (sh *shard) fillOwnWork() {
	w := &sh.ownWork
	rate := float64(sh.limits.ownWork) * w.part
	if w.saved, w.filledAt = w.saved+rate*(sh.now-w.filledAt).Seconds(), sh.now; w.waiting.Empty() {
		w.saved = min(w.saved, rate*tickEvery.Seconds())
	}
}

// claimDebt pays at once, or has the connection wait until it is advanced.
func (p *pipeline) claimDebt() {
	sh, d := p.shard, &p.debt
	w := &sh.ownWork
	if sh.fillOwnWork(); d.bytes == 0 || w.waiting.Empty() && w.saved >= float64(d.bytes) {
		w.saved -= float64(d.bytes)
		w.meter.pass(1, 0)
	} else {
		w.wanted = true
		d.claimed, d.place = d.bytes, w.waiting.Add(p, admission.Key{Host: p.host.As16(), Size: admission.SizeOf(d.bytes)})
	}
	d.bytes, d.at = 0, sh.now
}

func (p *pipeline) endClaim() {
	d := &p.debt
	p.waitedFor(d.claimed, d.at)
	p.shard.ownWork.meter.pass(1, p.shard.now-d.at)
	p.shard.ownWork.waiting.Remove(d.place)
	*d = debt{bytes: d.bytes, at: p.shard.now}
}

func (sh *shard) serveOwnWork() {
	w := &sh.ownWork
	sh.fillOwnWork()
	for flow := w.waiting.Next(); flow != nil && w.saved >= float64(flow.Oldest().debt.claimed); flow = w.waiting.Next() {
		p := flow.Oldest()
		w.saved -= float64(p.debt.claimed)
		w.waiting.Charge(flow, p.debt.claimed)
		p.endClaim()
		p.owe(0)
		p.advance()
	}
}

// oweForRefusal charges for a command that waited too long, or a flood could have them refused as fast as it can send.
// The charge is a small part of the command's price, because a backlog ends only if refusals outrun the retries.
func (p *pipeline) oweForRefusal(r *request) { p.owe(r.Cost.Fixed / 16) }

func (p *pipeline) owe(bytes int) {
	d, now := &p.debt, p.shard.now
	if d.claiming() {
		d.bytes += bytes
		return
	}
	d.bytes, d.at = max(d.bytes-int(forgivenBytes*(now-d.at).Seconds()), 0)+bytes, now
	if d.bytes > forgivenBytes {
		p.claimDebt()
	}
}

// Pay returns once so many bytes of the reader's work are paid for. If until is not zero, it waits no longer, and reports whether they are.
func (p *pipeline) Pay(bytes int, until time.Duration) (paid bool) {
	sh, d := p.shard, &p.debt
	sh.lock()
	defer sh.unlock()
	if d.bytes += bytes; !d.claiming() {
		p.claimDebt()
	}
	for d.claiming() && !sh.stopping() {
		if until != 0 && sh.now >= until {
			p.endClaim()
			sh.touch(p)
			return false
		} else if until != 0 {
			p.lookAgainBy(until)
		}
		p.readerWake.Wait()
	}
	return true
}
