# A stalled or restarted store cost more than the paused redo log promised

The pause, this fix and its tests have since [been removed](bug-paused-redo-log-loses-more.md).

**How it showed.** While three or more sites vote, stores write no redo log, and share a checkpoint every 30 s instead.
We ran five sites of three stores as real processes under one client's transfers, destroyed four sites and the fifth one's log at once, and ran `holdout recover`. Two cases broke what the documents say.

| what came before the loss | promised | lost before the fix | lost after it |
|---|---|---|---|
| nothing, and the stores run on | nothing that all stores have | 0 s | not run |
| one store has been frozen for 4 s, and all run on | nothing that all stores have, so at most 4 s | 26 s, in each of two runs | 2.4 s |
| two stores restarted, each across a shared checkpoint, and all crash 25 s later | up to 30 s | 85 s | 15 s, in each of two runs |

With a redo log that never pauses, the frozen store cost 4 s. In every run the transfers that remained were a prefix of the acknowledged ones, and the money added up.

**The cause.** Whether a store needs its redo log was decided by the number of voters alone. But it also needs it to reach the position of a neighbour.

- A store can go back by 2 s in memory. Once a neighbour was further behind, their only common position was the last shared checkpoint.
- A store that restarts can miss a shared checkpoint. It learns that it should cut its segments only after its first batch of entries, and a stop can also come between the flush and the checkpoint. Each miss by any store cost the site another 30 s.
- By reading, a store that has been rebuilt, or has taken over partitions, likewise had no checkpoint of them for up to 30 s.

| option | why or why not |
|---|---|
| Weaken the promise | The loss after restarts would have had no bound to state. Not built |
| Cut the segments from the first entry on | It mends one of the ways to miss a checkpoint, and not the stall. Not built |
| Resume every redo log of a site if any store lags | At overload all stores lag, and would all write twice as much. Not built |
| **Resume the redo logs of the stores that keep up** | The log already has every store's reports, and already sends the word that pauses the redo log. No message or file changes |

**The fix.** The log withdraws that word for 10 s whenever a store of its site has taken over 1 s to apply an entry, has started again, or has gained partitions. A store that is itself lagging stays paused.

**A third case: a bulk load.** A store looks twice a second whether a checkpoint is due. If its write-back table fills faster than that, the next flush can replace the shared one first. With `store_memory` at 16 MiB and 12 MB/s of large values, one store missed two checkpoints in a row, and the recovery lost 64 s. At 3 MB/s it lost 10 s.
A store now keeps its redo log for 10 s after its table has filled twice within a second. The same story then lost 0.5 s. We did not make the writer wait for the checkpoint instead, because that would hold up a store just when it is busiest. The test is `TestAStoreThatFlushesTooOftenForSharedCheckpointsKeepsItsRedoLog`.

**The cost.** Beside a store that is down, and during a move of partitions, a site's stores write what they did before the redo log could pause. We did not measure the peak again.

**What is left.** If two stores lag by different amounts, the one in the middle has no redo log to reach the other. A store that crashes while its redo log is paused is left with its last flush. In both cases the site goes back to the shared checkpoint before that.

**The tests.** `TestAStoreResumesItsRedoLogInTimeToGoBackToAStalledNeighbour` runs real logs and stores in virtual time. `TestTheStoresThatKeepUpWriteRedoLogsWhileANeighbourLags` has each trigger, and overload.

Index: the operator's commands | with redo logs paused, a stalled or restarted store made a recovery give up far more than was promised
