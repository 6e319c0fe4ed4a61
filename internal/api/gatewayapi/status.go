// Package gatewayapi defines the status that a gateway reports to an operator.
package gatewayapi

import (
	"reflect"

	"holdout/internal/api/histogram"
	"holdout/internal/logpos"
	"holdout/internal/wire"
)

// Status is what a gateway knows of itself and of the leader.
type Status struct {
	Entry    string      `json:"entry"`
	Writable bool        `json:"writable"`           // a write could be acknowledged through this gateway now
	Reason   string      `json:"reason,omitempty"`   // why not
	Starting bool        `json:"starting,omitempty"` // its port for clients is not open yet
	Leader   string      `json:"leader"`             // the site that it hears leading, or ""
	Term     logpos.Term `json:"term"`

	ClockStill bool `json:"clock_still,omitempty"` // it takes writes now, but may not serve under another leader

	LastLed logpos.Term `json:"last_led,omitempty"` // the latest term in which it has heard a leader
	Era     uint64      `json:"era,omitempty"`      // of its layout
	Roster  wire.Roster `json:"roster"`             // as the last leader told it, even if that one is gone

	Connections  int    `json:"connections"`
	Waiting      int    `json:"waiting"`       // commands read and not yet answered
	HeldBytes    int64  `json:"held_bytes"`    // their memory
	UnsentBytes  int64  `json:"unsent_bytes"`  // replies that clients have not taken
	FailedLogins uint64 `json:"failed_logins"` // since it started
	Counts       Counts `json:"counts"`

	Gates map[string]Gate `json:"gates,omitempty"` // by name

	CostlyClient *CostlyClient `json:"costly_client,omitempty"`

	// Of the commands that went to the cluster, whatever their answer.
	Writes Flow `json:"writes"`
	Reads  Flow `json:"reads"`
	// WriteWaits and ReadWaits count all commands so far, by their time from reaching the socket to their reply.
	WriteWaits histogram.Waits `json:"write_waits"`
	ReadWaits  histogram.Waits `json:"read_waits"`
}

// Counts are totals since the gateway started.
type Counts struct {
	Commands    uint64 `json:"commands"`
	Unavailable uint64 `json:"unavailable"` // at their deadline
	Overloaded  uint64 `json:"overloaded"`  // UNAVAILABLE at once, or after a short wait
	Deserted    uint64 `json:"deserted"`    // dropped because their client had gone
	Joined      uint64 `json:"joined"`      // retries that got the answer to their original
	Unknown     uint64 `json:"unknown"`
	Batches     uint64 `json:"batches"`
	Resends     uint64 `json:"resends"` // of batches
	ReadRetries uint64 `json:"read_retries"`
	LocalReads  uint64 `json:"local_reads"`
	Deferred    uint64 `json:"deferred"`  // sent again because their values were longer than expected, or holds were overdue
	Evictions   uint64 `json:"evictions"` // connections closed for not reading their replies
}

// Add adds each of the other totals to its own.
func (c *Counts) Add(more Counts) {
	sum, others := reflect.ValueOf(c).Elem(), reflect.ValueOf(more)
	for i := range sum.NumField() {
		sum.Field(i).SetUint(sum.Field(i).Uint() + others.Field(i).Uint())
	}
}

// Gate is a place where commands wait in a gateway, summed over its shards.
type Gate struct {
	// Since the gateway started:
	Commands      uint64  `json:"commands"`       // that have passed it
	WaitSeconds   float64 `json:"wait_seconds"`   // of those, from their arrival in the socket until then
	QueuedSeconds float64 `json:"queued_seconds"` // for which the average shard has had a queue there

	WindowBytes    int64   `json:"window_bytes"`
	UnderWayBytes  int64   `json:"under_way_bytes"`
	LatencySeconds float64 `json:"latency_seconds"` // that its bytes have lately taken to return, at the slowest shard that has any under way
}

// CostlyClient is the client that has had most out of a gateway's windows
// lately, among those that had to wait for them. Its connections count as one
// as far as they come from one host, and have the same user and name.
// It names no key or account, because users who may read no data can see status.
type CostlyClient struct {
	Client
	Address        string `json:"address"`          // of the connection that waited last
	BytesPerSecond int64  `json:"bytes_per_second"` // what it has been charged
}

// Client is who a connection says it is.
type Client struct {
	User string `json:"user"`
	Name string `json:"name,omitempty"` // from CLIENT SETNAME
}

// LeaderIsBehind is part of the reason that a gateway gives when it follows no leader because of what it has answered.
const LeaderIsBehind = "lacks writes that this gateway has seen"
