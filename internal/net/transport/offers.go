package transport

import (
	"bytes"
	"context"
	"sync"

	"holdout/internal/clock"
	"holdout/internal/cluster"
)

// A process that has just started may have missed the retirement of the very log that offers it a layout, whose
// key may be in the wrong hands by now. So for a moment it waits for a second opinion. It cannot
// insist on one: the last site has none, and no process can tell that from a thief beside a cut.

// offers is what the logs have said of the layout since this process started.
type offers struct {
	window context.Context // ends when it no longer waits
	close  context.CancelFunc

	mu       sync.Mutex
	versions map[cluster.Process]uint64
	layouts  map[cluster.Process][]byte
}

// note takes a log's version, and its layout if it has sent that.
func (o *offers) note(from cluster.Process, version uint64, layout []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.window.Err() != nil {
		o.versions, o.layouts = nil, nil
	} else if from.Role() == cluster.RoleLog {
		o.versions[from], o.layouts[from] = version, layout
	}
}

// seconded reports that another log has offered the same layout, or that most others know of none later than own.
func (o *offers) seconded(self, from cluster.Process, layout []byte, own *cluster.Cluster) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	for log, theirs := range o.layouts {
		if log != from && bytes.Equal(theirs, layout) {
			return true
		}
	}
	others, content := 0, 0
	for _, log := range own.Logs() {
		if log != from && log != self {
			if version, said := o.versions[log]; said && version <= own.Version {
				content++
			}
			others++
		}
	}
	return others == 0 || 2*content > others
}

// awaitSecondOpinion returns once a layout has been seconded, or the wait for that is over.
func (n *Network) awaitSecondOpinion(from cluster.Process, layout []byte) {
	for {
		own := n.layout.Current()
		if own.Gone(from) || n.offers.seconded(n.self, from, layout, own) || !clock.Sleep(n.offers.window, n.timing.redial/10) {
			return
		}
	}
}
