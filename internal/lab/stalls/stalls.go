// Package stalls measures when a machine keeps a cluster from running. On a real clock a stall rightly
// costs an election, a vote or a wait, so a test allows for those only where it has measured one.
//
// No probe passes through the servers' protocol, locks or queues. So a server that
// runs, but is slow to commit or quick to drop a site, gets no excuse from here.
package stalls

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	probeEvery = 40 * time.Millisecond
	// shortest is what a probe sees of the briefest stall that can cost an election:
	// a promise of 200 ms, less a heartbeat of 60 ms, less probeEvery.
	shortest = 100 * time.Millisecond
)

// Links names the demo's own process, which carries the traffic between all places.
const Links = "the links"

// Stall is a time for which a core, the disk, the links or a process did not respond.
type Stall struct {
	Of       string
	From, To time.Time
}

func (s Stall) String() string {
	return fmt.Sprintf("%s for %v from %s", s.Of, s.To.Sub(s.From).Round(time.Millisecond), s.From.Format("15:04:05.000"))
}

// shared reports that the stall is of something that every process needs. A process's name is place/role.
func (s Stall) shared() bool { return !strings.Contains(s.Of, "/") }

// Record lists stalls in the order of their beginnings.
type Record []Stall

// Except leaves out the processes that a test has held up on purpose.
func (r Record) Except(processes ...string) Record {
	return r.where(func(s Stall) bool { return !slices.Contains(processes, s.Of) })
}

func (r Record) where(keep func(Stall) bool) Record {
	return slices.DeleteFunc(slices.Clone(r), func(s Stall) bool { return !keep(s) })
}

// between is for how long anything stalled between two times. Stalls that overlap count once.
func (r Record) between(from, to time.Time) (total time.Duration) {
	for _, s := range r {
		begin, end := max(s.From.Sub(from), 0), min(s.To.Sub(from), to.Sub(from))
		if end > begin {
			total, from = total+end-begin, from.Add(end)
		}
	}
	return total
}

// Meter probes until it is stopped.
type Meter struct {
	ctx     context.Context
	cancel  func()
	probing sync.WaitGroup
	file    *os.File
	client  http.Client

	mu      sync.Mutex
	ended   Record
	pending map[string]time.Time // when each unanswered probe fell due
}

// Start watches each core that this process may use, and the disk that holds dir.
// Each core has a probe of its own, because the host of a virtual machine can hold up one alone.
func Start(dir string) (*Meter, error) {
	cores, err := usableCores()
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "stall-probe-")
	if err != nil {
		return nil, err
	}
	m := &Meter{file: file, client: http.Client{Transport: new(http.Transport)}, pending: map[string]time.Time{}}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	for _, core := range cores {
		m.probing.Go(func() {
			err := pinTo(core)
			m.repeat(fmt.Sprint("core ", core), func() error { return err })
		})
	}
	m.probing.Go(func() { m.repeat("the disk", m.syncFile) })
	return m, nil
}

// Watch adds a process, by the URL of its admin address. One that is down or starting does not count as stalled.
func (m *Meter) Watch(process, admin string) {
	m.probing.Go(func() { m.repeat(process, func() error { return m.ping(admin) }) })
}

// Record gives the stalls so far, with those that still last.
func (m *Meter) Record() Record {
	m.mu.Lock()
	defer m.mu.Unlock()
	record, now := slices.Clone(m.ended), time.Now()
	for of, due := range m.pending {
		if now.Sub(due) >= shortest {
			record = append(record, Stall{of, due, now})
		}
	}
	slices.SortFunc(record, func(a, b Stall) int { return a.From.Compare(b.From) })
	return record
}

// Stop ends the probes. The record stays.
func (m *Meter) Stop() {
	m.cancel()
	m.probing.Wait()
	m.client.CloseIdleConnections()
	m.file.Close()
	os.Remove(m.file.Name())
}

// repeat counts a late probe only if it and the one before it have both succeeded.
func (m *Meter) repeat(of string, probe func() error) {
	for wasUp := false; m.ctx.Err() == nil; {
		due := time.Now().Add(probeEvery)
		if wasUp {
			m.mu.Lock()
			m.pending[of] = due
			m.mu.Unlock()
		}
		time.Sleep(probeEvery)
		up := probe() == nil
		m.mu.Lock()
		delete(m.pending, of)
		if wasUp && up && time.Since(due) >= shortest {
			m.ended = append(m.ended, Stall{of, due, time.Now()})
		}
		m.mu.Unlock()
		wasUp = up
	}
}

func (m *Meter) syncFile() error {
	if _, err := m.file.WriteAt([]byte{0}, 0); err != nil {
		return err
	}
	return m.file.Sync()
}

// ping sends "OPTIONS *", which Go's HTTP server answers without calling any handler.
func (m *Meter) ping(url string) error {
	request, err := http.NewRequestWithContext(m.ctx, http.MethodOptions, url, nil)
	if err != nil {
		return err
	}
	request.URL.Path = "*"
	response, err := m.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
