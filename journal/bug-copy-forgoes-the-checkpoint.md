# A store gave up its intact checkpoint to copy from a damaged peer

**Found by** an independent model testing the fixes for the last copy.

**How it showed.** Of the last two copies, one had a bad bit in an old file, and the other had lost its MANIFEST beside an intact checkpoint. Both stayed down, although the second could have mended itself in a second. Four of the tester's 193 trials of damage ended so.

**Cause.** A store tried its checkpoint only after a survey of its peers had failed. A peer that has not yet met its bad block offers every partition. So the store set its database aside, with its checkpoints, and began a copy that could not finish. Nothing tried the checkpoints of the previous database.

**Fix.** A copy that lacks a source now [reconstructs the previous database](../internal/store/repair/reconstruction.go) from its checkpoints, in the background, if the log can carry on from there.
If that succeeds and the source is still lacking, the store sets the unfinished copy aside and installs the result. A crash on the way leaves the damaged database as the current one, and the store begins again.
A process returns only once, so that a database which is useless for some other reason cannot make it go round in circles.

| option that lost, unbuilt | why |
|---|---|
| try the checkpoint before any peer | The simplest rule. But it reads the whole database first, and where the damage is in a file that the checkpoint shares, it only delays the copy |
| return to the previous database as soon as the copy lacks a source | A source that is only restarting would cost all that had been copied, even if the checkpoint is damaged too |

**Cost.** A copy whose source is away for over a second may read the previous database once, beside its own work.

**Test.** `TestAStoreThatBeganToCopyFromADamagedPeerStillUsesItsCheckpoint`, which now also compares every record.

Index: the last copy | a copy from a peer with unnoticed damage kept a store from mending itself; it now tries the previous database's checkpoints
