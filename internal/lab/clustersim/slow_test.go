package clustersim

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/gateway"
	"holdout/internal/lab/respclient"
	"holdout/internal/lab/simnet"
	"holdout/internal/lognode"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
	"holdout/internal/process"
	"holdout/internal/store"
	"holdout/internal/witness"
)

// These are the drills `slow` at a small size. In virtual time, only the fault can make a write slow.

const (
	worksAround = "a slow part is worked around"
	// From workedAround after a part became slow, no write may wait over nearUsual longer than the slowest did before.
	workedAround, nearUsual = 3 * time.Second, 50 * time.Millisecond
)

// calmStory runs a plot once chi leads the given sites.
func calmStory(t *testing.T, sites []string, plot func(*world)) {
	replay(t, func(w *world) {
		w.awaitArrangement("chi", len(w.layout.Sites))
		for _, site := range w.layout.Sites {
			if sites != nil && !slices.Contains(sites, site.Name) {
				voters := len(w.leader.seen.log.Voters)
				w.inflict((*world).kill, w.at(site.Name))
				w.awaitArrangement("", voters-1)
			}
		}
		w.awaitArrangement("chi", len(w.leader.seen.log.Voters))
		plot(w)
	}, DemoSeed)
}

// awaitArrangement takes any leader if none is named.
func (w *world) awaitArrangement(leader string, voters int) {
	if !w.await(time.Minute, func() bool {
		return w.wasWritable && (leader == "" || w.leader.Name.Place() == leader) && len(w.leader.seen.log.Voters) == voters && w.settled()
	}) {
		w.failWithStatus(Resumes, "%q does not lead %d sites", leader, voters)
	}
}

// slowestWrites has a client at each gateway write for a while, and gives the longest wait of each. Every write needs a store.
func (w *world) slowestWrites(period time.Duration) []time.Duration {
	ctx, cancel := context.WithCancel(context.Background())
	slowest := make([]time.Duration, len(w.gateways))
	var clients sync.WaitGroup
	for i, g := range w.gateways {
		c := w.connect(g.Entry)
		w.must(c, "PING")
		clients.Go(func() {
			for clock.Sleep(ctx, 10*time.Millisecond) {
				slowest[i] = max(slowest[i], w.timeOf(c, "INCR", fmt.Sprint("cold:", g.Entry, w.now())))
			}
		})
	}
	w.run(period)
	cancel()
	clients.Wait()
	w.tracef("story", "the slowest writes took %v", slowest)
	return slowest
}

// expectWorkaround leaves the fault in force.
func (w *world) expectWorkaround(what string, strike func()) {
	usual := w.slowestWrites(time.Second)
	w.calmSince.Store(int64(never))
	w.tracef("story", "%s", what)
	strike()
	struck := w.now()
	if worst := slices.Max(w.slowestWrites(workedAround - time.Second/2)); worst > 2*time.Second {
		w.fail(worksAround, "%s, and a write waited %v", what, worst)
	}
	w.run(struck + workedAround - w.now())
	for i, wait := range w.slowestWrites(5 * time.Second) {
		if wait > usual[i]+nearUsual {
			w.fail(worksAround, "%s, and a write at %s still took %v, where %v is usual", what, w.gateways[i].Entry, wait, usual[i])
		}
	}
}

// status is what `holdout status` would say.
func (w *world) status() admin.Status {
	for _, n := range w.nodes {
		var status func() any
		switch server := n.Server().(type) {
		case *lognode.Server:
			status = func() any { return server.Status() }
		case *store.Server:
			status = func() any { return server.Status() }
		case *witness.Server:
			status = func() any { return server.Status() }
		case *gateway.Server:
			status = func() any { return server.Status() }
		default:
			continue
		}
		config := process.Config{Layout: cluster.NewLive(w.layout), Self: n.Name, Sockets: w.network.Attach("chi/admin of " + string(n.Name))}
		stop, err := admin.Serve(config, admin.StatusView(config, status), func(*http.ServeMux) {})
		if err != nil {
			w.fail(Crashed, "%v", err)
		}
		defer stop()
	}
	client, operator := adminrpc.NewClient(w.layout), w.network.Attach("chi/operator")
	client.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return operator.Dial(ctx, address) }
	return admin.Collect(context.Background(), client)
}

