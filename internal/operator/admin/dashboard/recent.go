package dashboard

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/cluster"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

// Each gateway remembers its own last minutes, so that the charts are full when the
// page opens, and yet no process polls another while nobody looks.

const (
	recentPath  = "/recent"
	chartPeriod = 3 * time.Minute // as in assets/charts.js
	sampleEvery = time.Second
)

// sample is one second of one gateway. It has an age and no time, since clocks may differ.
type sample struct {
	Age      time.Duration   `json:"age"`
	Writable bool            `json:"writable"`
	Writes   gatewayapi.Flow `json:"writes"`
	Reads    gatewayapi.Flow `json:"reads"`

	taken time.Time
}

// Remember samples a gateway until ctx ends, and serves the samples to any dashboard.
func Remember(ctx context.Context, mux *http.ServeMux, glance func() gatewayapi.Status) {
	var mu sync.Mutex
	var samples []sample // the latest first
	go func() {
		for ticks := time.Tick(sampleEvery); ctx.Err() == nil; <-ticks {
			s := glance()
			mu.Lock()
			samples = slices.Insert(samples[:min(len(samples), int(chartPeriod/sampleEvery))], 0, sample{0, s.Writable, s.Writes, s.Reads, time.Now()})
			mu.Unlock()
		}
	}()
	mux.HandleFunc("GET "+recentPath, func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		aged := slices.Clone(samples)
		mu.Unlock()
		for i := range aged {
			aged[i].Age = time.Since(aged[i].taken)
		}
		adminrpc.WriteJSON(w, aged)
	})
}

// point is one second of the whole cluster, in the form of a status.
type point struct {
	SecondsAgo float64                  `json:"seconds_ago"`
	Writable   bool                     `json:"writable"`
	Entries    map[string]admin.Traffic `json:"entries"`
}

func recent(ctx context.Context, client *adminrpc.Client) []point {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	return merge(adminrpc.FromAll(client.Cluster.AllGateways(), func(p cluster.Process) (samples []sample, err error) {
		err = client.Get(ctx, p, recentPath, &samples)
		return samples, err
	}))
}

// merge gives a point for each second, the oldest first. It takes each gateway's last
// sample before that second, so that none counts twice or is missed when their ticks drift.
func merge(gateways map[cluster.Process][]sample) []point {
	points := []point{}
	for age := chartPeriod; age > 0; age -= sampleEvery {
		p := point{SecondsAgo: age.Seconds(), Entries: map[string]admin.Traffic{}}
		for name, samples := range gateways {
			if i := slices.IndexFunc(samples, func(s sample) bool { return s.Age >= age }); i >= 0 && samples[i].Age < age+2*sampleEvery {
				s := samples[i]
				p.Writable = p.Writable || s.Writable
				p.Entries[name.Place()] = p.Entries[name.Place()].Plus(admin.Traffic{Writes: s.Writes, Reads: s.Reads})
			}
		}
		if len(p.Entries) > 0 {
			points = append(points, p)
		}
	}
	return points
}
