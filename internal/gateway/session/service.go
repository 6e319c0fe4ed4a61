package session

import (
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/gateway/feed"
	"holdout/internal/gateway/pause"
	"holdout/internal/gateway/siblings"
	"holdout/internal/net/preauth"
	"holdout/internal/process"
)

// Pipeline takes a connection's requests to the cluster in order, and writes their replies to its socket.
// Requests are numbered from 0 as they are submitted. Only Push, Leave and Interrupt may be called from another goroutine than the reader.
type Pipeline interface {
	// Submit leaves copies of the requests. It tells how much input lies unread behind them, and when the last of that came.
	Submit(requests []Request, unreadBytes int, unreadCame time.Duration)
	// Allowance is how much memory of requests the reader may gather before it submits them.
	Allowance() int64
	// AwaitRoom returns once the reader may submit more, and tells since when it was held back.
	AwaitRoom() (since time.Duration, heldBack bool)
	// AwaitAnswer returns once the request with this number has been answered. It reports false if a write
	// that was answered UNKNOWN may still take effect, or a later write is on its way.
	AwaitAnswer(number uint64) (settled bool)
	// KeepsPace reports that waiting does not slow the client, so that a command which came at that time will not have its
	// deadline restarted. It reports false if a long outage is what has kept that command waiting.
	KeepsPace(came time.Duration) bool
	// OneAtATime reports that memory is so short that the reader must wait for all answers before it takes another command.
	OneAtATime() bool

	// Pay returns once so many bytes of the reader's work are paid for. If until is not zero, it waits no longer, and reports whether they are.
	Pay(bytes int, until time.Duration) (paid bool)
	// ReadsShortValues reports that the stored values which the connection has lately read were many, and all short.
	ReadsShortValues() bool
	// Outsized reports that the client's host has so many connections that none of its work is free.
	Outsized() bool
	// Identify tells who the client says it is.
	Identify(gatewayapi.Client)

	// Push sends a message that answers no request.
	Push(message []byte)
	// Leave tells that the client has given up, whatever the reader has yet to read.
	Leave(Presence)
	// Interrupt closes the channel of Interrupted, which the pipeline also does when the client leaves or the gateway stops.
	Interrupt()
	Interrupted() <-chan struct{}
	// IsReset reports that the client is gone, so that its input is of no use.
	IsReset() bool
	// End returns once all requests are answered, and reports whether the replies were written.
	End(Presence) (delivered bool)
}

// Conn is a client's connection, once any TLS handshake is over.
type Conn struct {
	Socket     net.Conn
	Login      Login
	Pipeline   Pipeline
	HostMemory *Memory    // of the client's host, at the connection's shard
	FeedLine   *feed.Line // likewise
	Pauses     uint32     // that were over when it was accepted: see package pause
}

// Memory counts the bytes of half-read commands, open MULTIs and WATCHes.
type Memory struct {
	Modest atomic.Int64 // up to modestAssemblyBytes of each session
	Large  atomic.Int64 // beyond that
}

// Limits are what the gateway allows its sessions.
type Limits struct {
	ModestMemory, LargeMemory int // in all: see Memory
	Shards                    int // a host's memory is counted at each by itself
	Connections               int // of one host, for INFO
	// Deadline is how long a command may wait, leaving out the time for which its connection was held back. LongestWait includes that time.
	Deadline, LongestWait time.Duration
}

// Service is what the sessions of one gateway share. Its exported fields must be set before the first session begins.
type Service struct {
	Config   *process.Config
	Limits   Limits
	Pauses   *pause.Detector
	HoldUps  *HoldUps
	Siblings *siblings.Siblings
	Feed     *feed.Feed
	IDWindow *atomic.Int64 // see wire.Standing
	Status   func() gatewayapi.Status
	Started  time.Duration // by the monotonic clock

	Memory       Memory       // of all sessions
	LocalReaders atomic.Int64 // the sessions that are in READONLY

	lastClient   atomic.Int64       // the id of the latest
	asking       singleflight.Group // for the status
	keyCounts    keyCounts
	scripts      scripts
	pending      preauth.Limiter // of clients that have yet to log in
	failedLogins atomic.Uint64

	confirmation atomic.Pointer[confirmation] // see surelyBefore
}

// FailedLogins counts them since the gateway started.
func (s *Service) FailedLogins() uint64 { return s.failedLogins.Load() }
