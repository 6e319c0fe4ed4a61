package drill

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"holdout/internal/api/logapi"
	"holdout/internal/cluster"
	"holdout/internal/lab/demo"
	"holdout/internal/lab/oracle"
	"holdout/internal/net/adminrpc"
	"holdout/internal/operator/admin"
)

const (
	pollEvery = 100 * time.Millisecond
	// leaderSilence is how long a leader stays on the page without saying that it leads.
	leaderSilence = 5 * pollEvery
	maxEvents     = 5000
)

// watch asks each site by itself who leads, so that one that is frozen does not
// blur the others' times, and weighs the processes. Read its records after stop.
type watch struct {
	trial   *oracle.Trial
	ctx     context.Context                       // ends with stop
	every   func(period time.Duration, do func()) // until stop
	stop    func()
	watched []cluster.Process

	mu        sync.Mutex
	states    []State
	confirmed time.Duration // when the last state's leader last said so
	events    []Note
	memory    []Memory
}

// startWatch weighs nothing unless it is given a demo's folder.
func startWatch(client *adminrpc.Client, dir string, trial *oracle.Trial) *watch {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	w := &watch{trial: trial, ctx: ctx, states: []State{{}}, stop: func() { cancel(); running.Wait() }}
	w.every = func(period time.Duration, do func()) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(period) {
				do()
			}
		})
	}
	w.addLogs(client)
	w.every(pollEvery, w.missLeader)
	if dir != "" {
		w.every(time.Second, func() { w.weigh(dir) })
	}
	return w
}

// addLogs watches those of a layout that are not watched yet.
func (w *watch) addLogs(client *adminrpc.Client) {
	for _, log := range client.Cluster.Logs() {
		if slices.Contains(w.watched, log) {
			continue
		}
		w.watched = append(w.watched, log)
		var known []logapi.Event
		w.every(pollEvery, func() {
			var status logapi.Status
			if asked := w.trial.Now(); admin.Ask(w.ctx, client, log, &status) == nil {
				w.hear(&status, oracle.Span{From: asked, To: w.trial.Now()}, known)
				known = status.Events
			}
		})
	}
}

func (w *watch) hear(status *logapi.Status, during oracle.Span, known []logapi.Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, term, last := w.trial.Now(), uint64(status.Voting.Term), w.states[len(w.states)-1]
	for _, e := range status.Events {
		same := func(k logapi.Event) bool { return k.Time.Equal(e.Time) && k.Text == e.Text }
		if len(w.events) < maxEvents && !slices.ContainsFunc(known, same) {
			at := now
			if age := time.Since(e.Time); 0 < age && age < leaderSilence { // or else the site's clock is wrong
				at -= age
			}
			w.events = append(w.events, Note{At: at, Text: status.Site + ": " + e.Text})
		}
	}
	if !status.Writable {
		return
	}
	w.trial.Claim(status.Site, term, during)
	if term < last.Term {
		return
	}
	w.confirmed = now
	if status.Site != last.Leader || term != last.Term || status.Voting.Changes != last.Changes {
		w.states = append(w.states, State{At: now, Leader: status.Site, Term: term, Voters: status.Voters, Changes: status.Voting.Changes})
	}
}

func (w *watch) missLeader() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := w.states[len(w.states)-1]; last.Leader != "" && w.trial.Now()-w.confirmed > leaderSilence {
		last.At, last.Leader = w.confirmed, ""
		w.states = append(w.states, last)
	}
}

func (w *watch) weigh(dir string) {
	manifest, err := demo.ReadManifest(dir)
	if err != nil {
		return
	}
	m := Memory{At: w.trial.Now(), DrillBytes: residentBytes(os.Getpid())}
	for _, p := range manifest.Processes {
		if !p.Running {
			continue
		}
		bytes := residentBytes(p.PID)
		if m.TotalBytes += bytes; bytes > m.LargestBytes {
			m.Largest, m.LargestBytes = p.Name, bytes
		}
	}
	w.memory = append(w.memory, m)
}

// residentBytes is 0 for a process that has just ended.
func residentBytes(pid int) int64 {
	statm, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", pid))
	var size, resident int64
	_, _ = fmt.Sscan(string(statm), &size, &resident)
	return resident * int64(os.Getpagesize())
}
