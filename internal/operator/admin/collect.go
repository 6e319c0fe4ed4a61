package admin

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"holdout/internal/api/gatewayapi"
	"holdout/internal/api/logapi"
	"holdout/internal/api/storeapi"
	"holdout/internal/api/witnessapi"
	"holdout/internal/auth/certs"
	"holdout/internal/clock"
	"holdout/internal/cluster"
	"holdout/internal/logpos"
	"holdout/internal/net/adminrpc"
	"holdout/internal/trail/recorder"
	"holdout/internal/voting"
)

const (
	// askTimeout is how long a process has to answer before status shows it as down. A request takes three
	// round trips, so a distant process can miss it. No command may go ahead because of that silence.
	askTimeout = time.Second
	// undecidedTimeout replaces it while the answers do not show whether the cluster is writable. Status must end within 2 s.
	undecidedTimeout = 1600 * time.Millisecond
	// Timeout is how long a process has to answer before a command may act as if it were gone.
	Timeout = 3 * time.Second
	// leaderForgotten is a little longer than a gateway goes on believing in a leader that has died.
	leaderForgotten = 600 * time.Millisecond
)

// Ask decodes the status of one process into answer. It is for a caller that waits or refuses if there is none.
func Ask(ctx context.Context, client *adminrpc.Client, p cluster.Process, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	return AskPatiently(ctx, client, p, answer)
}

// AskPatiently is Ask for a caller that draws a conclusion from silence.
func AskPatiently(ctx context.Context, client *adminrpc.Client, p cluster.Process, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	return client.Get(ctx, p, "/status", answer)
}

// answers is what the processes said in one collection.
type answers struct {
	up        map[cluster.Process]bool
	logs      map[string]*logapi.Status // by site
	stores    map[cluster.Process]*storeapi.Status
	gateways  map[cluster.Process]*gatewayapi.Status
	running   map[cluster.Process]Running
	keys      map[cluster.Process]*certs.Status // of those that have any
	trails    map[cluster.Process]recorder.Status
	denials   map[cluster.Process]error           // by those that run, but would not answer this asker
	ailments  map[cluster.Process]string          // why a log or a store that is up has no data to serve
	markers   map[cluster.Process]logpos.Position // of the witnesses
	fenced    map[cluster.Process]bool            // whether a forced recovery silences a log or a witness, of those that say
	mistimed  map[cluster.Process]bool            // stores that may be ahead of their logs only because they answered later: see staysBehind
	ended     map[cluster.Process]bool            // their machines refuse the connection
	late      map[cluster.Role]bool               // the time ran out for a process of these roles
	unheard   []cluster.Process                   // see errNoTime; also those whose names the name server has not spoken of
	lookups   map[cluster.Process]error           // why the names of some were not found
	suspended []cluster.Process                   // the logs and witnesses that wait for a forced recovery

	unconfirmed  bool   // a gateway claims to write through a silent log, and could not be asked again in time
	hiddenLeader string // a site whose log has not answered, although a gateway goes on writing through it
}

func newAnswers() answers {
	return answers{
		up:       map[cluster.Process]bool{},
		fenced:   map[cluster.Process]bool{},
		mistimed: map[cluster.Process]bool{},
		ended:    map[cluster.Process]bool{},
		late:     map[cluster.Role]bool{},
		ailments: map[cluster.Process]string{},
		markers:  map[cluster.Process]logpos.Position{},
		running:  map[cluster.Process]Running{},
		keys:     map[cluster.Process]*certs.Status{},
		trails:   map[cluster.Process]recorder.Status{},
		denials:  map[cluster.Process]error{},
		lookups:  map[cluster.Process]error{},
		logs:     map[string]*logapi.Status{},
		stores:   map[cluster.Process]*storeapi.Status{},
		gateways: map[cluster.Process]*gatewayapi.Status{},
	}
}

// Collect asks every process and sums up. It cannot fail, and gives each a second, or undecidedTimeout:
// a process that does not answer is part of the result.
func Collect(ctx context.Context, client *adminrpc.Client) Status {
	return collect(ctx, client, askTimeout)
}

// CollectPatiently is Collect for a command that acts on the result.
func CollectPatiently(ctx context.Context, client *adminrpc.Client) Status {
	return collect(ctx, client, Timeout)
}

