package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/lognode"
	"holdout/internal/store"
)

const (
	// askTimeout is how long a process has to answer before it counts as down.
	// All are asked at once, so it also bounds a whole collection.
	askTimeout     = time.Second
	maxAnswerBytes = 4 << 20
)

// client ignores HTTP_PROXY, and keeps no connection to a process that may die.
var client = &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}

// Ask decodes the status of one process into answer.
func Ask(ctx context.Context, c *cluster.Cluster, p cluster.Process, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	address := c.Endpoint(p).Admin
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/status", nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.Header.Get(identityHeader) != identity(c, p) {
		return fmt.Errorf("what answers on %s is not %s of this cluster", address, p)
	}
	return json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(answer)
}

// answers is what the processes said in one collection.
type answers struct {
	up       map[cluster.Process]bool
	logs     map[string]*lognode.Status // by site
	gateways map[string]*gateway.Status // by entry point
	ailments map[cluster.Process]string // why a log or a store that is up has no data to serve
}

// Collect asks every process and sums up. It cannot fail, and takes a second at
// most: a process that does not answer is part of the result.
func Collect(ctx context.Context, c *cluster.Cluster) Status {
	heard := answers{
		up:       map[cluster.Process]bool{},
		ailments: map[cluster.Process]string{},
		logs:     map[string]*lognode.Status{},
		gateways: map[string]*gateway.Status{},
	}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range c.Processes() {
		asking.Go(func() {
			answer := blankAnswer(p.Role())
			if Ask(ctx, c, p, answer) == nil {
				mu.Lock()
				defer mu.Unlock()
				heard.add(p, answer)
			}
		})
	}
	asking.Wait()
	return heard.sumUp(c)
}

func blankAnswer(role cluster.Role) any {
	switch role {
	case cluster.RoleLog:
		return new(lognode.Status)
	case cluster.RoleGateway:
		return new(gateway.Status)
	case cluster.RoleStore:
		return new(store.Status)
	}
	return new(struct{})
}

func (a answers) add(p cluster.Process, answer any) {
	a.up[p] = true
	switch answer := answer.(type) {
	case *lognode.Status:
		a.logs[p.Place()], a.ailments[p] = answer, answer.Damage
	case *store.Status:
		a.ailments[p] = answer.Problem
	case *gateway.Status:
		a.gateways[p.Place()] = answer
	}
}