func (w *world) expectInStatus(check, words string) {
	if status := w.status().String(); !strings.Contains(status, words) {
		w.fail(check, "status does not say %q:\n%s", words, status)
	}
}

func slowLogStory(t *testing.T, sites []string, log cluster.Process, sync time.Duration) {
	calmStory(t, sites, func(w *world) {
		voters := len(w.leader.seen.log.Voters)
		w.expectWorkaround(fmt.Sprintf("each sync of %s takes %v more", log, sync), func() { w.node(log).SlowDisk(sync) })
		w.expectInStatus(worksAround, fmt.Sprintf("The disk of %s takes", log))
		w.node(log).SlowDisk(0)
		w.awaitArrangement("", voters)
	})
}

func TestTheLeadLeavesASlowDisk(t *testing.T) { slowLogStory(t, nil, "chi/log", 500*time.Millisecond) }

func TestTheLeadLeavesADiskThatNeverStalls(t *testing.T) {
	slowLogStory(t, nil, "chi/log", 300*time.Millisecond)
}

// Such a disk would keep its site's vote.
func TestTheLeadLeavesADiskThatIsOnlySluggish(t *testing.T) {
	calmStory(t, nil, func(w *world) {
		w.run(10 * time.Second) // no site is given the lead for speed until it has filled its caches
		w.expectWorkaround("each sync of chi/log takes 200 ms more", func() { w.node("chi/log").SlowDisk(200 * time.Millisecond) })
		w.node("chi/log").SlowDisk(0)
	})
}

func TestWritesPassAFollowersSlowDisk(t *testing.T) {
	slowLogStory(t, nil, "ash/log", 500*time.Millisecond)
}

// Payments could not meet their 2 s with such a disk, so it costs the second copy.
func TestTheLeaderOfTheLastTwoHasASlowDisk(t *testing.T) {
	slowLogStory(t, []string{"chi", "dal"}, "chi/log", 1100*time.Millisecond)
}

func TestTheFollowerOfTheLastTwoHasASlowDisk(t *testing.T) {
	slowLogStory(t, []string{"chi", "dal"}, "dal/log", 1100*time.Millisecond)
}

func TestTheLastTwoKeepTheirVotesWhilePaymentsMeetTheirDeadline(t *testing.T) {
	for _, log := range []cluster.Process{"chi/log", "dal/log"} {
		t.Run(log.Place(), func(t *testing.T) {
			calmStory(t, []string{"chi", "dal"}, func(w *world) {
				w.expectAtMost(0, 0, func() {
					w.node(log).SlowDisk(500 * time.Millisecond)
					w.expectPrompt(8*time.Second, 800)
					w.expectInStatus(worksAround, fmt.Sprintf("The disk of %s takes", log))
					w.node(log).SlowDisk(0)
				})
			})
		})
	}
}

// steadyWrites is about how many expectPrompt sends in a second.
const steadyWrites = 1000

