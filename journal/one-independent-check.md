# One independent check instead of two

## The problem

The project had two checkers that were written from the documents alone. `outsider/` had 75 stories in 7,000 lines, and [check/](../check/README.md) had 67.
Each had its own RESP client, load, Porcupine model and harness for the demo. New features went only into `check/`, so the outsider knew nothing of the ledger or of local reads.
A whole run of it took three and a half hours, and CI played four of its stories.

| option | verdict |
|---|---|
| Keep both | Every change to a command or a message has to be made twice, and in practice it was not. |
| Keep the outsider | It cannot judge a saved record again, and it does not report against the numbered promises. |
| Keep `check/`, and port what only the outsider covers | Chosen. The ports take about 1,100 lines, because they use the load and the judge that are there. |

[independent-check.md](independent-check.md) has what the outsider found. Its source is at commit 8506e0a3.

## What covers each story now

A name in **bold** is a story that was added to `check/` for this purpose. Other plain names are older stories of `check/`.
Names with a slash are drills. Tests are in `internal/lab/acceptance` unless the table names another package.

| story | what it did | what covers it |
|---|---|---|
| `countdown` | five sites to one, and the dropped sites as a false majority | `leaders-die`, `followers-die`, `majority-lost`; `massacre/false-majority`; `TestDroppedSitesNeverTakeOver` |
| `majorities` | 5 to 2 and 3 to 1 at once, and a split of four | `majority-lost`, `split`, `power-cut`; `massacre/*` |
| `disks` | old and empty disks, and then that site as the only source | `old-at-five`, `empty-at-five`, `ledger-round-trip` |
| `amnesia` | the link between two quorums, and then the last site, on an old disk | `old-only-link`, `old-at-last` |
| `witnesses` | a split of two around a witness that forgets; no witnesses | `split`, `old-at-two`, `empty-at-two`, `old-higher-of-two`, `no-witness`; clustersim's `TestSchedules` combines splits with old disks |
| `clocks` | a stranded leader whose clock errs by 500 ms | `drift`; `clocks/step`, `clocks/drift` |
| `frozen` | a stranded leader whose clock stands still | `frozen-leader`; `clocks/frozen`, `clocks/frozen-of-2`; clustersim's `TestSchedules` at every size |
| `wild5`, `wild3`, `wild2` | clocks at any rate, with cuts and an old disk | clustersim's `TestSchedules` and `TestWrongClocks`; `clock-races`, `clock-stops`, `clock-of-two` |
| `scripts5`, `scripts3` | scripts under those faults, and under lasting ones | clustersim's clients send scripts in every schedule, and so does the load of every story |
| `jumps` | the leader's clock, and then the last site's, a day ahead | `clock-steps`, `clock-of-last`; `TestOneWrongClockExpiresNothing` |
| `hasty` | the last site's clock races beside one entry point | **`ids-outlast-outages`** |
| `retention` | outages that are longer than `id_retention` | **`ids-outlast-outages`**; `clock-races`; `TestTheRetentionRisesOnOneFileFallsOnAllAndOutlivesARestore` |
| `distant` | slow links while holds expire | **`slow-links`** |
| `links` | a few bad links at a time | `random-fast`, `flap`; `chaos/brief`, `split/one-way` |
| `storm`, `tempest` | quick kills and pauses, with clients that retry | `random-fast`, `ledger-random`; clustersim's `TestSchedules` |
| `thin` | a storm at two sites; then the last site's store is emptied | clustersim's `TestSchedules`; `empty-at-last` |
| `lasting5`, `lasting4`, `lasting3`, `lasting2`, `margin` | lasting faults, and then as many losses as status allows | clustersim's `TestLastingFaults`; `grey/*`; `bad-link`, `cut-at-two` |
| `choke5`, `choke4`, `choke3`, `choke2` | the leader's links are too thin | `laggard/leader-of-5`, `-of-4`, `-of-3` and `-of-2`, `laggard/one-by-one-of-2`, `laggard/leader`, `laggard/leader-to-clients` |
| `glut5`, `glut2` | a flood on links of 30 Mbit/s | `flood`; `storm/links-of-5`, `storm/links-of-2`; clustersim's `TestFloods` |
| `crush` | an entry point on thin links; clients that give up | **`thin-entry`**; `storm/ordinary`; `commands`, `behind-in-outage` |
| `stutter` | stores that keep pausing | clustersim's `TestStalls`; `machine/leader` |
| `siblings` | three gateways at an entry point, with Sentinel | `TestSentinelClientsFindAnotherGateway`, `TestGatewaysAreAddedAndRemovedUnderLoad`; `commands` |
| `damage` | flipped bits; a store down at every site | `disks/flipped-bits`, `machine/every-site`; `TestAStoreOfTheLeadersSiteReturnsWithFlippedBits` |
| `lasttwo`, `cramped` | a store is down at one of two sites while the logs turn over | `machine/last-two`, `machine/full-log` |
| `spare` | a dead store is rebuilt on its neighbour | `growth`; `machine/hot-spare`; clustersim's `TestSchedules` |
| `brimful` | full disks | `full-disks`; `disks/full` |
| `seizure` | disks that hang or fail | `disks/stalled`, `disks/failing-sync` |
| `blackout` | power cuts on real file systems | **`power-cut-ext4`**; clustersim's `TestSchedules` |
| `moves`, `bedlam` | faults and old disks amid moves and random orders | `growth/chaos`, `growth/kills`; clustersim's `TestReshaping` and `TestReshapingLosses` |
| `lastmoves` | the last site moves its only copy, and loses one of two | **`moves-at-last`**; `growth/two-copies` |
| `relay` | the last site is retired as its successor is added | **`moves-at-last`**; `growth`; clustersim's `TestReshaping` |
| `turnover` | most places are replaced, and the retired ones return | `growth`; `growth/burnt`. Only in `TestBurntPlacesAreReplaced` and votingsim's `retired_host_never_returns` does a retired host return |
| `planned` | drains and restarts with no error; a drained site on an old disk | `maintenance`; `maintenance/*`; **`safe-to-stop-weakened`** |
| `brink`, `jigsaw` | `safe-to-stop` in a weakened cluster | **`safe-to-stop-weakened`**; `cut-at-two` |
| `vouching` | vouching after a power cut at three sites and at two | **`vouching`**; `TestVouchForARestartedVoter` |
| `recovery` | the old voters return after a forced recovery | `recovery`, `recovery-behind`, `old-after-recovery`; `TestForcedRecoveryAndTheReturnOfTheOldVoters` |
| `finish`, `abandon` | an interrupted recovery is finished, or abandoned | `TestAnInterruptedRecoveryCostsNoLaterWrite`, `TestARecoveryThatNeverBeganCanBeAbandoned` |
| `outrank` | an interrupted recovery is outranked by another | **`recovery-outranked`** |
| `rivals` | two recoveries that never heard of each other | `TestTheLaterOfTwoRecoveriesPrevails` |
| `twice` | the first voters return two recoveries later | **`recovery-twice`** |
| `secondtry` | the chosen site dies, and a survivor takes back what it set aside | **`recovery-second-try`** |
| `hearsay` | the survivors' cluster file is ahead of their logs | **`recovery-newer-file`** |
| `hollow` | the chosen site has lost a store | **`recovery-missing-store`** |
| `reprieve` | the voters return while the operator reads the warning | **`recovery-called-off`** |
| `backups` | backups amid moves and faults, without a leader, and damaged | **`backup-amid-faults`**; `backup`, `empty-backup`; `TestBackupRestoreAndScrub` |
| `revival` | a restored cluster is reduced to a site that was emptied | **`backup-amid-faults`** |
| `homestead` | a restore by hand into a cluster of another shape | **`restore-by-hand`** |
| `forgery` | a wrong copy with right checksums | `TestBackupRestoreAndScrub`, `TestADisputedPartitionIsRefusedUntilAnOperatorChooses` |
| `keys` | logins and roles at every address; new keys amid faults | `secure`, **`keys-amid-faults`**; `TestEveryDoor`, `TestKeysAreReplacedUnderLoad` |
| `rolling` | a rolling upgrade, there and back | `upgrade-at-five`; `upgrade/there-and-back` |
| `mingled` | two releases side by side in a storm | **`upgrade-mixed`** |
| `commands` | transcripts, size limits, malformed input, clients that never read | **`transcripts`**, with the same three files; `full-gateway`; `neighbour/crowds` |
| `costs` | reads at a key's deadline; costs that show only once values are read | **`transcripts`**; `near-deadlines`; `TestAnIdleClusterShowsNoExpiredKey` |
| `operator` | the demo's flags, faults and signals, and an operator's mistakes | `TestProcessFaults`, `TestLinkFaults`, `TestClockStepsAddUpAndLast`, `TestStatus`, `TestMistakesAreRefusedAndHarmNothing`, `TestNoProcessOutlivesTheDemo`; **`transcripts`** has the mistyped faults |
| `rush`, `squall`, `ebb`, `surge`, `stampede` | short mixes of the faults above, to be played beside the peak load | the drills `chaos/brief`, `afternoon/mixed`, `laggard/leader-of-5`, `growth/chaos` and `clocks/frozen`, with `--writes 150000 --reads 600000` |

