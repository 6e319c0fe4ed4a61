//go:build !linux

package socket

import "net"

// Poller leaves every connection to Go's network poller on this system.
type Poller struct{}

// NewPoller takes nothing from the system.
func NewPoller() *Poller { return new(Poller) }

// Ready is never signalled.
func (*Poller) Ready() <-chan struct{} { return nil }

// Adopt returns conn.
func (*Poller) Adopt(conn net.Conn) net.Conn { return conn }

// Poll does nothing.
func (*Poller) Poll() (finished <-chan struct{}) { return nil }

// SignalOn does nothing, since there is never anything to poll.
func (*Poller) SignalOn(chan struct{}) {}

// Close does nothing.
func (*Poller) Close() {}
