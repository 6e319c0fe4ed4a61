# A store gives up its intact checkpoint to copy from a damaged peer

**Found by** an independent model testing the fixes for the last copy. The bug is open.

**How it showed.** Of the last two copies, one had a bad bit in an old file, and the other had lost its MANIFEST beside an intact checkpoint. Both stayed down, although the second could have mended itself in a second. Four of the tester's 193 trials of damage ended so.

**Cause.** A store tries its checkpoint only after a survey of its peers has failed. A peer that has not yet met its bad block offers every partition. So the store sets its database aside, with its checkpoints, and begins a copy that cannot finish. Nothing tries the checkpoints of the previous database.

**Options, of which none has been built.**

| option | |
|---|---|
| try the checkpoint before any peer | The simplest rule. But it reads the whole database first, and where the damage is in a file that the checkpoint shares, it only delays the copy |
| return to the previous database when the copy lacks a source | `returnToPrevious` exists. But a source that is only restarting would cost all that had been copied |
| reconstruct from the previous database's checkpoint, beside the copy | It loses nothing, and is the likeliest fix. `checkpoint.DraftReconstruction` must first learn to read from there |

**Test.** `TestAStoreThatBeganToCopyFromADamagedPeerStillUsesItsCheckpoint` is expected to fail while the peer runs, and passes with the peer down.

Index: the last copy | a copy from a peer with unnoticed damage keeps a store from mending itself
