# An independent test of the new store, cards and limits

[A later check](changed-tests-checked.md) replaces the verdicts here on the tests of flow control, on `newLastTwo`, and on the two that nobody else had checked.

A model that had written none of this code read each change as it landed, and ran it on real processes under faults. The changes were [the files of accounts](accounts-leave-pebble.md),
[folded postings](folded-postings.md), [one table](one-table.md), [the index of statements](index-of-statements.md), saved sums, cheaper returns, [flow control](one-flow-control.md), [card holds](card-holds.md) and [limits](spending-limits.md).
No client got a wrong answer, and no write was lost that the manual promises to keep, except by the first fault below.

## What broke

| the fault | how it was shown | the rule now |
|---|---|---|
| **On a slow disk a forced recovery lost 3.3 s,** where the manual promises 2 to 3. The redo log stood still during each write-back. | The table below | The redo log has a goroutine of its own |
| **An idle store kept every earlier set of write-back lists,** one for each flush and without end. Lists let go of their predecessor only at their first write. | By reading, and then by `TestListsThatStayEmptyDoNotKeepAllTheirPredecessors`. An idle run of 150 s was too short to show it | A successor cuts the chain |
| **For 2 s after a rebuild, a crash left a database that called itself whole and lacked partitions.** A forced recovery would have been offered that, and not the previous one. The rebuild ended when the buffer had reached the copies' index, and the disk runs behind that. Release 1.3.0 has the same code. | A change of timing made `TestACatchUpSurvivesAPowerCutAtAnyStep` fail now and then. `TestARebuildEndsOnlyOnceTheDiskHasReachedItsCopies` failed 5 times of 5. It was not shown on real processes | The saved state says that it is rebuilding until the disk has reached that index. We first let the whole store wait for that, but it then serves 2 s later, which another test forbids |
| **Two stories of [the check](../check/README.md) started release 1.3.0 on converted folders.** CI plays neither. | By reading | A converted store stays on the new release, or is emptied |

The slow disk was a FUSE file system that queues writes at 25 MiB/s, and adds a delay to each sync. One store had it, at the only site. The site was killed during a long pause of its redo log, and recovered without its log.
Each cell is one run, on three busy cores.

| | 1.3.0 | with the files of accounts | with the goroutine |
|---|---|---|---|
| syncs of 10 ms, 1.5 million accounts, 20,000 writes a second: the longest pause; the loss | 0.50 s; 2.10 s | 0.98 s; 2.44 s | |
| syncs of 100 ms, 1 million accounts, 10,000 writes a second | 1.08 s; 2.52 s | 1.36 s; **3.33 s** | 0.36 s; 2.00 s |

A disk that is too slow for the load still loses more, since the store then falls behind its log. That was not measured.

## What held

The clients each owned their accounts, and so knew every answer. They sent transfers, holds, refunds, old ids again, keys and commands of 4,000 legs, and read statements, past balances and the feed.
After each fault the site that it had struck was given the lead, the clients read their data back, and a scrub ran. Most runs ended with `holdout audit`.

| the case | how much |
|---|---|
| A rolling upgrade of three sites from the real 1.3.0, with 3 million accounts and 15,000 writes a second | Once, on `e21d3d58`. It had 30 kills before and during a conversion, and a full disk during another. An old site returned from new ones, and a new one went back on an empty folder |
| Release 1.3.0 started after each of those kills | It ran once, before the folder had changed. It refused 29 times, and changed nothing |
| Kills, pauses, restarts of everything, absences, old and empty disks, moves, full disks, and bad or missing files of any kind | 10 runs of 2 to 6 minutes, each on the newest commit. Four of them had stores of 1.3.0, and two forgot ids after 30 or 40 s |
| Power cuts, by shutting ext4 down on a loop device, during conversions, copies and returns | 95 cuts in two runs beside 1.3.0 |
| The only site crashes under load and loses its log, with 1, 2, 3 or 8 stores | 30 forced recoveries, of which 17 followed power cuts, and two went back behind a conversion. Feed, statements, ids, balances and keys were one prefix of what the clients had been told. At most 2.3 s were lost, but see below |
| The last copy's files of accounts are cut, flipped, exchanged or removed | 8 times, and the store was exact each time. 3 times two copies were damaged in different places |
| Limits, ceilings, UPTO, BY, LATE, DRAWS, refunds by either id, and HOLDS, against a model that was written from their contract | About 610,000 commands in four of those runs. Six clients also raced for the limits of 40 accounts through four failovers, with scripts, expiring holds and a change of day. No sum passed its limit |
| Refunds around the moment when a hold is forgotten, with its id used again, in a MULTI and across restarts | 25,000 commands. No payer got back more than it had paid |
| Stories of the check | `ledger-round-trip` (five sites to one and back, under uneven load), `upgrade-mixed` and `upgrade-at-two`. On the new flow control, `flood`, `sigterm`, `awkward-clients` and `behind-in-outage` |
| The scripts of earlier testers on copies, storage, stores, reports, regrowth and rescue | 35 of 36 held on `e21d3d58` or later, and those on copies again with the saved sums. The other shows the known bug of a stopped witness's seat |

One recovery was first counted as losing 4.17 s. The checker had read its clock after it had mounted the disk again, which can take seconds on starved cores, and not at the cut.
With the clock read at the cut, the same seed and five more recoveries of that kind lost at most 2.0 s. The load's threads share the seed, so those runs did not repeat the scene exactly.

## The tests that were changed

| change | verdict |
|---|---|
| The rollbacks in `TestALoadedClusterRollsForwardBackAndForwardAtEverySize` and in the check left out the stores | **Weaker, and mended.** Stores now go back as the manual says, on an empty folder |
| The upgrade drill leaves its stores on the new release | It has lost no assertion, and the test above covers the way back |
| The waitlist's test goes back to 1.3.0 by a backup | As strict, for what can still be done |
| The guard of the roll awaits more scrubs, and the tests of patches run on both kinds of file | Stricter |
| The tests of the cache and of the write-back table became those of the table and the lists | As strict. One property is gone by design: an overwritten key now takes room until the write-back |
| `newLastTwo` flips its bits at other places | As strict for the case that it names. At the old place the bit sometimes hit the store's own state, which is [the limit of two damaged copies](bug-two-damaged-copies.md) |
| The tests of flow control | Their numeric bounds are kept. **Three went without a replacement:** a shorter queue for clients with short timeouts, one fetch for large reads of the same value, and the feed's rate at the peak |
| `TestAStoreThatIsHopelesslyBehindSlowsNoWrites` and `TestAStoreThatStopsOrRestartsSlowsNoWrites` | **Weaker, by design.** The first now stops its store, which used to work at 5%. The second excuses a second and 5% |
| `TestNoHarmToOneFileOfTheLastSiteCostsMoreThanThatFile` now wants the advice to recover from two statuses, and a test of deadlines repeats a backup by release 1.1.0 that found no lease | Each had failed once in CI. For the first, we think that one status had the log's answer from before its election and the stores' from after it. **That was not reproduced, and nobody else has checked these two changes** |
| The tests of the index, of ids, of expanded entries, of the sources' turns and of the engine | As strict or stricter |

`TestARecoveryGoesBackBehindAConversionAndPartitionsMoveBetweenReleases` is new. It brings into CI a forced recovery through a checkpoint and a redo log of the real 1.3.0, and moves in both directions between the releases.

## What was not tried

- Anything at the peak, or with more than 3 million accounts.
- Patches between a store of 1.3.0 and a converted one, on real processes.
- Limits under RESEND, or across a real midnight.
- Saved sums of more than some minutes of ids and postings, so no hour of postings lapsed.