func collect(ctx context.Context, client *adminrpc.Client, limit time.Duration) Status {
	const forSecondQuestion = 300 * time.Millisecond
	c, began := client.Cluster, time.Now()
	whole, cancel := context.WithTimeout(ctx, max(limit+forSecondQuestion, undecidedTimeout))
	defer cancel()
	ctx, stopAsking := context.WithCancel(whole)
	defer stopAsking()
	// The silence of a site ends when its log answers.
	silence, endSilence := map[string]context.Context{}, map[string]context.CancelFunc{}
	for _, site := range c.Sites {
		silence[site.Name], endSilence[site.Name] = context.WithCancel(whole)
	}
	heard := newAnswers()
	var mu sync.Mutex
	defer time.AfterFunc(limit, func() {
		mu.Lock()
		defer mu.Unlock()
		if heard.decisive(c) {
			stopAsking()
		}
	}).Stop()
	var asking sync.WaitGroup
	for _, p := range c.Processes() {
		asking.Go(func() {
			answer, shared, err := askStatus(ctx, client, p)
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				heard.add(p, answer)
				heard.running[p], heard.keys[p], heard.trails[p] = shared.Running, shared.Keys, shared.Trail
			} else if errors.Is(err, adminrpc.ErrDenied) {
				heard.denials[p] = err
			} else if lookup := client.LookupProblem(p); lookup != nil {
				heard.addFailedLookup(p, lookup)
				return
			} else if errors.Is(err, syscall.ECONNREFUSED) {
				heard.ended[p] = true
				return
			} else if errors.Is(err, errNoTime) {
				heard.unheard = append(heard.unheard, p)
				return
			} else {
				heard.late[p.Role()] = heard.late[p.Role()] || time.Since(began) >= limit || ctx.Err() != nil
				return
			}
			if p.Role() == cluster.RoleLog {
				endSilence[p.Place()]()
			}
			for _, store := range heard.aheadOfTheirLog(c, p.Place()) {
				if p != store && p.Role() != cluster.RoleLog {
					continue
				}
				heard.mistimed[store] = true
				if applied := heard.stores[store].Applied.Index; heard.logs[p.Place()].Leader == "" { // a leader will fill a log that is behind
					asking.Go(func() {
						behind := staysBehind(whole, client, p.Place(), applied)
						mu.Lock()
						defer mu.Unlock()
						heard.mistimed[store] = !behind
					})
				}
			}
			if g := heard.gateways[p]; g != nil && g.Writable && silence[g.Leader] != nil {
				asking.Go(func() {
					writes, err := stillWrites(silence[g.Leader], client, p, g.Leader, began)
					mu.Lock()
					defer mu.Unlock()
					if log := cluster.LogAt(g.Leader); writes {
						heard.hiddenLeader = g.Leader
					} else if err != nil && whole.Err() != nil && !heard.up[log] && !heard.ended[log] {
						heard.unconfirmed = true
					}
				})
			}
		})
	}
	asking.Wait()
	mu.Lock()
	defer mu.Unlock()
	return heard.sumUp(c)
}

// decisive reports that some gateway writes through a leader that is known to run, or that all have answered and none claims to.
func (a answers) decisive(c *cluster.Cluster) bool {
	open := false
	for _, p := range c.AllGateways() {
		g := a.gateways[p]
		if g != nil && g.Writable && (a.logs[g.Leader] != nil || g.Leader == a.hiddenLeader) {
			return true
		}
		open = open || g != nil && g.Writable || g == nil && !a.ended[p] && !a.denies(p)
	}
	return !open
}

// mayBeWritable is for answers that show no way to write. It reports that only this asker's lack of time may be to blame.
func (a answers) mayBeWritable(view *logapi.Status) bool {
	return a.unconfirmed || a.late[cluster.RoleGateway] && (view.Writable || a.late[cluster.RoleLog])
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

// aheadOfTheirLog is the stores of a site whose answers have an entry that their log's answer lacks.
func (a answers) aheadOfTheirLog(c *cluster.Cluster, site string) (stores []cluster.Process) {
	for _, p := range c.Stores(site) {
		if log, store := a.logs[site], a.stores[p]; log != nil && store != nil && store.Applied.Index > max(log.Voting.Last.Index, voting.Restored.Index) {
			stores = append(stores, p)
		}
	}
	return stores
}

// staysBehind asks a log again. Only an answer that is given after a store's can show that the log lacks what that store has applied.
func staysBehind(ctx context.Context, client *adminrpc.Client, site string, applied logpos.Index) bool {
	var status logapi.Status
	return AskPatiently(ctx, client, cluster.LogAt(site), &status) == nil && status.Voting.Last.Index < applied
}

// stillWrites tells a leader that is only out of this asker's reach from one that had just died at some moment.
func stillWrites(ctx context.Context, client *adminrpc.Client, gateway cluster.Process, leader string, since time.Time) (bool, error) {
	if !clock.Sleep(ctx, leaderForgotten-time.Since(since)) {
		return false, ctx.Err()
	}
	var status gatewayapi.Status
	err := AskPatiently(ctx, client, gateway, &status)
	return err == nil && status.Writable && status.Leader == leader, err
}

func askStatus(ctx context.Context, client *adminrpc.Client, p cluster.Process) (answer any, shared common, err error) {
	text, err := statusText(ctx, client, p)
	if err != nil {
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
		a.fenced[p] = strings.Contains(answer.Refusal, logapi.MissedRecovery)
		if answer.Suspended {
			a.suspended = append(a.suspended, p)
		}
	case *storeapi.Status:
		a.stores[p], a.ailments[p] = answer, answer.Problem
	case *gatewayapi.Status:
		a.gateways[p] = answer
	case *witnessapi.Status:
		a.markers[p] = answer.Voting.Marker
		if answer.Fenced != nil {
			a.fenced[p] = *answer.Fenced
		}
		if answer.Suspended {
			a.suspended = append(a.suspended, p)
		}
	}
}

// isFenced reports a log or a witness that says itself that a forced recovery keeps it out of the voting.
func (a answers) isFenced(host cluster.Process) bool {
	return a.fenced[host] || slices.Contains(a.suspended, host)
}

// denies reports a process that runs, but would not answer this asker. Nobody is told to start it.
func (a answers) denies(p cluster.Process) bool { return a.denials[p] != nil }

// excused reports a process whose lack of an answer does not show that it is down.
func (a answers) excused(p cluster.Process) bool { return a.denies(p) || slices.Contains(a.unheard, p) }
