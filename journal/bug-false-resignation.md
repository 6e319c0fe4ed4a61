# A false history's resignation voided every promise

**How it showed.** In an independent check, old disks led a term far beyond the true history's, and resigned it when the cut healed. They were then emptied. The true sites held 78 elections in 67 s, each against a leader that still had its lease.

**Cause.** Sites passed on the highest term that was known to be resigned, and a promise for any term up to that counted for nothing.

**Fix.** A site believes no resignation of a term that it has not reached. Probes repeat the news, so it learns of a true one once it is in that term.

**Test.** `TestAResignationInAnotherHistoryVoidsNoPromise` in `voting`. The case on real processes then held, in one run.

**Cost.** A site that missed a whole term waits out its promise before it stands.

## The attempt to break it

An independent review only read it. A leader's own followers are in its term, so no handover is slowed.
A site that has adopted the false term still believes its resignation, and names it when it asks for votes.

A second review showed that sites and witnesses then voted in spite of their promise, so that two leases could overlap: `TestACandidateFromAnotherHistorysTermCutsNoLeaseShort`, which has a mutant.
Now a voter too believes no resignation of a term that it has not reached. That only keeps more promises, so the Spin model is unchanged. A voter that missed a whole term waits out its promise.
By reading, a host with a running promise now reaches the false term only by following its leader. Both histories then have a leader already.

Index: old disks | the resignation of a false history's leader voided every promise in the true one
