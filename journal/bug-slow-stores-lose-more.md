# A forced recovery lost as much as a slow disk had fallen behind

**Who found it.** An independent model that tried the journal's admitted doubts on the real programs.

**How it showed.** One site made 60 payments a second, while each sync of its store took 500 ms. It then crashed and lost its log. `holdout recover` lost 31 s of payments after a minute of that, and 75 s after 150 s. The manual promised 2 to 3 s, and status had said HEALTHY.

**Cause.** The buffer begins a segment every 250 ms, and the redo log synced each one by itself. So slower syncs added up. Nothing measured the lag, and nothing slowed the writes for it.

**Fix,** in three parts.

| part | what it gains by itself |
|---|---|
| All segments that are due [share one sync](../internal/store/db/redolog.go) | The lag is 2 s and two syncs, and no longer grows |
| A segment is logged after 1 s of the log's time, less two of the last sync. It still stays in memory for 2 s | The lag is about 1 s, or else two syncs. So syncs of a second cost no write a wait |
| Stores report how far a crash would leave them recoverable, and the leader [runs no command](../internal/lognode/sequencer/unlogged.go) while a write of 2.75 s ago is missing there *(format 10)* | The bound holds for any disk |

Each partition counts at the best voter's store that serves it. So one slow site among several delays nobody, and the last site goes at the pace of its slowest store.

The report counts only what a checkpoint leads to. A redo log that was paused for want of room, or has a gap for another reason, thus holds writes back until there is a checkpoint past the gap. The store hurries a flush and that checkpoint.

One client paid about 60 times a second on the real programs, and `strace` delayed the store's syncs for 40 s. Each row is one run, on a busy machine.

| sync | lost | slowest payment |
|---|---|---|
| 500 ms | 0.5 s | 0.07 s |
| 1 s | 0.8 s | 1.3 s |
| 2.5 s | one payment | 7.4 s |
| 6 s | one payment | 21 s |

**Options that we did not take.** None of them was built.

| option | why not |
|---|---|
| The store stops applying entries, and the leader's present rule for lagging stores does the rest | It needs no format. But reads wait for a store that does not apply, and a follower would lose its vote for it |
| Log every entry at once | A store whose log has gone silent keeps its last entries unsealed, so that it can go back to a neighbour without a checkpoint. Going by the log's time keeps 0.75 s of that, since that time stops with the log |
| Count only the time for which writes ran | Writes would never stop for long. But a backlog runs faster than it arrived, so the loss by the clock would have no bound |

**Cost.** With syncs of over about 1.3 s, or a disk that cannot carry the redo log, writes at the last voter stop and go. Reads go on, unless they are behind a write on their connection. A site that becomes the last voter takes no write until its redo logs have caught up.
Of running stores, one that is over 0.75 s ahead of its neighbour now goes back by its checkpoint, where 1.15 s was within its memory.

**A second crash.** We found one more way past the bound by reading. A store that had restarted gave up its redo log beyond the last flush, and wrote it again as the log replayed. A second crash meanwhile, with the loss of the log, went back by up to 30 s.
The store now [keeps that tail](../internal/store/checkpoint/tail.go) for as long as the log sends the same entries. Every flush must end where a run of the redo log does, so until then segments [end only there](../internal/store/mvcc/runends.go). A replay also writes no redo log any more.
We did not build the simpler way, which is to accept a flush within a run. An earlier binary takes such a run for one of a history that was given up.

**What the bound leaves out.** A store that is short of space does not hold the leader back. Only deletions run then, and they must, although the redo log may have been given up for its room.
Nor did the bound hold for a slow store [if the copy that kept up was lost](bug-slow-copy-loses-more.md).

**Tests.** `TestSlowSyncsOfTheRedoLogDoNotAddUp`, `TestAStoreReportsNothingPastAGapInItsRedoLogAndClosesItSoon`, `TestAStoreThatCrashesAgainWhileItReplaysKeepsWhatItHadLogged`, `TestWritesWaitBeforeTheRedoLogsLackThreeSecondsOfThem`, `TestANewLeaderCountsTheAgeOfTheWritesThatItInherits` and `TestEachPartitionIsLoggedAsFarAsTheBestVoterHasIt`.

Index: the last copy | slow syncs made a forced recovery lose 75 s; the redo log now syncs once for all that is due, and writes wait for it
