package former

import "holdout/internal/engine/logclock"

// A restore or a forced recovery gives up acknowledged writes, which their clients must send again. By then the deadline
// of a hold that was captured in time has often passed. If the hold expired, its CAPTURE could never be repeated.
//
// Invariant: after either, no hold expires until an operator resumes expiry. Keys expire as usual.

// EnterEra tells a new executor the number of forced recoveries so far. If the log's
// last entry is of an earlier era, expiry is paused and the postings fork.
func (x *Executor) EnterEra(era uint64) {
	switch {
	case x.beginsLedger && era != 0:
		// That entry names no era. A recovery may have given up postings from after an upgrade which this log had missed.
		x.firstFork, x.lastFork = logclock.ForksAfter(0, 0)
	case x.era != era:
		x.expiryPaused = true
		x.firstFork, x.lastFork = logclock.ForksAfter(x.firstFork, x.lastPosting.Number)
	}
	x.era = era
}

// BeginEra says that no entry has been made since a forced recovery. It pauses expiry where
// EnterEra could not tell, because the log's last entry is from before format.Third.
func (x *Executor) BeginEra() { x.expiryPaused = x.expiryPaused || x.beginsLedger }

// ExpiryPaused reports whether holds outlive their deadlines.
func (x *Executor) ExpiryPaused() bool { return x.expiryPaused }

// ResumeExpiry lets holds expire again, by their original deadlines, and makes refusals final again.
// It also ends an import, for which it must be called between two entries.
func (x *Executor) ResumeExpiry() {
	x.endImporting()
	x.expiryPaused = x.importing
}
