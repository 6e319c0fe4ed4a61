package acceptance

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/demotest"
	"holdout/internal/lab/disks"
	"holdout/internal/operator/admin"
)

var wordSeed = flag.Uint64("word-seed", 1, "the first of the seeds with which status is taken at its word")

// An operator with an old cluster file looks after an ailing cluster. As many sites are lost as status allows,
// and then whatever is called safe to stop is stopped, until nothing is. Payments must go on after each step.
func TestStatusIsTakenAtItsWord(t *testing.T) {
	t.Parallel()
	for i, test := range []struct{ deadWitnesses, fullDisks, stoppedClocks int }{{1, 0, 1}, {0, 1, 1}, {3, 0, 0}} {
		seed := *wordSeed + uint64(i)
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			b := newBeliever(t, seed, test.fullDisks > 0)
			b.suffer(test.deadWitnesses, b.killWitness)
			b.suffer(test.fullDisks, b.fillDisk)
			b.suffer(test.stoppedClocks, b.stopClock)
			b.awaitSettled()
			allowed := b.AwaitStatus("a site to spare", func(s admin.Status) bool { return s.CanLose > 0 }).CanLose
			t.Logf("status says that it can lose %d", allowed)
			for range allowed {
				b.loseSite()
			}
			b.stopAllThatIsSafe()
		})
	}
}

// believer has a demo of three sites, and acts on what it is told about it.
type believer struct {
	*demotest.Demo
	t        *testing.T
	servers  *demo.Demo
	dice     *rand.Rand
	oldFile  string
	entries  []string          // that have no ailment yet
	sites    []string          // that live, in the order in which their loss hurts most
	down     []cluster.Process // killed or stopped
	unseated []cluster.Process // the witnesses that run, but cannot vote
	payments int
}

// With faultyDisks, every call to a disk passes through this process, which the other tests keep busy.
func newBeliever(t *testing.T, seed uint64, faultyDisks bool) *believer {
	b := &believer{Demo: demotest.New(t), t: t, dice: rand.New(rand.NewPCG(seed, 0)), oldFile: filepath.Join(t.TempDir(), "cluster.toml")}
	var err error
	b.servers, err = demo.Start(demo.Options{Dir: b.Dir, BasePort: b.BasePort, Stores: 1, NoDelay: true, FaultyDisks: faultyDisks, Binary: demotest.Binary(t), Notices: t.Output()})
	if errors.Is(err, disks.ErrUnsupported) {
		demotest.CannotRun(t, err.Error())
	}
	must(t, err)
	t.Cleanup(b.servers.Close)
	b.AwaitWhole()
	text, err := os.ReadFile(demo.ClusterFile(b.Dir))
	must(t, err)
	must(t, os.WriteFile(b.oldFile, text, 0o600))

	b.sites, b.entries = []string{"ash", "chi", "dal", "sjc", "sea"}, []string{"nyc", "den", "lax"}
	for range 2 {
		if said, err := demotest.Run(t, "site", "retire", b.draw(&b.sites), "--yes", "--cluster", b.oldFile); err != nil {
			t.Fatalf("retiring a site: %v\n%s", err, said)
		}
	}
	demotest.Await(t, "the demo to follow", func() error {
		if sites := b.Cluster().Sites; len(sites) != len(b.sites) {
			return fmt.Errorf("it has %d sites", len(sites))
		}
		return nil
	})
	b.surely("OPEN", "payer", 1000)
	b.surely("OPEN", "payee", 0)
	return b
}

// draw takes a random name out of a list.
func (b *believer) draw(names *[]string) string {
	i := b.dice.IntN(len(*names))
	name := (*names)[i]
	*names = slices.Delete(*names, i, i+1)
	return name
}

func (b *believer) end(verb string, target string) {
	must(b.t, b.servers.Inject(demo.Fault{Verb: verb, Args: []string{target}}))
	b.down = append(b.down, b.Cluster().ProcessesOf(target)...)
	b.pay()
}

func (b *believer) suffer(times int, ailment func()) {
	for range times {
		b.awaitSettled()
		ailment()
	}
}

func (b *believer) killWitness() { b.end("kill", string(cluster.WitnessAt(b.draw(&b.entries)))) }

