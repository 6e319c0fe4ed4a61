package gateway

import (
	"sync"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/voting"
	"holdout/internal/wire"
)

// Invariant: a gateway never answers from a leader that lacks what it has already answered from. That holds however
// many logs have gone back to old disks. A new era restarts the server, and so begins with nothing answered.
//
// It follows a leader only while that has shown it the entry, or wrote it. And it tells every log, so that one which lacks it does not lead.
// A log of release 1.0.0 hears and shows nothing, and gives positions only to reads. Each read is held to all before it.

// answered is the furthest position that any relay has answered from.
type answered struct {
	layout *cluster.Live

	mutex sync.Mutex
	at    voting.Position
}

func (a *answered) note(at voting.Position) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.at.Before(at) {
		a.at = at
	}
}

func (a *answered) position() voting.Position {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.at
}

// dueFrom is the position that a log's word must show. That is none for release 1.0.0, which cannot.
func (a *answered) dueFrom(said *wire.Standing) voting.Position {
	if said.Holds == (voting.Position{}) && a.layout.Current().Format < format.Second {
		return voting.Position{}
	}
	return a.position()
}

// shows reports whether a log's word proves that it holds a position.
func shows(holds, at voting.Position) bool {
	return at == voting.Position{} || holds.Term == at.Term && holds.Mark == at.Mark && holds.Index >= at.Index
}

const whyBehind = LeaderIsBehind + ", and may be on an old disk"
