package admin

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/auth/certs"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
)

// askTimeout is how long a process has to answer before it counts as down.
// All are asked at once, so it also bounds a whole collection.
const askTimeout = time.Second

// Ask decodes the status of one process into answer.
func Ask(ctx context.Context, client *adminrpc.Client, p cluster.Process, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return client.Get(ctx, p, "/status", answer)
}

// answers is what the processes said in one collection.
type answers struct {
	up       map[cluster.Process]bool
	logs     map[string]*logapi.Status // by site
	stores   map[cluster.Process]*storeapi.Status
	gateways map[cluster.Process]*gatewayapi.Status
	running  map[cluster.Process]Running
	keys     map[cluster.Process]*certs.Status   // of those that have any
	denials  map[cluster.Process]error           // by those that run, but would not answer this asker
	ailments map[cluster.Process]string          // why a log or a store that is up has no data to serve
	markers  map[cluster.Process]logpos.Position // of the witnesses
	ended    map[cluster.Process]bool            // their machines refuse the connection

	suspended bool // some log or witness waits for a forced recovery
}

func newAnswers() answers {
	return answers{
		up:       map[cluster.Process]bool{},
		ended:    map[cluster.Process]bool{},
		ailments: map[cluster.Process]string{},
		markers:  map[cluster.Process]logpos.Position{},
		running:  map[cluster.Process]Running{},
		keys:     map[cluster.Process]*certs.Status{},
		denials:  map[cluster.Process]error{},
		logs:     map[string]*logapi.Status{},
		stores:   map[cluster.Process]*storeapi.Status{},
		gateways: map[cluster.Process]*gatewayapi.Status{},
	}
}

// Collect asks every process and sums up. It cannot fail, and takes a second at
// most: a process that does not answer is part of the result.
func Collect(ctx context.Context, client *adminrpc.Client) Status {
	c := client.Cluster
	heard := newAnswers()
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range c.Processes() {
		asking.Go(func() {
			answer, shared, err := askStatus(ctx, client, p)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				heard.add(p, answer)
				heard.running[p], heard.keys[p] = shared.Running, shared.Keys
			} else if errors.Is(err, adminrpc.ErrDenied) {
				heard.denials[p] = err
			} else if errors.Is(err, syscall.ECONNREFUSED) {
				heard.ended[p] = true
			}
		})
	}
	asking.Wait()
	return heard.sumUp(c)
}

// discountEnded takes the logs and witnesses that have just died out of a leader's margin. The leader itself waits half a second for them.
func (a answers) discountEnded(c *cluster.Cluster, leader *logapi.Status) {
	in, counted := logapi.InService{Cluster: c, Leader: leader}, leader.Outlook.Voting.Fit
	if leader.Layout != c.Version { // they may only have moved
		return
	}
	if in.Discount(slices.Collect(maps.Keys(a.ended))...); leader.Outlook.Voting.Fit != counted {
		leader.Foresee(c)
	}
}

func askStatus(ctx context.Context, client *adminrpc.Client, p cluster.Process) (answer any, shared common, err error) {
	var text json.RawMessage
	if err := Ask(ctx, client, p, &text); err != nil {
		return nil, shared, err
	}
	answer = BlankStatus(p.Role())
	err = errors.Join(json.Unmarshal(text, answer), json.Unmarshal(text, &shared))
	return answer, shared, err
}

// BlankStatus points to a status of the type that a process with this role gives.
func BlankStatus(role cluster.Role) any {
	switch role {
	case cluster.RoleLog:
		return new(logapi.Status)
	case cluster.RoleGateway:
		return new(gatewayapi.Status)
	case cluster.RoleStore:
		return new(storeapi.Status)
	}
	return new(witnessapi.Status)
}

func (a *answers) add(p cluster.Process, answer any) {
	a.up[p] = true
	switch answer := answer.(type) {
	case *logapi.Status:
		a.logs[p.Place()], a.ailments[p] = answer, answer.Damage
		a.suspended = a.suspended || answer.Suspended
	case *storeapi.Status:
		a.stores[p], a.ailments[p] = answer, answer.Problem
	case *gatewayapi.Status:
		a.gateways[p] = answer
	case *witnessapi.Status:
		a.markers[p] = answer.Voting.Marker
		a.suspended = a.suspended || answer.Suspended
	}
}

// denies reports a process that runs, but would not answer this asker. Nobody is told to start it.
func (a answers) denies(p cluster.Process) bool { return a.denials[p] != nil }
