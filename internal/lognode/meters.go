package lognode

import (
	"sync"
	"time"

	"holdout/internal/api/histogram"
	"holdout/internal/api/logapi"
	"holdout/internal/lognode/sequencer"
)

// meters records where writes wait. It goes by the process's timers, since a wrong clock must not hide a wait.
type meters struct {
	mu              sync.Mutex
	syncs, releases histogram.Waits
	spent           [sequencer.Activities]time.Duration
	activity        sequencer.Activity
	since           time.Time // zero unless the log leads

	looked time.Time     // when full was last worked out
	worked time.Duration // by then
	full   bool
}

// enter ends the executor's activity, and begins another.
func (m *meters) enter(next sequencer.Activity) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.book()
	m.activity, m.since = next, time.Now()
}

// leave is for the end of a leadership.
func (m *meters) leave() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.book()
	m.since = time.Time{}
}

// book counts the present activity up to now. It needs the lock.
func (m *meters) book() {
	if !m.since.IsZero() {
		spent := time.Since(m.since)
		m.spent[m.activity] += spent
		m.since = m.since.Add(spent)
	}
}

// executorIsFull reports that the executor lately worked for three quarters of the time. Its stages wait for each other, so it never works for all of it.
func (m *meters) executorIsFull() bool {
	const span = 500 * time.Millisecond
	m.mu.Lock()
	defer m.mu.Unlock()
	if passed := time.Since(m.looked); passed >= span {
		m.book()
		worked := m.spent[sequencer.Running] + m.spent[sequencer.AwaitingTables]
		m.full, m.worked, m.looked = worked-m.worked >= passed/4*3, worked, time.Now()
	}
	return m.full
}

func (m *meters) synced(took time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.syncs.Observe(took, 1)
}

func (m *meters) released(after time.Duration) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.releases.Observe(after, 1)
}

func (m *meters) status() logapi.Meters {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.book()
	executor := map[string]float64{}
	for activity := range sequencer.Activities {
		executor[activity.String()] = m.spent[activity].Seconds()
	}
	return logapi.Meters{Executor: executor, Syncs: m.syncs, Releases: m.releases}
}