// expectPrompt sends writes at a fixed rate, however late the answers are. None may wait over 2 s from when it was due.
func (w *world) expectPrompt(period time.Duration, valueBytes int) {
	const every = 10 * time.Millisecond
	batches, batch := int(period/every), steadyWrites/int(time.Second/every)/len(w.gateways)
	slowest, began := make([]time.Duration, len(w.gateways)), w.now()
	var clients sync.WaitGroup
	for i, g := range w.gateways {
		conn, err := w.dialCrowd(g)
		if err != nil {
			w.fail(Crashed, "%v", err)
		}
		defer conn.Close()
		clients.Go(func() {
			for n := range batches {
				// Without a payment this would be a bulk load, which goes at the pace of the slowest voter.
				commands := respclient.AppendCommand(nil, "TRANSFER", fmt.Sprint("steady:", g.Entry, n), "nobody", "nobody else", "1")
				for k := range batch { // an entry has only the last write to each key
					commands = respclient.AppendCommand(commands, "SET", fmt.Sprint("steady:", g.Entry, n%100, ":", k), strings.Repeat("x", valueBytes))
				}
				time.Sleep(began + time.Duration(n)*every - w.now())
				_, _ = conn.Write(commands) // its reader notices a failure
			}
		})
		clients.Go(func() {
			for n, in := 0, bufio.NewReader(conn); n < batches*(batch+1); n++ {
				if reply, err := respclient.Skip(in); err != nil || reply != "+OK" && !strings.HasPrefix(reply, "-NOACCOUNT") {
					slowest[i] = never
				}
				slowest[i] = max(slowest[i], w.now()-began-time.Duration(n/(batch+1))*every)
			}
		})
	}
	w.run(period + 2*time.Second)
	clients.Wait()
	if w.tracef("story", "the slowest writes took %v", slowest); slices.Max(slowest) > 2*time.Second {
		w.failWithStatus(worksAround, "the slowest writes at each gateway took %v", slowest)
	}
}

// Such a disk syncs as quickly as any while it has bytes left, and the gateways' windows keep its queue short.
func TestADiskThatCapsTheRateIsWorkedAround(t *testing.T) {
	const valueBytes = 8000 // so that the load fills those windows, as the peak does
	for name, c := range map[string]struct {
		sites []string
		log   cluster.Process
	}{"the leader's": {[]string{"ash", "chi", "dal"}, "chi/log"}, "the only follower's": {[]string{"chi", "dal"}, "dal/log"}} {
		t.Run(name, func(t *testing.T) {
			calmStory(t, c.sites, func(w *world) {
				voters := len(w.leader.seen.log.Voters)
				w.run(10 * time.Second) // the last handover may have left a backlog, for all that the leader knows
				w.calmSince.Store(int64(never))
				w.node(c.log).CapDisk(steadyWrites * valueBytes * 6 / 10)
				w.expectPrompt(6*time.Second, valueBytes)
				w.expectInStatus(worksAround, fmt.Sprintf("The disk of %s takes", c.log))
				w.node(c.log).CapDisk(0)
				w.awaitArrangement("", voters)
			})
		})
	}
}

// starve holds up all that a process sends and receives, for 90 ms in every 100. A second later, its meter shows that.
func (w *world) starve(p cluster.Process) (cure func()) {
	heal := w.network.Impose(simnet.Fault{
		Between:   func(from, to string) bool { return from == string(p) || to == string(p) },
		Resending: func() time.Duration { return max(0, 90*time.Millisecond-w.now()%(100*time.Millisecond)) },
	})
	n := w.node(p)
	time.AfterFunc(time.Second, func() { n.ReportStarvation(75) })
	return func() { heal(); n.ReportStarvation(0) }
}

func starvationStory(t *testing.T, p cluster.Process, leadStays bool) {
	calmStory(t, nil, func(w *world) {
		var cure func()
		w.expectWorkaround(string(p)+" is starved", func() { cure = w.starve(p) })
		if leader := w.leader.Name.Place(); leader == "chi" != leadStays || len(w.leader.seen.log.Voters) != len(w.layout.Sites) {
			w.fail(worksAround, "%s leads %v", leader, w.leader.seen.log.Voters)
		}
		w.expectInStatus(worksAround, string(p)+" cannot run")
		cure()
	})
}

func TestTheLeadLeavesAStarvedLog(t *testing.T)         { starvationStory(t, "chi/log", false) }
func TestTheLeadLeavesAStarvedStore(t *testing.T)       { starvationStory(t, "chi/store-0", false) }
func TestWritesPassAFollowersStarvedStore(t *testing.T) { starvationStory(t, "ash/store-0", true) }

