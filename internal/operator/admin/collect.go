package admin

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/keys"
	"holdout/internal/lognode"
	"holdout/internal/operation"
	"holdout/internal/store"
	"holdout/internal/voting"
	"holdout/internal/witness"
)

// askTimeout is how long a process has to answer before it counts as down.
// All are asked at once, so it also bounds a whole collection.
const askTimeout = time.Second

// Ask decodes the status of one process into answer.
func Ask(ctx context.Context, client *operation.Client, p cluster.Process, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return client.Get(ctx, p, "/status", answer)
}

// answers is what the processes said in one collection.
type answers struct {
	up       map[cluster.Process]bool
	logs     map[string]*lognode.Status // by site
	stores   map[cluster.Process]*store.Status
	gateways map[cluster.Process]*gateway.Status
	running  map[cluster.Process]Running
	keys     map[cluster.Process]*keys.Status      // of those that have any
	denials  map[cluster.Process]error             // by those that run, but would not answer this asker
	ailments map[cluster.Process]string            // why a log or a store that is up has no data to serve
	markers  map[cluster.Process]voting.Position   // of the witnesses
	keptOut  map[cluster.Process][]cluster.Process // the logs and witnesses that are, and on whose word of a recovery
}

func newAnswers() answers {
	return answers{
		up:       map[cluster.Process]bool{},
		ailments: map[cluster.Process]string{},
		markers:  map[cluster.Process]voting.Position{},
		keptOut:  map[cluster.Process][]cluster.Process{},
		running:  map[cluster.Process]Running{},
		keys:     map[cluster.Process]*keys.Status{},
		denials:  map[cluster.Process]error{},
		logs:     map[string]*lognode.Status{},
		stores:   map[cluster.Process]*store.Status{},
		gateways: map[cluster.Process]*gateway.Status{},
	}
}

// Collect asks every process and sums up. It cannot fail, and takes a second at
// most: a process that does not answer is part of the result.
func Collect(ctx context.Context, client *operation.Client) Status {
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
			} else if errors.Is(err, operation.ErrDenied) {
				heard.denials[p] = err
			}
		})
	}
	asking.Wait()
	return heard.sumUp(c)
}

func askStatus(ctx context.Context, client *operation.Client, p cluster.Process) (answer any, shared common, err error) {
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
		return new(lognode.Status)
	case cluster.RoleGateway:
		return new(gateway.Status)
	case cluster.RoleStore:
		return new(store.Status)
	}
	return new(witness.Status)
}

func (a answers) add(p cluster.Process, answer any) {
	a.up[p] = true
	switch answer := answer.(type) {
	case *lognode.Status:
		a.logs[p.Place()], a.ailments[p], a.keptOut[p] = answer, answer.Damage, answer.KeptOutBy
	case *store.Status:
		a.stores[p], a.ailments[p] = answer, answer.Problem
	case *gateway.Status:
		a.gateways[p] = answer
	case *witness.Status:
		a.markers[p], a.keptOut[p] = answer.Voting.Marker, answer.KeptOutBy
	}
}
