package upgrades

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/format"
	"holdout/internal/lab/demotest"
	"holdout/internal/operator/admin"
)

// misread is what a process logs when it meets something that it cannot decode.
var misread = regexp.MustCompile(`.*(dropp\w+ a frame|malformed|replacement disk|damaged|unreadable).*`)

// Only at two sites and at one do the witnesses vote and keep markers, so the drill, which has four or
// five, sends them none. Here each kind of process runs the new binary beside old ones, and then hands its
// folder back to the old, or starts empty if it is a store that was converted. So a field that is written before the raise is noticed, whoever writes it.
func TestALoadedClusterRollsForwardBackAndForwardAtEverySize(t *testing.T) {
	fromEachRollingRelease(t, rollForwardBackAndForward)
}

func rollForwardBackAndForward(t *testing.T, old string, from format.Version) {
	next := demotest.Binary(t)
	for _, sites := range [][]string{{"ash", "chi", "dal", "sjc", "sea"}, {"ash", "chi"}, {"chi"}} {
		t.Run(fmt.Sprint(len(sites)), func(t *testing.T) {
			t.Parallel()
			installed := filepath.Join(t.TempDir(), "holdout")
			must(t, os.Symlink(old, installed))
			d := demotest.Start(t, "--no-delay", "--stores=1", "--binary", installed)
			living, lost := []string{"ash", "chi", "dal", "sjc", "sea"}, []string(nil)
			for _, site := range []string{"sea", "sjc", "dal", "ash"}[:5-len(sites)] {
				awaitSettled(d, living)
				d.Fault("stop", site)
				living, lost = slices.DeleteFunc(living, func(s string) bool { return s == site }), append(lost, "--ignore="+site)
			}
			awaitSettled(d, sites)
			var all []cluster.Process
			for _, place := range append(slices.Clone(sites), "nyc", "den", "lax") {
				all = append(all, d.Cluster().ProcessesAt(place)...)
			}
			logged := logsOf(t, d, all)
			payments := startPaying(t, d)
			roll := func(binary string) {
				must(t, os.Remove(installed))
				must(t, os.Symlink(binary, installed))
				for _, p := range all {
					converted := binary == old && from < format.Fifth && p.Role() == cluster.RoleStore
					if converted && p.Place() != "ash" { // one site shows the way back, which the last site does not have
						continue
					}
					dir := d.Process(p).Dir
					d.Fault("stop", string(p))
					if converted {
						must(t, os.RemoveAll(dir))
					}
					d.Fault("start", string(p))
					awaitSettled(d, sites)
					payments.awaitMore()
				}
				slices.Reverse(all)
			}
			roll(next)
			slices.Reverse(all) // so that the logs, which were the first to go forward, are the first to go back
			roll(old)
			roll(next)
			finishUpgrade(t, d, lost...)
			awaitFormat(d, format.Newest, all)
			payments.awaitMore()
			payments.audit()
			for p, text := range logsOf(t, d, all) {
				if line := misread.FindString(text[len(logged[p]):]); line != "" {
					t.Errorf("%s: %s", p, line)
				}
			}
		})
	}
}

func awaitSettled(d *demotest.Demo, sites []string) {
	d.AwaitStatus(fmt.Sprint("writes, with ", sites, " voting and their witnesses seated"), func(s admin.Status) bool {
		return s.Writable && len(s.Voters) == len(sites) && s.CanLose == len(sites)-1 && (len(sites) > 2 || len(s.Panel) >= 3)
	})
}

func logsOf(t *testing.T, d *demotest.Demo, processes []cluster.Process) map[cluster.Process]string {
	logs := map[cluster.Process]string{}
	for _, p := range processes {
		text, err := os.ReadFile(d.Process(p).Log)
		must(t, err)
		logs[p] = string(text)
	}
	return logs
}

// payments has a client at each entry point pay 1 again and again, by the safe retry, from an account of its own, and read it back.
type payments struct {
	t       *testing.T
	d       *demotest.Demo
	stop    atomic.Bool
	clients sync.WaitGroup
	paid    map[string]*atomic.Int64
}

func startPaying(t *testing.T, d *demotest.Demo) *payments {
	p := &payments{t: t, d: d, paid: map[string]*atomic.Int64{}}
	expect(t, d, "OPEN shop 0", "1")
	for entry := range d.Manifest().Gateways {
		expect(t, d, "OPEN "+entry+" 0 UNLIMITED", "1")
		client, paid := d.Client(entry), new(atomic.Int64)
		p.paid[entry] = paid
		p.clients.Go(func() {
			for decided := true; t.Context().Err() == nil && !(decided && p.stop.Load()); time.Sleep(5 * time.Millisecond) {
				n := paid.Load() + 1
				balance, err := client.Do(context.Background(), "TRANSFER", fmt.Sprint(entry, n), entry, "shop", 1).Int64()
				if decided = err == nil; decided && balance != -n {
					t.Errorf("payment %d of %s left it with %d", n, entry, balance)
					return
				} else if decided {
					paid.Store(n)
					seen, err := client.Do(context.Background(), "BALANCE", entry).Result()
					if err == nil && fmt.Sprint(seen) != fmt.Sprintf("[[%d 0]]", -n) {
						t.Errorf("after payment %d, %s has %v", n, entry, seen)
						return
					}
					client.Set(context.Background(), entry, n, 20*time.Millisecond) // so that something expires
				}
			}
		})
	}
	t.Cleanup(p.clients.Wait)
	return p
}

func (p *payments) awaitMore() { p.awaitMoreThrough(slices.Collect(maps.Keys(p.paid))...) }

func (p *payments) awaitMoreThrough(entries ...string) {
	for _, entry := range entries {
		paid := p.paid[entry]
		before := paid.Load()
		demotest.Await(p.t, "payments through "+entry, func() error {
			if paid.Load() < before+2 {
				return os.ErrDeadlineExceeded
			}
			return nil
		})
	}
}

func (p *payments) audit() {
	p.stop.Store(true)
	p.clients.Wait()
	var sum int64
	for _, paid := range p.paid {
		sum += paid.Load()
	}
	expect(p.t, p.d, "BALANCE shop", fmt.Sprintf("[[%d 0]]", sum))
}
