# A recovery from stores that crashed apart left transfers half applied

**How it showed.** The last site lost its log's disk, and its stores crashed. [An independent review](bug-recovery-with-stores-ahead.md#the-attempt-to-break-it) recovered with `--accept-torn` from stores that stood 5,152 writes apart. The total of all accounts was off by 1,588.

**Cause.** Each store flushes at its own pace, and kept only the newest value of each record. What lay between two stores' flushes was only in the log.

**Fix.** A store keeps its recent past, and can make its state as of any index in it.

- A **checkpoint** is hard links to what some flush left, tables and ids. A **redo log** has the store's own part of each entry, synced before Pebble is given it.
- Stores tell each other which partitions their disks can give over which ranges of indexes. A checkpoint goes only once there is an index at which the site has every partition, and a later checkpoint gives as much there. So the old holder of a partition that moves keeps it in its past for as long as that is needed.
- `holdout recover` takes the latest such index, by the same function. That is usually later than any flush, since the redo logs are. A store that is not there makes a second database from a checkpoint and the redo log, and checks its term, time and count of writes against the order. Only then are the gateways fenced. The second takes the first's place when the era begins, and the first is kept in `lost-TIME`.
- With no such index the command refuses. `--accept-torn` does nothing any more.

It is in force at every site, since any site can be the last that is left, without notice.
While a neighbour is down, a store keeps eight checkpoints: the oldest four with up to 1 GiB of redo log, for where that neighbour stands, and the newest four, for when it has caught up. A disk that stays too full for writes for 15 s gives all of them up, but not while its log is away.

**Weighed, and not built.**

| design | why not |
|---|---|
| checkpoints at positions that all stores share | All would flush in step, which they take care not to. And it loses writes that every store has flushed since the last one |
| undo records | A read before each write, at every site. The applier never reads |
| no store flushes past what its neighbours have logged | One store that is down would stop the others' flushes, and in the end the site |
| each store logs whole entries | It would lose least, but the traffic and the disk's work grow with the number of stores |
| mending the tear afterwards | A write whose id belongs to the store that is behind leaves no record, and nothing keeps the sum of what `OPEN` created |

**Tests.** `TestTheLastSiteIsKilledUnderLoadAndLosesItsLog` follows the runbook with real processes, and works out every balance from the ids that are left. `TestStoresThatCrashApartWithTheirLogKeepTheTotal` was the expected failure.
`TestStoresThatLosePowerAtAnyMomentComeToOneState` compares every key, account, hold and id with the log, through power cuts and moves. `TestStoresGoForwardFromTheirLastFlush` keeps what only the redo logs have, unless an era gave it up. The rest of internal/store/rewind_test.go has a store that is down for long, damaged files, a full disk, an order whose era never begins, and format 5.

**Cost.** At the peak, with five sites of two stores and three runs each, the stores wrote 149 MB/s in all instead of 64. Their cores (6.8 to 7.1, against 6.6 to 7.5) and the p99 of a write at nyc (70 to 93 ms, against 75 to 264) were within the noise.
Tables that a compaction has replaced stay for a few flushes, or about a minute if little is written. While a neighbour is down, that can come to a second copy of a store's tables. An offer between stores has one more field.

