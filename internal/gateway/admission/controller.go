// Package admission decides which waiting commands a gateway sends next, and which it refuses.
//
// A [Window] limits the [Price] of what is under way, so that the excess waits at the gateway and not in the cluster.
// A [Queue] gives client hosts equal turns at it. A [Controller] watches how long commands wait, wherever in the
// gateway or its sockets they do so, and refuses those that have waited too long once the queue no longer drains.
// How long is too long depends on the connection's [Class], which its [Profile] infers from how the client behaves.
//
// A [Quota] and an [AcceptBacklog] limit how fast new connections are let in.
//
// The package does no I/O and reads no clock. Every time is a reading of the caller's monotonic clock.
package admission

import (
	"maps"
	"time"
)

// Class is how a connection's client behaves when it has to wait.
type Class uint8

const (
	// Single sends one command or a few, and waits for the replies, as a connection in a pool does.
	Single Class = iota
	// Bulk pipelines, and sends more only as fast as it is served. Making it wait is enough to slow it.
	Bulk
	// Paced pipelines at a rate of its own, as a connection that many callers share does. Waiting does not slow it.
	Paced
	// Retrying pipelines, and has been seen to give up on commands. Waiting makes it send more.
	Retrying
	classes
)

const (
	// ShortWait is how long a command may wait under overload if its client is likely to time out. A refusal costs a
	// gateway nearly as much as an answer, and may bring the client straight back, so it is not given sooner.
	ShortWait = 125 * time.Millisecond
	// LongWait is the same for a client that may well be patient.
	LongWait = 500 * time.Millisecond
	// Interval is how long a queue must stand before it counts as overload, so that a burst or a pause does not.
	// The overload then lasts for as long after the last refusal.
	Interval = time.Second
	// ManyConnections is how many connections of a class must wait at once. Fewer are not the cause of an overload, or are a bulk load.
	ManyConnections = 8
	// For graceFactor times the length of an outage, but at most maxGrace, a queue is not taken for
	// overload. The outage has left a backlog, and a new leader's stores are slow until their caches fill.
	graceFactor, maxGrace = 10, 5 * time.Second
)

// Controller tells overload from a burst or an outage, for one path to the cluster. As in CoDel, it goes by
// delay and not by length: a queue that empties now and then is harmless, and one that stands is cut to a bounded wait.
// The zero value is ready for use.
type Controller struct {
	backlogs [classes]backlog
	path     Path

	movedAt, stoppedAt time.Duration // when the path was last seen to move, and not to move
	graceUntil         time.Duration
	standingUntil      time.Duration

	excess map[Host]time.Duration // until when each host counts as asking for more than its share
}

// Path is what a Controller needs to know of its path to the cluster.
type Path struct {
	Stopped bool          // there is no leader, or it gives no answers
	MovedAt time.Duration // when the path last had an answer, or nothing to wait for
	// Saturated means that a link is known to be full. A queue is then overload from its first moment.
	Saturated bool
	// Flows is how many flows of its [Queue] wait.
	Flows int
	// Opening means that its [Window] has yet to grow. Such a queue says nothing of the cluster.
	Opening bool
	// Haste, from 0 to under 1, is the part of ShortWait that the timeouts of retrying clients do not leave.
	Haste float64
}

// backlog is the waiting connections of one class.
type backlog struct {
	connections      int
	since, emptiedAt time.Duration
	overloadUntil    time.Duration
}

// Enter counts a connection that has begun to wait.
func (c *Controller) Enter(class Class, now time.Duration) {
	b := &c.backlogs[class]
	if b.connections == 0 && now > b.emptiedAt { // a connection that takes its turn and waits again is no break
		b.since = now
	}
	b.connections++
}

// Leave undoes Enter.
func (c *Controller) Leave(class Class, now time.Duration) {
	b := &c.backlogs[class]
	if b.connections--; b.connections == 0 {
		b.emptiedAt = now
	}
}

// Tick must be called many times in an Interval.
func (c *Controller) Tick(path Path, now time.Duration) {
	if c.path = path; path.Stopped {
		c.stoppedAt, c.graceUntil = now, max(c.graceUntil, now+min(graceFactor*(now-c.movedAt), maxGrace))
	} else {
		c.movedAt = path.MovedAt
	}
	maps.DeleteFunc(c.excess, func(_ Host, until time.Duration) bool { return until <= now })
	if path.Opening {
		c.graceUntil = max(c.graceUntil, now+Interval)
	}
	if path.Saturated {
		c.graceUntil = 0
	}
	for class := range c.backlogs {
		b := &c.backlogs[class]
		if b.connections == 0 || now < c.graceUntil || now-b.since < Interval && !path.Saturated {
			continue
		}
		if c.standingUntil = now + Interval; b.connections >= ManyConnections {
			b.overloadUntil = now + Interval
		}
	}
}

// Limit is how long a command of the class may wait as things stand. If there is no limit, only its deadline applies.
func (c *Controller) Limit(class Class, now time.Duration) (limit time.Duration, limited bool) {
	overloaded := now < c.backlogs[class].overloadUntil && now >= c.graceUntil
	switch class {
	case Single:
		return ShortWait, overloaded
	case Paced:
		return LongWait, overloaded
	case Retrying: // its retries have already shown that the queue is too long
		return time.Duration(float64(ShortWait) * (1 - c.path.Haste)), !c.path.Stopped || overloaded
	}
	return 0, false
}

// NoteTurns tells that a host has been taking turns for so long, and still has commands waiting.
func (c *Controller) NoteTurns(host Host, length, now time.Duration) {
	if length < LongWait {
		return
	}
	if c.excess == nil {
		c.excess = map[Host]time.Duration{}
	}
	c.excess[host] = now + Interval
}

// Refuses decides on a command that has waited so long since it reached the gateway's machine. A host
// whose turns have been enough for it is spared, unless it is one of a crowd: the wait was not its doing.
func (c *Controller) Refuses(host Host, class Class, waited, now time.Duration) bool {
	if limit, limited := c.Limit(class, now); !limited || waited <= limit {
		return false
	}
	if _, excess := c.excess[host]; !excess && class != Retrying && c.path.Flows < ManyConnections {
		return false
	}
	c.NoteTurns(host, LongWait, now)
	c.backlogs[class].overloadUntil = now + Interval
	return true
}

// Standing reports that some queue has stood lately, whether or not anything was refused for it.
func (c *Controller) Standing(now time.Duration) bool { return now < c.standingUntil }

// ResumedAt is when the last outage ended.
func (c *Controller) ResumedAt() time.Duration { return c.stoppedAt }
