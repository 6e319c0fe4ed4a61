package load

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"
)

// Clients says how the application's servers use their connections. They are
// ordinary ones unless Pipeline is set: each has a pool, sends one request at a
// time on each connection, and on a timeout closes that connection and sends again.
type Clients struct {
	// Connections is their number in all. Zero means as many as the rates need.
	Connections int `json:"connections"`
	// Mixed has reads and writes share connections, so that either can hold up the other.
	Mixed bool `json:"mixed"`
	// Timeout is how long an attempt waits for its answer.
	Timeout time.Duration `json:"timeout_ns"`
	// Backoff is about the pause before the first retry. It doubles with each
	// further one, up to backoffDoublings times. With zero, a retry leaves at once.
	Backoff time.Duration `json:"backoff_ns"`
	Retry   Retry         `json:"retry"`
	// GiveUp, unless zero, is how long after its due time a request is still of use.
	// A write that may have taken effect is never given up, nor is the end of a hold.
	GiveUp time.Duration `json:"give_up_ns,omitempty"`
	// Pipeline is the other profile: a few connections with thousands of requests
	// under way on each, which have no timeout and wait for the gateway's deadline.
	Pipeline bool `json:"pipeline"`
	// Multiplex gives those pipelines the Timeout, as in a library that shares one connection among many callers:
	// a request that times out is sent again, while the connection stays open and the gateway still has the first attempt.
	// It is off by default because most libraries use pools. Turn it on for clients that retry at rates which
	// pools cannot offer from one machine. See journal/bug-returning-sites-overload.md.
	Multiplex bool `json:"multiplex,omitempty"`
}

// Retry says where a request is sent again.
type Retry string

// A connection that cannot be opened is tried at the entry point's other gateways in any case.
const (
	SameGateway Retry = "same"
	SameEntry   Retry = "entry"    // any gateway of the request's entry point
	Anywhere    Retry = "anywhere" // any gateway at which the load is offered
)

const (
	minTimeout       = 100 * time.Millisecond
	backoffDoublings = 5
)

func (c *Clients) validate() error {
	switch {
	case min(c.Backoff, c.GiveUp) < 0 || c.Connections < 0:
		return errors.New("the backoff, the time to give up and the number of connections cannot be negative")
	case c.Timeout < minTimeout || c.Timeout > replyTimeout:
		return fmt.Errorf("the timeout must be from %v to %v", minTimeout, replyTimeout)
	case c.Multiplex && !c.Pipeline:
		return errors.New("only clients that pipeline can multiplex")
	case c.Retry != SameGateway && c.Retry != SameEntry && c.Retry != Anywhere:
		return fmt.Errorf("retries cannot go to %q; choose %s, %s or %s", c.Retry, SameGateway, SameEntry, Anywhere)
	}
	return nil
}

// pauseAfter is the pause after so many attempts have failed.
func (c *Clients) pauseAfter(attempts int) time.Duration {
	return time.Duration(float64(c.Backoff<<min(attempts-1, backoffDoublings)) * (0.5 + rand.Float64()))
}
