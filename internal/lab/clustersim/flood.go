package clustersim

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdout/internal/clock"
	"holdout/internal/lab/load"
	"holdout/internal/lab/oracle"
)

// Flooded has no fault. The links between sites carry the minimum rate and have ample room for the usual load, and one client sends more than they carry.
var Flooded Plot = (*world).playFlood

// playFlood demands that no voter is dropped, no leader changes, and some of the flood is served.
func (w *world) playFlood() {
	mbits := oneOf(w.dice, 2, 2, 5, 10, 30, 100)
	size := oneOf(w.dice, 1000, 20_000, 60_000, 60_000, 256<<10, 1<<20)
	connections := oneOf(w.dice, 3, 12, 40)
	thin, values := "", 1 // the one site whose links are limited, or else all; and the values in a command
	if w.oneIn(3) {
		thin = oneOf(w.dice, w.layout.Sites...).Name
	}
	if size == 1<<20 {
		connections, values = 3, oneOf(w.dice, 1, 3)
	}
	heal := w.limitSites(thin, mbits*1e6/8)
	w.stateLinkRate(max(mbits*1e6/12, 2e6/8)) // what the links carry at their worst
	w.demandService("its start")
	w.demandHealth()
	w.run(12 * time.Second) // the lead may yet move for speed
	what := fmt.Sprintf("a flood of %d values of %d bytes on %d connections, to links of %d Mbit/s %s", values, size, connections, mbits, thin)
	w.tracef("schedule", "%s", what)

	leader, term, voters := w.leader, w.leader.seen.log.Voting.Term, w.members().Voters.Sites
	watch := func(length time.Duration) {
		changed := func() bool {
			return w.leader != leader || leader.seen.log.Voting.Term != term || w.members().Voters.Sites != voters
		}
		if w.await(length, changed) {
			w.failWithStatus(Floods, "%s has cost a copy or an election", what)
		}
	}
	w.calmSince.Store(int64(never)) // one entry may take seconds to cross, and the end of a hold comes behind it
	stop := w.flood(connections, values, size)
	length := min(7*time.Second, time.Duration(80/mbits+1)*time.Second) // to bound the bytes that are simulated
	if watch(length); mbits > 2 && w.oneIn(2) {
		w.tracef("schedule", "the links give a third less")
		less := w.limitSites(thin, mbits*1e6/12)
		heal()
		heal = less
	}
	watch(length)
	var served int64
	var ended atomic.Bool
	go func() { served = stop(); ended.Store(true) }()
	for watch(10 * time.Second); !ended.Load(); {
		watch(time.Second)
	}
	w.count("writes of a flood that were served", int(served))
	heal()
	w.recoverAll(what)
}

// flood writes as fast as it is let, from a host of its own, until it is stopped.
func (w *world) flood(connections, values, size int) (stop func() (served int64)) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	var served atomic.Int64
	host, value := w.network.Attach(w.gateways[0].Entry+"/flood"), strings.Repeat("x", size)
	dial := func(g load.Gateway) (net.Conn, error) { return host.Dial(ctx, g.Address) }
	for n := range connections {
		command := []any{"MSET"}
		for v := range values {
			command = append(command, fmt.Sprint("flood:", n%4, ":", v), value)
		}
		client, burst := oracle.NewClient(w.gateways[n%len(w.gateways)], dial), slices.Repeat([][]any{command}, max(1, 40_000/size))
		clients.Go(func() {
			for ctx.Err() == nil {
				if replies, err := client.Pipeline(burst...); err == nil && replies[len(replies)-1] == "OK" {
					served.Add(1)
				} else {
					clock.Sleep(ctx, 100*time.Millisecond)
				}
			}
		})
	}
	return func() int64 {
		cancel()
		clients.Wait()
		return served.Load()
	}
}
