package upstream

import (
	"holdout/internal/logpos"
	"sync"
	"sync/atomic"

	"holdout/internal/api/gatewayapi"
)

// Invariant: a gateway never answers from a leader that lacks what it has already answered from. That holds however
// many logs have gone back to old disks. A new era restarts the server, and so begins with nothing answered.
//
// It follows a leader only while that has shown it the entry, or wrote it. And it tells every log, so that one which lacks it does not lead.
// Each read is also held to all that was answered before it.

// answeredPosition is the furthest position that any shard has answered from.
type answeredPosition struct {
	mutex sync.Mutex
	at    logpos.Position
	index atomic.Uint64 // of at
}

func (a *answeredPosition) note(at logpos.Position) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.at.Before(at) {
		a.at = at
		a.index.Store(uint64(at.Index))
	}
}

func (a *answeredPosition) position() logpos.Position {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.at
}

// shows reports whether a log's status proves that it holds a position.
func shows(holds, at logpos.Position) bool {
	return at == logpos.Position{} || logpos.History{End: holds}.Compare(at) == logpos.Contained
}

const whyBehind = gatewayapi.LeaderIsBehind + ", and may be on an old disk"
