// Package logapi defines the status that a log node reports, and the requests that an operator can send to it.
package logapi

import (
	"time"

	"holdout/internal/api/scrubapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/logpos"
	"holdout/internal/voting"
	"holdout/internal/voting/protocol"
)

// Status is one log's view of the cluster. The leader's is the best informed.
type Status struct {
	Site     string        `json:"site"`
	Voting   voting.Status `json:"voting"`
	Leader   string        `json:"leader"`           // empty if it knows of none
	Voters   []string      `json:"voters"`           // in rank order
	Panel    []string      `json:"panel"`            // likewise
	Writable bool          `json:"writable"`         // this log leads, and would take a write now
	Refusal  string        `json:"refusal"`          // why not
	Damage   string        `json:"damage,omitempty"` // why its log is empty, if that was damaged
	Base     logpos.Index  `json:"base"`             // the log holds what follows
	LogBytes int64         `json:"log_bytes"`
	Room     Room          `json:"room"`
	// Writes counts the client writes known to be released since the cluster was made.
	Writes  uint64                `json:"writes"`
	Sites   map[string]SiteStatus `json:"sites"`
	Layout  uint64                `json:"layout"` // its version
	Moves   []planner.Move        `json:"moves,omitempty"`
	Outages []planner.Outage      `json:"outages,omitempty"`
	Events  []Event               `json:"events"` // its own, since it started; oldest first

	History    []Milestone        `json:"history"`        // the cluster's latest, oldest first
	RoundTrips map[string]float64 `json:"round_trips_ms"` // to each place that is in touch
	// Capacity has the links to places on which a limit has been seen, and Demand what the leader says is asked of them.
	Capacity map[string]protocol.Capacity `json:"capacity,omitempty"`
	Demand   protocol.Demand              `json:"demand,omitzero"`
	// Downfall is the shortest series of regions, and of sites without one, whose loss could stop writes. Only a leader has these four.
	Downfall []string `json:"downfall,omitempty"`
	Outlook  Outlook  `json:"outlook,omitzero"`
	// SiteDownfall is the shortest series of sites alone. It is left out if there are no regions, since Downfall is then the same.
	SiteDownfall []string `json:"site_downfall,omitempty"`
	// SurplusWitnesses are healthy, and are kept off the panel so that no region has most of it.
	SurplusWitnesses []string `json:"surplus_witnesses,omitempty"`
	// Standby means that this site is meant to have no vote, because its twin votes beside other regions.
	Standby bool `json:"standby,omitempty"`

	IDRetention      RetentionStatus `json:"id_retention,omitzero"`
	PostingRetention RetentionStatus `json:"posting_retention,omitzero"`
	ExpiryPaused     bool            `json:"expiry_paused,omitempty"` // only a leader has it
	Importing        bool            `json:"importing,omitempty"`     // likewise

	// Suspended means that it answers no voter until a forced recovery is finished or abandoned.
	Suspended bool `json:"suspended,omitempty"`

	ClockStill bool `json:"clock_still,omitempty"` // its monotonic clock has stood for a second, so it can win no election
	// HoldsSlowed means that a leader hears too few clocks to trust them, and so lets holds run a tenth longer.
	HoldsSlowed bool `json:"holds_slowed,omitempty"`

	Memory     Memory `json:"memory,omitzero"`
	Backup     Backup `json:"backup,omitzero"`
	Meters     Meters `json:"meters,omitzero"`
	Starvation uint8  `json:"starved_percent,omitempty"` // of the last second, for which it was kept from running

	Hedges uint64 `json:"hedges,omitempty"` // fetches that a leader has sent to second copies in its term
	// ParkedBatches counts the batches that a leader has run in parts in its term, because a store was late or a key's lifetime waited for the clocks.
	ParkedBatches uint64          `json:"parked_batches,omitempty"`
	Scrub         scrubapi.Status `json:"scrub,omitzero"` // only a leader has it
}

// SiteStatus describes one site's copy. For a site that is down, the figures
// are the last ones heard.
type SiteStatus struct {
	// InTouch, Match and Problem are the voting core's. Only the leader has them.
	InTouch bool         `json:"in_touch"`
	Match   logpos.Index `json:"match"`
	Problem string       `json:"problem,omitempty"`

	Whole bool `json:"whole"` // serving stores in touch have every partition
	// Writes counts the client writes that every partition has applied. It is 0
	// if the stores of one have been silent ever since this log started.
	Writes    uint64                          `json:"writes"`
	LagWrites uint64                          `json:"lag_writes"`
	Stores    map[cluster.Process]StoreStatus `json:"stores"`
}

// StoreStatus is a store's last report.
type StoreStatus struct {
	InTouch bool         `json:"in_touch"`
	Serving bool         `json:"serving"`
	Applied logpos.Index `json:"applied"`
	Flushed logpos.Index `json:"flushed"`
	Writes  uint64       `json:"writes"`
	// ShortOfSpace means that its copy takes no writes unless another copy has room.
	ShortOfSpace bool `json:"short_of_space,omitempty"`
	// RunningLow means that it is ShortOfSpace, or will soon be.
	RunningLow bool `json:"running_low,omitempty"`
	// PassedOver means that writes have gone on for over wire.CrashLossBound without its redo log, because another copy keeps up.
	PassedOver bool `json:"passed_over,omitempty"`
	// Foreign says why the log does not take its data for a copy, and what to do about that.
	Foreign string `json:"foreign,omitempty"`
}

// Store is what the log knows of a store. It is zero for any other process.
func (s *Status) Store(name cluster.Process) StoreStatus { return s.Sites[name.Place()].Stores[name] }

// Event is a decision or a failure, in plain words.
type Event struct {
	Time time.Time `json:"time"`
	Kind string    `json:"kind"`
	Text string    `json:"text"`
}

// Milestone is an election, a resignation or a change of membership, with its reason.
type Milestone struct {
	Event
	At logpos.Position `json:"at"` // the same at every site; orders milestones, whatever the clocks say
}

// RetentionStatus tells how long ids are remembered, or postings are kept. Only a leader has it, and only from format.Third on.
type RetentionStatus struct {
	Seconds float64 `json:"seconds"` // in force
	// Differing has the setting, in seconds, of each process whose cluster file says something else.
	Differing map[cluster.Process]float64 `json:"differing,omitempty"`
}

// Room says how a log stands with its disk.
type Room struct {
	Bytes int64 `json:"bytes"` // by which the log can still grow
	// KeptFor is the own store for which the log is well over its usual size, if there is one.
	KeptFor cluster.Process `json:"kept_for,omitempty"`
	// SecondsLeft is how long the room lasts, at the rate at which it has been used since then. Zero if unknown.
	SecondsLeft float64 `json:"seconds_left,omitempty"`
	// Spare means that other stores of the site have KeptFor's partitions, so that it is left behind when the room is gone.
	Spare bool `json:"spare,omitempty"`
	// Full means that there is no room left, and that nothing may be trimmed to make some.
	Full bool `json:"full,omitempty"`
	// DiskFull means that the disk has no byte left, so that the log waits for room.
	DiskFull bool `json:"disk_full,omitempty"`
}
