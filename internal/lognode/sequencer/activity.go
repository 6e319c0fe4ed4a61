package sequencer

import "slices"

// Activity is what a leader's executor is doing, or what it is waiting for.
type Activity uint8

// Several gates may be shut at once. The first of them in this order counts.
const (
	Running         Activity = iota // only the caller of Step can time that
	Idle                            // no command is waiting
	AwaitingLog                     // the log takes no entry, or no commands
	AwaitingRelease                 // too much has been proposed and is not released
	AwaitingStores                  // the stores that serve have not applied, or not logged, what was proposed long ago, or they ask for a lower rate
	AwaitingTables                  // the log's own tables in memory are behind
	AwaitingLinks                   // a voter's link is full
	AwaitingRecords                 // a store has yet to answer a fetch
	AwaitingTurn                    // the commands are heavy, out of order, behind an entry that is gathering, or waiting for the clocks
	Activities                      // their number
)

// String is the label in status and metrics.
func (a Activity) String() string {
	return [Activities]string{"running", "idle", "log", "release", "stores", "tables", "links", "records", "turn"}[a]
}

// Waiting says why the last Step stopped. It changes nothing.
func (s *Sequencer) Waiting() Activity {
	switch {
	case len(s.queues) == 0:
		return Idle
	case !s.now.Admitted || s.now.Frozen:
		return AwaitingLog
	case s.tooMuchUnreleased():
		return AwaitingRelease
	case s.storesLag() || s.redoLogsLag() || s.outrunsStores():
		return AwaitingStores
	case s.awaitedResident:
		return AwaitingTables
	case s.now.Congested:
		return AwaitingLinks
	case slices.ContainsFunc(s.queues, (*queue).awaitsRecords):
		return AwaitingRecords
	}
	return AwaitingTurn
}

func (s *Sequencer) tooMuchUnreleased() bool {
	return s.unreleasedBytes >= s.limits.UnreleasedBytes || len(s.unreleased) >= s.limits.UnreleasedEntries
}

// awaitsRecords leaves out sweeps, for which no client waits.
func (q *queue) awaitsRecords() bool {
	return q.sweep == nil && (len(q.parked) > 0 && !q.parked[0].needsProof || len(q.jobs) > 0 && q.jobs[0].awaited > 0)
}