// Every host takes some of its machine's time, and the leader's takes nearly all.
func TestTheLeadOfTheLastTwoLeavesAStarvedLogOnBusyHosts(t *testing.T) {
	calmStory(t, []string{"chi", "dal"}, func(w *world) {
		w.node("chi/log").ReportStarvation(30)
		w.node("dal/log").ReportStarvation(30)
		w.calmSince.Store(int64(never))
		defer w.starve("chi/log")()
		if !w.await(workedAround, func() bool { return w.leader != nil && w.leader.Name.Place() == "dal" }) {
			w.failWithStatus(worksAround, "chi still leads")
		}
	})
}

func TestASiteThatIsStarvedNowAndThenCostsOneHandover(t *testing.T) {
	calmStory(t, nil, func(w *world) {
		w.expectAtMost(1, 0, func() {
			for range 2 {
				w.node("chi/log").ReportStarvation(60)
				w.run(2 * time.Second)
				w.node("chi/log").ReportStarvation(0)
				w.run(8 * time.Second)
			}
		})
		if w.leader.Name.Place() == "chi" {
			w.fail(worksAround, "chi still leads")
		}
	})
}

// The lead moves once to find that out, and may move once more to return to the best site.
func TestALoadThatStarvesEveryLeaderDoesNotChaseTheLead(t *testing.T) {
	calmStory(t, nil, func(w *world) {
		w.expectAtMost(2, 0, func() {
			w.await(30*time.Second, func() bool {
				for _, log := range w.inRole(cluster.RoleLog) {
					if log.ReportStarvation(0); log == w.leader {
						log.ReportStarvation(75)
					}
				}
				return false
			})
		})
	})
}

func (w *world) expectAtMost(leaders, changes int, while func()) {
	before := w.leader.seen.log.Voting
	elections := w.result.Counts["elections"]
	w.calmSince.Store(int64(never))
	while()
	w.awaitArrangement("", len(w.leader.seen.log.Voters))
	if moves, changed := int(w.result.Counts["elections"]-elections), int(w.leader.seen.log.Voting.Changes-before.Changes); moves > leaders || changed > changes {
		w.fail(worksAround, "the leader has changed %d times, and the voting set %d times", moves, changed)
	}
}

// The sites share a disk, which is slow in bursts. It serves some of them twice as fast as the leader.
func TestNothingMovesWhileAllDisksAreSlow(t *testing.T) {
	calmStory(t, nil, func(w *world) {
		w.expectAtMost(0, 0, func() {
			for _, sync := range []time.Duration{600 * time.Millisecond, 0, 300 * time.Millisecond, 0} {
				for i, log := range w.inRole(cluster.RoleLog) {
					if log.SlowDisk(sync); log != w.leader && i != 0 {
						log.SlowDisk(sync / 2)
					}
				}
				w.run(2*time.Second + 10*sync)
			}
		})
	})
}

func TestADiskThatIsSlowNowAndThenCostsOneHandover(t *testing.T) {
	calmStory(t, nil, func(w *world) {
		w.expectAtMost(1, 0, func() {
			for range 5 {
				w.node("chi/log").SlowDisk(500 * time.Millisecond)
				w.run(3 * time.Second)
				w.node("chi/log").SlowDisk(0)
				w.run(3 * time.Second)
			}
		})
	})
}

func TestStatusNamesTheSitesThatAnAbsentWitnessMakesIndispensable(t *testing.T) {
	calmStory(t, []string{"chi", "dal"}, func(w *world) {
		for _, entry := range []string{"den", "lax"} {
			w.inflict((*world).kill, w.at(entry))
			w.await(time.Minute, func() bool { return w.wasWritable && !slices.Contains(w.leader.seen.log.Panel, entry) && w.settled() })
		}
		if status := w.status(); status.CanLose != 1 {
			w.fail(CanLose, "before the last witness stops:\n%v", status)
		}
		w.inflict((*world).kill, []*node{w.node("nyc/gateway")})
		w.run(2 * time.Second)
		stopped := w.inflict((*world).stop, []*node{w.node("nyc/witness")})
		w.run(spacing)
		w.expectInStatus(CanLose, "Losing chi or dal stops writes")
		w.repair(stopped)
		w.repairAll()
		w.demandService("the repairs")
	})
}
