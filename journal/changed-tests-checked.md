# Are the changed tests as strict as before?

A model that had written none of the changes read the diffs of the tests from `e21d3d58` to the new store and [flow control](one-flow-control.md). It tried each loosened bound at its old value.
A bound that passed ten times was restored. The figures are from the tests' own models and small stores, and not from real processes.

## What is worse than before

| what | before | now | how it was hidden |
|---|---|---|---|
| **The part of a small store's table in which one bad bit keeps a damaged copy from supplying anything.** We flipped a bit at each of 80 places, with the other copy damaged too | 3 places in release 1.3.0. One was at the start, where the store's own state lies | 12 places. Ten were at the start, and cover 7 KB. The likely cause is the manifest of the files of accounts, which is kept there | `newLastTwo` moved its bits. At the old places `TestDamagedCopiesThatWereSetAsideMakeAWhole` fails 5 times of 10, 4 of 12 on `e21d3d58`, and 0 of 12 on 1.3.0 |
| A bulk load under a steady compaction debt of 3, 6 and 12 | 32, 16 and 4 MiB/s | Not slowed up to 6. It gets 4 MiB/s at 7, and 128 KiB/s from 9 on | The test went with the budgets |
| The room for 32 large commands, after they were answered 3 s late | 8 | 18, and then 11 and 6 if those are late too | The test idled for 12 s before it looked |
| What four shards send on trust | 896 KiB | 2 MiB | The test went with the volume |
| A bulk load, in format 9, in the second after a voter's store stops | full speed | a tenth | The test skips that second |
| The same, beside a store that works at a twentieth of its speed | full speed, once that store was hopelessly behind | a twentieth, by design | The test stops the store |
| A parked command's room | freed at once | kept for 0.3 s, by design | |
| The window of a path whose outage begins | kept | 0.7% smaller | The test allowed 25% |

The first is a case of [the known limit of two damaged copies](bug-two-damaged-copies.md), but its expected failure lacked that case, and now has it. In that case both stores refuse to serve.
Large reads of one value also no longer share a fetch while they wait, and no test checks how fast the feed is rendered.

## The verdicts

| test | verdict |
|---|---|
| `TestCompactionDebtSlowsABulkLoadAndNoPayment` | **It had stopped testing the debt.** Its set-up fills the window by hand, and it passed 5 times of 5 with the debt ignored. `TestABulkLoadWaitsUntilTheDebtIsPaid` fails then. `TestAHighCompactionDebtLowersTheRateButNeverToZero` pins the rates |
| `TestPaymentsAreOnTimeAgain…`, `TestUnderOverloadWhatIsAdmitted…`, `TestNothingIsRefusedForAnOutage…`, `TestABurstIntoAThinLink…` | Their bounds and clients are unchanged. Their rig had to change: commands have their true prices, and a pinned window of the same rate stands for the budget |
| The window's tests | Restored: 10 s to open again at 200 ms, 99% of the writes in every 5 s beside reads, a slowdown of 165 ms, and 3 s of idleness. An outage may cost 1% |
| `TestMergingGainsAHostNoLargerShareOfAQueue`, `TestPipelinedStatementsDoNotWaitForEachOther` | Restored: the shares differ by 18 commands at most, and not 60. The statements must have been sent, and not only queued |
| The tests of stopped and slow stores | Their old workloads and their demand of no debt are back for format 8. In format 9 they want 99.5% of the speed, and not 95% |
| `TestADirectReadGivesWhatAnOrdinaryOneDoes` | Unaligned reads again compare the whole buffer |
| `TestACatchUpSurvivesAPowerCutAtAnyStep` | Unchanged, since the store was fixed. It passed ten times |
| `TestOpenHoldsKeepTheirDeadlines…` | As strict. Only release 1.1.0's backup is repeated, and only for want of a lease |
| `TestNoHarmToOneFileOfTheLastSiteCostsMoreThanThatFile` | As strict about data. For a while it excused one wrong advice to recover. `outrunLogs` compared answers that were given at different moments, so an election between them made a log look older than its stores. Status now asks that log again after the store has answered, `TestAnElectionBetweenTwoAnswersIsNoReasonToRecover` covers it, and the excuse is gone |
| The tests of the table, the index, the sources' turns, the upgrades and the engine | As strict or stricter, by reading alone. One property of the write-back table [is gone by design](independent-test-of-the-new-store.md#the-tests-that-were-changed). The audit [checks fewer refunds](card-holds.md#the-audit), in a case that no test had |

## One more, afterwards

`TestAFailedAppendDuringAMoveDamagesNothing` failed once in CI under the race detector, when its store could not be opened again: "resource temporarily unavailable". A store whose disk has failed waits one second for Pebble to close, and then gives up. A real process then exits, which frees Pebble's lock, but a test's store does not.
With 48 such tests on 16 cores, one closing of 368 took over that second, and its goroutines were waiting for a core. That test now waits for the closing. A real store still waits one second. A model that had not written the change read it, and found the test as strict.

`TestEveryTableIsListedWheneverThePowerFails` failed once in the next run of CI: after a power cut, the MANIFEST named a table that was "not listed as it is". It then passed 491 times on busy cores. The test is unchanged.
The list was saved when Pebble synced the directory, but Pebble skips that sync if no table has been created or removed since the last one. So a table that was begun before another's sync, and finished after it, reached the MANIFEST unlisted, and the next start would have adopted it on trust. Release 1.3.0 has this fault too.
`TestATableThatWasBegunBeforeAnothersSync...` makes that order happen with Pebble's own code, and failed each time. The list is now saved before each write to the MANIFEST. Saving it as each table is closed would be simpler, but costs two syncs for every table of a compaction.

`TestAStoreWhoseReadsHangSaysThatItIsNotServing` failed in the run after that. It hung the disk's reads and asked for accounts and keys, but [the table](one-table.md) answers for those without the disk once it is full. So the test passed only if it outran the warming. With a wait for the warming it failed three times of three. It keeps that wait, and now also asks for a record that only the disk has.

We then ran each test of the store by itself, again and again for ten seconds, with 24 threads on two cores. One of 321 failed: `TestALargeValueIsNotReadWhenItExpires` counted the blocks that the warming read, once in about 1,000 runs. Its rig now waits for the warming.

Index: how it is tested | which changed tests were weaker, the bounds that were restored, and what the new store and the windows do worse