**What is left.** The last two seconds or so of writes, which the stores had only in memory, are lost whole. A site with one store kept no past at first, [which lost up to 30 s](bug-one-store-has-no-redo-log.md). The command refuses in [a few cases](../docs/maintenance.md#the-last-log-is-lost).

**Before the upgrade is finished.** The fix at first waited for format 6, and an independent review met the refusal there. It now begins with the new binary. A store asks for its neighbours' ranges by a flag that 1.0.0 does not heed, and is told them only then.
`TestStoresThatCrashApartComeToOneStateBeforeAnUpgradeIsFinished` and `TestNoPastIsOfferedToTheFirstRelease` show that. The price is a step in a roll-back: 1.0.0 never removes the links, so [the operator does](../docs/upgrades.md#upgrading).
To drop them at every orderly stop was weighed, but stores that are stopped one after another also stand apart. A neighbour that still runs 1.0.0 counts as one that is down.

## The attempt to break it

Its author tried first. With real processes and three stores, under transfers and holds, the last site was killed and its log removed three times in a row, once with a store down for 9 s before:
at 20,000 writes a second, and at 3,000 with `copies = 2`. The total was right all six times. Each lost about two seconds, or all since that store went down where it had the only copy, and the command took 6 to 7 s.
The total was also right after a crash while a store was being added, and after one while a store was being drained.

Reading found one hole: a partition's old holder could hand it on after it had been given its order, to a store that then went back to before it had it. `TestAPartitionThatIsHandedOnDuringARecoveryIsNotLost` shows that it is closed.

An independent review then read the code, and found seven holes. Each test failed before its fix.

| hole | fix | test |
|---|---|---|
| An order was known by its era's number alone. Two attempts get one number within a second, or from a clock that is behind the last era. After an attempt that was given up, a store at index 13 began the next one's era at 20 **without the entries between**, or went back to 7 | an order also names where its era ends, and replaces an earlier one | `TestAnOrderIsVoidIfAnEraOfItsNumberEndsElsewhere` |
| An old log that had all that the stores had flushed was preferred to them, though their redo logs had later writes, which the new era then removed. Of two sites' stores it took those that had flushed more | the command compares what each can reach | `TestAnOldLogIsNotPreferredToWhatTheStoresRedoLogsHave`, `TestOfTwoSitesStoresThoseThatComeFurtherAreChosen` |
| A damaged table that only a checkpoint had took the place of sound data | such files are read first. Those that the database in use shares are not, since that could take hours | `TestAFileThatOnlyACheckpointHasIsReadBeforeTheDataMakesWayForIt`, whose case for ids passed before: opening reads the newest of those |
| Deletions did not free a full disk. The compaction gave up for want of the room that the past held, and was not tried again once that had gone. The open segment stayed until the next entry | both are put right | `TestDeletionsGiveAStoreItsRoomBackOnceItsPastHasGone` |
| A database that was set aside for a rebuild kept its past. On a tight disk that cost the whole database, or the room for the copy | the past goes first, if room is short | `TestThePastOfADatabaseThatIsSetAsideMakesRoomForTheCopy` |
| On a full disk the replay waited for room until the command gave up, after 30 minutes | it fails at once, and says why | `TestGoingBackOnAFullDiskFailsAtOnceAndCanBeTriedAgain` |
| A store could hand a partition on between the plan and the era, to a successor that was about to go back. The author's fix needs one checkpoint with the whole share, which a store that has just gained others lacks. It showed as a refused order, in one of 24 runs of the test of power cuts under the race detector | a store hands nothing on while its log is away | `TestAStoreHandsNothingOnWhileItsLogIsAway` |

In 96 random scenes with power cuts, moves, partitions in two copies, repairs by the scrub and an order that was interrupted, 82 came to exactly a state of the log. The other 14 were refused, each with a repair among its last two faults.
The second hole was also run with real processes, after its fix: a transfer that only the redo logs had was kept.
No file that a checkpoint shares is rewritten: ids are only appended, past the manifest. `TestOnARealDiskNeitherAStageNorTheDataChangesTheOthersFiles` checks the data, the stage and `lost-TIME` on a real disk, also in a copy that has lost its links.
A review of roll-backs found that [a past which 1.0.0 had left behind was taken up again](bug-stale-past.md). Through an election, a move and a rebuild, that release changed no file in `data/past`.
An error of the disk in `data/past`, other than a full one, stops the store as it would anywhere else. The refusals that are left are [a known issue](bug-no-common-position.md).

A second review read those fixes, and found three more holes in the command's choice. Each test failed before its fix.

| hole | fix | test |
|---|---|---|
| **Lost writes.** A site's stores that came further only by their redo logs were passed over without a word, if their log was not started and another site's stores could be used. `--from` gave no warning of them either | it refuses until that log is started or another site is named, and then warns | `TestStoresThatComeFurtherAreNotPassedOverInSilence` |
| **Lost writes.** A log that had not yet heard from its stores was set aside for them if one redo log had more, though together they came less far | it refuses, as it does without that redo log | `TestALogIsNotSetAsideForStoresThatComeLessFar` |
| **Lost writes.** Such a log was also passed over for an older site's, or for its own stores, if that other log was usable | it refuses until they are in touch, or a site is named | `TestALogThatHasYetToHearItsStoresIsNotPassedOver` |

By reading alone: an old log that has no leader releases nothing, so it does not make its stores cut their redo logs. A move waits for the log only until that feeds the store again, and a store that is out of room handed nothing on before either.
The past of a database that is set aside may have an older, sound copy of a damaged block, and goes if room is short. No code reads it there.

A third review read the three fixes in that table, and found no hole. Each new refusal comes before anything is changed, and names a way on.

Index: the operator's commands | a recovery from stores that crashed apart left transfers half applied
