package store

import (
	"sort"
	"sync"

	"holdout/internal/voting"
)

const maxMilestones = 4096

// milestones say how far the archive reached at some indexes of the log. A peer
// that has followed the log since an index has all later ids already, and in a
// long copy those are many. The list is only a saving, and is not kept on disk.
type milestones struct {
	mu   sync.Mutex
	list []milestone
}

// milestone says that every id that settled up to index is in a block before end.
type milestone struct {
	index voting.Index
	end   uint64
}

func (m *milestones) add(next milestone) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if n := len(m.list); n == maxMilestones { // the older half loses every other one
		for i := range n / 4 {
			m.list[i] = m.list[2*i+1]
		}
		m.list = append(m.list[:n/4], m.list[n/2:]...)
	}
	m.list = append(m.list, next)
}

// forget must be called before old ids are appended to the archive.
func (m *milestones) forget() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.list = m.list[:0]
}

// after finds the first milestone at or after an index.
func (m *milestones) after(index voting.Index) (milestone, bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if i := sort.Search(len(m.list), func(i int) bool { return m.list[i].index >= index }); i < len(m.list) {
		return m.list[i], true
	}
	return milestone{}, false
}