## What is weaker now

- **CI plays none of the ported stories.** It played the outsider's `vouching`, `secondtry`, `reprieve` and `commands`. Their nearest tests in CI are `TestVouchForARestartedVoter`, `TestTheLaterOfTwoRecoveriesPrevails`,
  `TestAnOperatorVouchesForTheStartThatWasShown` and `TestNoRecoveryIsForcedWhileOnlyAGatewayHearsALeader` in `operator/maintenance`, the engine's stories, and `lab/differential`. None of those takes back data that a recovery set aside.
- The outsider chose its victims by the seed. Most ports name them, so another seed varies only their load.
- The outsider could play every story with TLS. Now only `keys-amid-faults` has the recorded load on TLS.
- Where the table names only clustersim for a combination of faults, that combination no longer runs on real processes.
- Three of its clients have no twin in `check/`: pipelines of light and heavy commands on one key, rival retries of one id with nearly the same arguments, and races of RENAME, COPY and SETRANGE.
  `TestOrderSurvivesDeferralsAndFailovers` and `TestARetryJoinsItsOriginal` in `gateway`, and `lab/differential`, cover them without a real cluster under faults.
- `stutter` demanded that a paused store add at most 100 ms to the median of the worst latencies. Tests in virtual time hold the hedging to its timings now.
- The key transcript was checked against a real `redis-server` in every run. It has not changed since, and `lab/differential` still compares the commands with Redis.

