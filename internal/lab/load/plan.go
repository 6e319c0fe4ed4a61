package load

import (
	"context"
	"math"
	"runtime"
	"slices"
	"time"
)

const (
	// poolRate and pipelineRate are how many requests a second one source is given.
	poolRate     = 20_000
	pipelineRate = 50_000
	// Beyond fewPipelines of a kind at an entry point, each is given up to fullPipelineRate. A pipeline
	// costs a system call and a wake-up every batchEvery, whatever it carries.
	fewPipelines, fullPipelineRate = 4, 125_000
	// easyPoolRate is what a pool is given while there are cores to spare. Each request may have to wake a
	// gateway's thread, and near poolRate the pool's one goroutine then adds a queue of its own to the latencies.
	easyPoolRate = 7_000
	// connectionRate is how many requests a second a pool expects of a connection.
	// That allows for latencies of 200 ms; beyond those, requests wait in the pool.
	connectionRate = 5
)

// client takes a source's requests to the gateways, until the context ends.
type client interface{ run(context.Context) }

// route is the gateways that a source's connections go to.
type route struct {
	own, all []Gateway // those of its entry point; those of every entry point
}

// gateway is where a connection goes after so many moves. During the run it keeps
// to its entry point, so that each one's figures are its own. In overtime it tries
// the others too, since any can tell an id's outcome.
func (s *source) gateway(moves int) Gateway {
	if s.run.overtime(s.run.now()) {
		return s.route.all[moves%len(s.route.all)]
	}
	return s.route.own[moves%len(s.route.own)]
}

// plan shares out the load. Reads and writes go on separate connections unless
// asked otherwise, as they do when they come from separate services.
func (r *run) plan() (clients []client) {
	entries := r.entries
	writes, reads := r.WriteRate/float64(len(entries)), r.ReadRate/float64(len(entries))
	for entry, name := range entries {
		own := slices.DeleteFunc(slices.Clone(r.Gateways), func(g Gateway) bool { return g.Entry != name })
		others := slices.DeleteFunc(slices.Clone(r.Gateways), func(g Gateway) bool { return g.Entry == name })
		route := route{own, slices.Concat(own, others)}
		if r.Mixed {
			clients = append(clients, r.clientsFor(entry, route, writes, reads)...)
		} else {
			clients = append(clients, r.clientsFor(entry, route, writes, 0)...)
			clients = append(clients, r.clientsFor(entry, route, 0, reads)...)
		}
	}
	return clients
}

// clientsFor gives each client a source of its own, and each gateway as many clients as the next.
func (r *run) clientsFor(entry int, route route, writes, reads float64) (clients []client) {
	if writes+reads == 0 {
		return nil
	}
	// A write takes about twice as long as a read, and so needs twice the connections.
	weight := (2*writes + reads) / (2*r.WriteRate + r.ReadRate)
	count := max(math.Ceil((writes+reads)/poolRate), min(math.Ceil((writes+reads)/easyPoolRate), float64(runtime.NumCPU()/4)))
	if r.Pipeline {
		count = max(min(math.Ceil((writes+reads)/pipelineRate), fewPipelines), math.Ceil((writes+reads)/fullPipelineRate))
		if r.Connections > 0 {
			count = max(math.Round(weight*float64(r.Connections)), 1)
		}
	}
	count = math.Ceil(count/float64(len(route.own))) * float64(len(route.own))
	for n := range int(count) {
		s := newSource(r, entry, route, writes/count, reads/count)
		if r.sources = append(r.sources, s); r.Pipeline {
			clients = append(clients, &pipeliner{source: s, moves: n})
		} else {
			clients = append(clients, newPool(s, n, weight/count))
		}
	}
	return clients
}

// awaitDrain returns when every source has finished, or patience has run out. No
// client ends by itself, because another may yet hand it a retry.
func (r *run) awaitDrain() {
	for slices.ContainsFunc(r.sources, (*source).busy) && r.now() < r.end()+r.Grace+r.Patience {
		time.Sleep(nap)
	}
}
