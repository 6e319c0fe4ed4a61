package main

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"holdout/internal/lab/topology"
)

const (
	connectionsEach = 4
	// drainTimeout is how long after a trial its last transfers may take.
	drainTimeout = 3 * time.Minute
)

// tuning is one way to drive etcd: at each entry point so many transfers are
// under way, and up to batch of them share a request.
type tuning struct{ batch, clients int }

func (t tuning) String() string { return fmt.Sprintf("%dx%d", t.batch, t.clients) }

type tunings []tuning

var defaultTunings = tunings{{1, 400}, {1, 1200}, {50, 1000}, {200, 3000}, {500, 8000}}

func (ts tunings) String() string {
	return strings.ReplaceAll(strings.Trim(fmt.Sprint([]tuning(ts)), "[]"), " ", ",")
}

func (ts *tunings) Set(list string) error {
	*ts = nil
	for item := range strings.SplitSeq(list, ",") {
		var t tuning
		if _, err := fmt.Sscanf(item, "%dx%d", &t.batch, &t.clients); err != nil || min(t.batch, t.clients) < 1 {
			return fmt.Errorf("%q is not like 200x3000", item)
		}
		*ts = append(*ts, t)
	}
	return nil
}

// tryEtcd runs one trial of each tuning.
func tryEtcd(ctx context.Context, o options, t traffic) (trials []trial, err error) {
	for _, tune := range o.tunings {
		result, err := etcdTrial(ctx, o, t, tune)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", tune, err)
		}
		result.print(t, "etcd")
		trials = append(trials, result)
	}
	return trials, nil
}

// etcdTrial has a new cluster to itself, so that no trial carries another's history.
func etcdTrial(ctx context.Context, o options, t traffic, tune tuning) (trial, error) {
	m, err := startMembers(ctx, filepath.Join(o.dir, "etcd"), o.basePort)
	if err != nil {
		return trial{}, err
	}
	defer m.close()
	leader, err := m.connect(leaderSite, leaderSite)
	if err != nil {
		return trial{}, err
	}
	defer leader.Close()
	b, err := openBank(ctx, leader, o.accounts)
	if err != nil {
		return trial{}, err
	}
	var tellers []*teller
	for _, entry := range topology.Entries() {
		tl := &teller{batch: tune.batch, known: make(versions, o.accounts)}
		hangUp, err := tl.connect(ctx, m, entry)
		defer hangUp()
		if err != nil {
			return trial{}, err
		}
		tellers = append(tellers, tl)
	}
	waits, err := drive(ctx, o, t, b, tellers, tune.clients)
	if err != nil {
		return trial{}, err
	}
	return waits.trial(tune), b.audit(ctx, leader)
}

// connect returns once the members that it will ask have every account.
func (t *teller) connect(ctx context.Context, m *members, entry string) (hangUp func(), err error) {
	var clients []*clientv3.Client
	hangUp = func() {
		for _, c := range clients {
			c.Close()
		}
	}
	nearest := slices.MinFunc(topology.Sites(), func(a, b string) int {
		return cmp.Compare(topology.RoundTrip(entry, a), topology.RoundTrip(entry, b))
	})
	for site, kvs := range map[string]*[]clientv3.KV{nearest: &t.readers, leaderSite: &t.writers} {
		for range connectionsEach {
			c, err := m.connect(entry, site)
			if err != nil {
				return hangUp, err
			}
			clients, *kvs = append(clients, c), append(*kvs, c)
			if _, err := c.Get(ctx, account(0).key()); err != nil {
				return hangUp, err
			}
		}
	}
	return hangUp, nil
}

// tally counts the answers that come while a trial measures. Its waits include
// the later ones too, or a transfer that starves would not show.
type tally struct {
	mu       sync.Mutex
	from, to time.Time
	inTime   []int // by entry point
	waits    []time.Duration
}

func (t *tally) note(entry int, began time.Time) {
	now := time.Now()
	if now.Before(t.from) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waits = append(t.waits, now.Sub(began)); now.Before(t.to) {
		t.inTime[entry]++
	}
}

func (t *tally) trial(tune tuning) trial {
	result := trial{setting: tune.String(), batched: tune.batch > 1}
	for _, answers := range t.inTime {
		rate := float64(answers) / t.to.Sub(t.from).Seconds()
		result.rate, result.byEntry = result.rate+rate, append(result.byEntry, rate)
	}
	if n := len(t.waits); n > 0 {
		slices.Sort(t.waits)
		result.p50, result.p99 = 1000*t.waits[n/2].Seconds(), 1000*t.waits[n*99/100].Seconds()
	}
	return result
}

// drive is a closed loop: a client begins a transfer when its last is answered.
func drive(ctx context.Context, o options, t traffic, b *bank, tellers []*teller, clients int) (*tally, error) {
	from := time.Now().Add(o.warmup)
	answers := &tally{from: from, to: from.Add(o.duration), inTime: make([]int, len(tellers))}
	ctx, cancel := context.WithDeadline(ctx, answers.to.Add(drainTimeout))
	defer cancel()
	var running errgroup.Group
	for entry, tl := range tellers {
		tl.next = func() *transfer {
			if time.Now().After(answers.to) {
				return nil
			}
			return t.next(o.accounts)
		}
		tl.decided = func(tr *transfer, posted bool) {
			b.note(tr, posted)
			answers.note(entry, tr.began)
		}
		running.Go(func() error { return tl.run(ctx, clients) })
	}
	return answers, running.Wait()
}
