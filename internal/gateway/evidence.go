package gateway

import (
	"cmp"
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
// A log of release 1.0.0 hears and shows nothing: see sounding.go. Each read is held to all before it.

// answered is the furthest position that any relay has answered from.
type answered struct {
	layout *cluster.Live

	mutex sync.Mutex
	at    voting.Position
	fork  voting.Term // the first in which a leader of release 1.0.0 was found to lack that, or zero
}

func (a *answered) note(at voting.Position) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.at.Before(at) {
		a.at, a.fork = at, 0
	}
}

func (a *answered) position() voting.Position {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.at
}

func (a *answered) noteFork(term voting.Term) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.fork = min(cmp.Or(a.fork, term), term)
}

// forkedBy reports that a leader of this term may be of the history that was found short. That grows, and then no sounding shows it.
func (a *answered) forkedBy(term voting.Term) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.fork != 0 && term >= a.fork
}

// ofFirstRelease goes by a position that any later release gives.
func (a *answered) ofFirstRelease(given voting.Position) bool {
	return given == voting.Position{} && a.layout.Current().Format < format.Second
}

// dueFrom is the position that a log's word must show. That is none for release 1.0.0, which cannot.
func (a *answered) dueFrom(said *wire.Standing) voting.Position {
	if a.ofFirstRelease(said.Holds) {
		return voting.Position{}
	}
	return a.position()
}

// shows reports whether a log's word proves that it holds a position.
func shows(holds, at voting.Position) bool {
	return at == voting.Position{} || holds.Term == at.Term && holds.Mark == at.Mark && holds.Index >= at.Index
}

// Unproven is in the reason of a gateway that follows no leader for want of proof.
const Unproven = "writes that this gateway has seen"

const whyBehind = "lacks " + Unproven + ", and may be on an old disk"