func (b *believer) stopClock() {
	entry := b.draw(&b.entries)
	must(b.t, b.servers.Inject(demo.Fault{Verb: "clock", Args: []string{entry}, Rate: new(0.0)}))
	b.unseated = append(b.unseated, cluster.WitnessAt(entry))
	demotest.Await(b.t, "its gateway to notice", func() error {
		var status gatewayapi.Status
		err := admin.Ask(b.t.Context(), b.servers.Operator(), cluster.NthGatewayAt(entry, 0), &status)
		if err == nil && !status.ClockStill {
			err = errors.New("it believes that its clock runs")
		}
		return err
	})
}

func (b *believer) fillDisk() {
	site := b.draw(&b.sites)
	b.sites = append(b.sites, site)
	store := cluster.StoreAt(site, 0)
	b.servers.Disk(store).Set(disks.Crowded)
	demotest.Await(b.t, "the leader to hear that "+string(store)+" is nearly full", func() error {
		_, leader, err := admin.AskLeader(b.t.Context(), b.servers.Operator())
		if err == nil && !leader.Store(store).ShortOfSpace {
			err = errors.New("it has room")
		}
		return err
	})
}

// awaitSettled stands for the 15 s between two failures, on a machine of any speed.
func (b *believer) awaitSettled() {
	b.t.Helper()
	c := b.Cluster()
	demotest.Await(b.t, "the seats to follow the faults", func() error {
		_, leader, err := admin.AskLeader(b.t.Context(), b.servers.Operator())
		if err != nil {
			return err
		}
		for _, place := range c.Places() {
			p := c.VoterAt(c.HostOf(place))
			seated := slices.Contains(leader.Voters, place) || slices.Contains(leader.Panel, place)
			if seated == slices.Contains(slices.Concat(b.down, b.unseated), p) || leader.Voting.Unsettled != "" {
				return fmt.Errorf("the voters are %v, and the panel is %v. %s", leader.Voters, leader.Panel, leader.Voting.Unsettled)
			}
		}
		return nil
	})
}

// loseSite takes the top-ranked of the sites with room, on which the panel and the writes lean most.
func (b *believer) loseSite() {
	site := b.sites[0]
	b.sites = b.sites[1:]
	b.awaitSettled()
	b.end("kill", site)
}

// stopAllThatIsSafe asks about the next process at once, as a script would.
func (b *believer) stopAllThatIsSafe() {
	b.awaitSettled()
	var left []string
	for _, p := range b.Cluster().Processes() {
		if !slices.Contains(b.down, p) {
			left = append(left, string(p))
		}
	}
	for len(left) > 0 {
		p := b.draw(&left)
		args := []string{"safe-to-stop", p, "--cluster", b.oldFile, "--wait", "2s"}
		for _, away := range slices.Concat(b.down, b.unseated) {
			args = append(args, "--ignore", string(away))
		}
		for _, witness := range b.unseated {
			args = append(args, "--ignore", witness.Place()) // its gateway's clock has stopped too
		}
		if said, err := demotest.Run(b.t, args...); err != nil {
			b.t.Logf("%s stays: %s", p, strings.TrimSpace(said))
		} else {
			b.end("stop", p)
		}
	}
	time.Sleep(2 * time.Second) // so that no lease from before the last stop carries the payment
	b.pay()
}

func (b *believer) pay() {
	b.t.Helper()
	b.payments++
	b.surely("TRANSFER", fmt.Sprint("payment-", b.payments), "payer", "payee", 1)
	if got, want := b.surely("BALANCE", "payee"), fmt.Sprint([][]int{{b.payments, 0}}); got != want {
		b.t.Fatalf("the payee has %s, want %s", got, want)
	}
}

// surely sends a command to each gateway that runs in turn, until one answers it.
func (b *believer) surely(command ...any) (reply string) {
	b.t.Helper()
	c := b.Cluster()
	demotest.Await(b.t, fmt.Sprint("an answer to ", command), func() error {
		failures := errors.New("no gateway gave one")
		for _, name := range c.AllGateways() {
			gateway, _ := c.Gateway(name)
			if slices.Contains(b.down, name) {
				continue
			}
			client := redis.NewClient(&redis.Options{Addr: gateway.Client, MaxRetries: -1, ReadTimeout: 3 * time.Second})
			answer, err := client.Do(b.t.Context(), command...).Result()
			if client.Close(); err == nil {
				reply = fmt.Sprint(answer)
				return nil
			}
			failures = errors.Join(failures, fmt.Errorf("%s: %w", name, err))
		}
		return failures
	})
	return reply
}
