package operator

import (
	"net/http"

	"holdout/internal/api/logapi"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/lognode/feed"
	"holdout/internal/process"
	"holdout/internal/voting"
)

// World is the rest of the log process. Its methods are called from any goroutine.
type World interface {
	// Unconfirmed is the log's status by its own belief.
	Unconfirmed() logapi.Status
	// Core is the status of the voting core alone, which costs much less.
	Core() voting.Status
	// Step runs f, which must be quick, on the voting core.
	Step(f func(core *voting.Node, now voting.Time) error) error
	// Gateways lists those that are in touch with this site in both directions.
	Gateways() []cluster.Process
	// Controller gives that of the present term, or else why this log cannot change the layout now.
	Controller() (c *Controller, notNow string)
	// Event adds to the events that the status shows.
	Event(kind, text string)
}

// Requests carries out what an operator asks of one log. It is safe for concurrent use.
type Requests struct {
	self   cluster.Process
	layout *cluster.Live
	clock  clock.Clock
	stores *feed.Stores
	world  World

	readdressed readdressed
}

// New gives the Requests of the log that cfg describes.
func New(cfg process.Config, stores *feed.Stores, world World) *Requests {
	return &Requests{self: cfg.Self, layout: cfg.Layout, clock: cfg.Clock, stores: stores, world: world}
}

// Handle adds the requests to the log's admin server.
func (s *Requests) Handle(mux *http.ServeMux) {
	s.handleMaintenance(mux)
	logapi.ChangeLayout.Handle(mux, s.ChangeLayout)
}

// NoteLayout must be called for each new layout, so that the time of a process's move is known.
func (s *Requests) NoteLayout() { s.readdressed.lately(s.layout) }
