# An old disk revived voters that had been fenced

**How it showed.** Two of the last site's three witnesses fenced it. One then went back to a disk from before the recovery. The old voter led again, and the same money was paid on both sides.

**Cause.** A process heard of an era only from a log of that era. The restored witness voted even with the other witness, or its own gateway, in reach. And `recover` had promised more than one disk could keep.

**Fix.** A witness now asks every peer for its era as it starts, as a log does. A suspect takes no part while a peer names a later one: any peer for a witness; for a log a store, a log or two witnesses. It asks again until they do not, so an abandoned recovery frees it. And [the verdict](bug-false-fence.md) no longer rests on one disk.

**Tests.** `TestAnOldDiskDoesNotReviveFencedVoters`, whose second half is expected to fail, and `TestARestartedLogStaysOutOfAnEraThatOthersHaveLeft`.

**Cost.** A witness dials every process once. A stolen key can keep restarted witnesses out by claiming an era, for as long as the thief is connected; it cannot touch those that run. Old voters that restart after a recovery has begun, and reach those who know of it, need another recovery even if its founder is gone. A start does not wait for the answers, but grants no vote for over a second anyway.

**Still open, and why.** In the case itself, the restored witness reaches nobody who knows. Compare a run with no recovery, in which the site and two witnesses lose power, and the third witness stays away. Every disk and every message is the same in both.
The second must resume by itself, so the first does. We weighed making each restarted witness dispensable in the quorum. That stops the second run too, and still leaves a majority of sites that restart. Switching the old voters off, or giving each machine the new cluster file, closes it.

## The attempt to break it

Not yet made.
