package backuptest

import (
	"bytes"
	"fmt"
	"time"

	"holdout/internal/cluster"
	"holdout/internal/engine"
	"holdout/internal/engine/logclock"
	"holdout/internal/format"
	"holdout/internal/logpos"
	"holdout/internal/storage/backupfile"
	"holdout/internal/trail"
)

// Retention is how long a History keeps ids and postings.
const Retention = 20 * time.Second

// A History is a released log that the real executor has made. It is for one goroutine at a time.
type History struct {
	Cluster *cluster.Cluster
	Term    logpos.Term
	Entries []Entry // Entries[i] has the index i

	executor *engine.Executor
}

// An Entry has no data if it is one of the voting core's own.
type Entry struct {
	backupfile.Moment
	Data []byte
}

// Position is the entry's place in the log.
func (e Entry) Position() logpos.Position {
	return logpos.Position{Term: e.Term, Index: e.Index, Mark: e.Mark}
}

// emptyStores have no record of any key. The executor's overlay keeps all that it writes.
type emptyStores struct{}

func (emptyStores) Lookup([]byte) ([]byte, bool) { return nil, true }

// NewHistory returns the log of a new cluster with the sites ash, chi and dal.
func NewHistory() *History {
	c := cluster.Loopback([]string{"ash", "chi", "dal"}, []string{"nyc"}, 1, 1)
	c.Backup = &cluster.Backup{URL: "/memory", Unencrypted: true}
	h := &History{Cluster: c, Entries: make([]Entry, 1), executor: engine.NewExecutor(emptyStores{}, engine.Entry{Format: format.Newest}, Retention, c.HashSecret)}
	h.executor.RaiseRetention(Retention)
	h.Elect(1)
	return h
}

// Last is the newest entry.
func (h *History) Last() Entry { return h.Entries[len(h.Entries)-1] }

// Elect begins a term, with an entry of the voting core's own.
func (h *History) Elect(term logpos.Term) {
	h.Term = term
	h.add(nil, engine.Entry{Times: h.Last().Times, Writes: h.Last().Writes})
}

// SetClocks puts the time of day of later entries ahead of the time that Run is given.
func (h *History) SetClocks(ahead time.Duration) { h.executor.SetSkew(engine.Skew(ahead)) }

// Run adds an entry with some commands, at a time of day.
func (h *History) Run(now time.Time, commands ...string) {
	if last := h.Last().Time; last != 0 {
		h.executor.AddUptime(time.Duration(logclock.TimeOf(now) - last))
	}
	h.executor.Advance(logclock.TimeOf(now))
	for _, line := range commands {
		command, err := engine.Parse(bytes.Fields([]byte(line)))
		if err != nil {
			panic(fmt.Sprintf("%s: %v", line, err))
		}
		h.executor.Run(command)
	}
	h.add(h.executor.Seal())
}

// KeepTrail puts entries of the trail into the log entry that the next Run adds.
func (h *History) KeepTrail(entries ...trail.Entry) { h.executor.KeepTrail(entries) }

func (h *History) add(data []byte, header engine.Entry) {
	at := backupfile.Moment{Format: format.Newest, Term: h.Term, Index: logpos.Index(len(h.Entries)), Mark: logpos.Mark(h.Term), Times: header.Times, Writes: header.Writes}
	h.Entries = append(h.Entries, Entry{at, data})
}

// Released is the history as a log that has released all of it would tell it.
func (h *History) Released() logpos.History {
	var terms logpos.Lineage
	for _, e := range h.Entries[1:] {
		if k, found := terms.Find(e.Term); found {
			terms[k].Last = e.Index
		} else {
			terms = append(terms, logpos.LineageAt(e.Position())...)
		}
	}
	return logpos.History{End: h.Last().Position(), Terms: terms}
}