## Regions and continuous backups

`check/` had no story for either. Five stories now play the loss of regions and of the last twins, against the new promises G1 to G6, and `backup-continuous` plays R1 to R6.
The drills already had the schedules for regions. What the stories add is the recorded history, and a judge that shares no code with the servers.
"Can lose" is judged in two ways. Each story records how many regions can truly be lost, and no status that is sampled 3 s or more after a loss may claim more. And each loss that status allowed must be survived.

## The first run

The new stories were played with seed 1, two at a time on two cores. That is less than the 1.5 cores each that the check asks for.

| stories | result |
|---|---|
| 17 of the 18 ports, `twins-machines`, `twins-together` and `backup-continuous` | They held. No machine of the last region cost a pause of over 0.9 s. |
| `recovery-outranked` | The first port was wrong in two ways. It did not record its own kill of the chosen site, and it expected the old voters to elect a leader, which the outsider did not demand. Once corrected, it held. |
| `regions-to-east` | G1 and G6 held, and no answer was wrong. **D47 was broken once:** `holdout status` took 3.1 s, on full cores, while the recorder itself stalled for 0.36 s. It has not been played again. |
| `regions-to-central`, `regions-to-west` | These two were played later, one at a time on the same cores. They held, with pauses of at most 0.8 s. |

`safe-to-stop-weakened` was allowed only one stop, so it mostly shows that the answer is no.

## A second reading

A model that wrote neither checker compared them. It read the outsider's list of stories and the comments on all of them, but the bodies of only about seven. On the other side it read most of the ports and all of `stories.go`, and the descriptions of the drills. It played no story.

All 75 stories have a row, and the tests, stories and drills that it looked up exist. **It found no kind of fault that is now untested, but some combinations are lost.** These come on top of [the list above](#what-is-weaker-now), and none was ported.

| story | what no longer runs in that form |
|---|---|
| `turnover` | Retired sites and a retired entry point ran on their old disks beside a recorded load. Now one retired log is started, with no load. |
| `relay` | The last site was replaced again and again. `moves-at-last` replaces it once. |
| `brimful`, `seizure` | The kernel made real ext4 file systems fill, hang or fail. `full-disks` fills tmpfs, and the drills inject hangs and errors above the kernel. |
| `retention` | A payment was repeated after a restore that came later than `id_retention`. `ids-outlast-outages` has the six outages, and the acceptance test restores without such a delay. |
| `surge` | A backup was taken and verified amid moves at the peak. `growth/chaos` takes no backup, and `backup-amid-faults` has only a light load. |
| `mingled` | A clock was stopped in each lull. `upgrade-mixed` leaves the clocks alone. |
| `revival` | The restored cluster went through a storm and gained stores before it was reduced. The port only empties a site and reduces it. |
| `countdown` | Four dropped sites stood against a dead last site. `majority-lost`, the drill and the test all have three against two. |

**Why status took 3.1 s.** The command waits twice, each time under a timer: at most 0.6 s for the layout, and then at most 1 s for all processes at once. So at least 1.5 s passed outside those waits, or after their timers were due.
Starting the binary takes 17 ms, against 15 ms for 1.1.0, so its growth is not the cause. A wait for a core remains: two stories ran on two cores, and the link simulators have a higher priority.
That is inferred from the code and from the recorder's own stall, and was not reproduced. Neither the command nor the judge's limit was changed.

## The list of promises

The list had been frozen at an old commit, so it lacked gaps, closed periods, exports, audits and catch-up by difference, and it described limits that are gone. It now has D63 to D74, and keeps the older numbers.
The new stories `ledger-books` and `ledger-catch-up` check six of those twelve. Both held when they were first played, with seed 1 on four cores. The comparisons in `ledger-books` have no doctored record to test them.
A bug that stood in two rows of `known.go` was counted against only one of them, chosen by the order of a map. It now counts against both.

Index: what the tests and readers found | removing the second checker, and what covers each of its 75 stories now
