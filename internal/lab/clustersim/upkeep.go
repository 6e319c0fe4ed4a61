package clustersim

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/cluster"
	"holdout/internal/cluster/planner"
	"holdout/internal/net/adminrpc"
	"holdout/internal/voting/quorum"
)

// maxStores bounds a site, and so the cost of a run.
const maxStores = 3

// doUpkeep has an operator ask the leader for something, and does not wait for it to be done.
func (w *world) doUpkeep() {
	if w.look(); w.leader == nil {
		return
	}
	site := oneOf(w.dice, w.inRole(cluster.RoleLog)...).Name.Place()
	stores, change := w.layout.Stores(site), planner.Change{Site: site}
	switch n := w.dice.IntN(5); {
	case n == 0:
		ask(w, w.leader, logapi.HandOver, quorum.Host(0))
		w.disturbed = w.now()
		return
	case n == 1 && len(stores) > 1:
		change.Drain = []cluster.Process{oneOf(w.dice, stores...)}
	case n == 2 && len(stores) > 1:
		change.Copies = oneOf(w.dice, 1, 2)
	case len(stores) < maxStores:
		w.endpoints++
		if change.AddStores = []cluster.Endpoint{newEndpoint(w.endpoints)}; w.oneIn(2) {
			change.Drain = []cluster.Process{oneOf(w.dice, stores...)}
		}
	}
	ask(w, w.leader, logapi.ChangeLayout, change)
	w.run(upTo(w.dice, 2*time.Second))
}

// vouchForAll gives the operator's word for each host that has restarted on its own disk.
func (w *world) vouchForAll() {
	for _, n := range w.where(func(n *node) bool { return n.lostAt == 0 }) {
		if core := n.seen.log.Voting; core.Suspect {
			ask(w, n, logapi.Vouch, core.Start)
		} else if n.seen.witness.Suspect {
			ask(w, n, witnessapi.Vouch, n.seen.witness.Start)
		}
	}
}

// vouchForLoners is the operator whom a site needs after a restart on its own disk, if it is a quorum by itself.
func (w *world) vouchForLoners() {
	for _, n := range w.doubtedLoners() {
		if n.lostAt == 0 && !n.seen.vouched {
			n.seen.vouched = true
			ask(w, n, logapi.Vouch, n.seen.log.Voting.Start)
		}
	}
}

func ask[Request, Response any](w *world, n *node, op adminrpc.Operation[Request, Response], request Request) {
	text, _ := json.Marshal(request) // plain data
	w.tracef("schedule", "UPKEEP: asking %s for %s %s", n.Name, op, text)
	server := n.Operations()
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		answer := httptest.NewRecorder()
		server.ServeHTTP(answer, httptest.NewRequestWithContext(ctx, http.MethodPost, "/operations/"+string(op), bytes.NewReader(text)))
		w.tracef("schedule", "%s is answered: %d %.100q", op, answer.Code, answer.Body)
		w.countIf("operations: "+string(op), answer.Code == http.StatusOK)
	}()
}

// enlist starts a store that the layout has gained.
func (w *world) enlist(n *node) {
	n.snapshots = []snapshot{{n.Snapshot(), w.now()}}
	if n.Name.Role() == cluster.RoleStore && w.node(cluster.LogAt(n.Name.Place())).destroyed {
		n.destroyed = true
		return
	}
	n.Start(w.layout)
}
