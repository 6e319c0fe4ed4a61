# What a second reading found

The code for moves, the layout, the scrub and backups was read through in reviews that were separate from its writing. They looked for a way to lose data or give a wrong answer.
Each suspicion had to become a failing test before anything was changed.

## Storage and layout

| what went wrong | when | the fix | test |
|---|---|---|---|
| A store lost settled ids, so a transfer could have run twice | A pull broke off while the site's log stood still, so that no layer sealed its ids. The next pull saved that cursor as if they were sealed. Then came a flush and a crash. | A pull that inherits a cursor among the ids seals its first piece | `TestAResumedPullVouchesOnlyForIDsThatAreOnTheDisk` |
| A store deleted the last copy of a partition | It dropped on the layout's word alone. The planner's word may be a second old, and the new holder's disk may have died or gone back since. | It drops only after another store has told it that it has the partition on disk, and is current. Until then it follows and offers it, and a store that finds no holder asks everybody | `TestTheLastCopyOutlivesALayoutThatTakesItAway` |
| All copies went at once | A layout that skips the moves. A cluster file of version 0 has no fingerprint, so a log on an empty folder could plan from one that was written by hand. | The same. Such a layout now costs a pause, while the stores fetch from each other | `TestALayoutThatSkipsTheMovesLosesNothing` |
| A backup held a history that was given up | It compared indexes and not terms, and prefers a site that does not lead. Old voters that have not heard of a forced recovery can be ahead by index. | The pinned position's term must be at least that of the leader's released one | `TestTakeShunsAHistoryThatWasGivenUp` |

The test of the first passed at first, on the broken code: the piece that it looked at had been sealed by chance, together with the new holdings. It needed a longer first pull.

Read without a finding, which is weaker than a test: gravestones and late pieces, the cache and the hold filters across a drop, salvage during a walk, trimming with two copies,
the planner's use of stale reports, the swap of a layout across a failover, the scrub's majority, restore, and the executor's tables and overlay.

Left as it is: a drained store leaves the layout one step after its last partition, and stops, with those partitions still in its folder, and nothing can read them from there.
If the last other copy dies in that second, it is as if it had died after the move.

## The gateway and the engine

| what went wrong | when | the fix | test |
|---|---|---|---|
| An EXEC ran unguarded | Its WATCH was skipped unread, for its size or for want of memory, so the session never learned that it was one | The reader tells the name of what it skipped, and the EXEC gives nil | `TestExecFailsIfItsWatchWasTooLargeToRead` |
| The commands of a MULTI ran one by one | The connection watched over 64 KiB, the shared memory for large commands was full, and the word MULTI itself was refused | A command of up to 1 KiB is always read | `TestMultiAndExecNeedNoMemory` |
| One SCAN could occupy a core far past any deadline, and a stopping gateway waits for it | A pattern of a megabyte was walked at each byte of each name | It is read once, into a set of bytes for each step. A limit on its length would have refused what Redis takes. Old and new agreed on 6 million random cases | `TestAHugePatternIsReadOnceAScan` |

Read without a finding: the stream across a stopped, emptied or forgotten batch, a pipeline's changes of path, the arithmetic of money and of expiry,
the transport, logins and keys, and the witness's file.

A later reading, of every line of `store`, `wal` and `dump`, found no way to lose data or give a wrong answer, and these:

| what went wrong | when | the fix | test |
|---|---|---|---|
| One `SCAN` kept a store's worker for seconds, long enough for the store to report a stall | Few client keys, and many transfers. A scan runs on through all partitions, and each walk went through every version in the window | A layer links the versions of each partition and kind, in four bytes that were padding | `TestAScanLooksAtNoVersionOfAnAccount` |
| A move never finished | One record took over 5 s at the rate for moves: 1 MiB at 200 KiB/s. The source waited out that time in silence, the receiver hung up, and both began again | A piece is paced while it is written | `TestARecordMovesThoughItTakesLongerThanASilentSourceIsWaitedFor` |
| A restore panicked | `store_memory` was under 800 KiB, which only a store's start refused | One check for both | `TestARestoreRefusesTooLittleMemory` |

`go test ./internal/store/db -run xxx -cpu 2 -bench 'ScanPast|LayerAdd'`, on a shared 32-core machine at a load of 25: a scan past 900,000 versions fell from 2.4 s to 1.2 ms,
and adding a version was no slower in any of five pairs of runs.

## Voting, recovery and the doors

| what went wrong | when | the fix | test |
|---|---|---|---|
| A witness's key could end the cluster for good | It answered one heartbeat with a term of a later era. The logs adopted it and wrote it down, and a log with such a term refuses to start. A new authority would not have cured that | An answer moves a term to the middle of its era at most, and from there by one | `TestAWitnessCannotTalkTheLogsIntoAnotherEra` |
| A log joined an era with committed entries that the era lacks, and that Raft can never overwrite | It shared an uncommitted tail with the founder of a recovery, and heard from it that the tail was now committed. Both died, and a second recovery knew nothing of the first. Only the first founder was set aside | A log that has been in another era is kept only if the founder's goes on from its very last entry | `TestWhatARivalEraDeclaredCommittedIsNotKept` |
| Every leader resigned after 5 s, for ever | Two of three entry points had thin links to all sites, so most gateways always waited | A gateway that two sites in a row have served no better blames nobody for a minute | `TestAGatewayBlamesOnlyTwoLeadersInARow` |

The third was measured on a demo with one store a site, on a shared 32-core machine, once before and once after: `holdout bench --writes 3000 --reads 1000 --accounts 10000 --duration 50s`,
and for 42 s `holdout fault throttle ENTRY SITE 0.1` from den and lax to every site. Elections fell from 7 to 2, and the p99 of writes at nyc from 526 to 319 ms.
`laggard/leader-to-clients` still has the full rate back in 5.9 s. The price: if three sites in a row have thin links of their own, the third keeps the lead for up to a minute.
Not built: a leader that stays when all its rivals have choked too. At two voters, a healed rival would then be passed over for two minutes.

Tried, and left as it is: at the last site a store was drained, and the one that took over was put back on a disk from before. Keys of its own partitions were right, the
others were refused, and all were right once another site had returned. It is now among [the limits](../docs/guarantees.md#when-writes-are-refused).

Read without a finding: drains, making way, handover and vouching; a crash at each step of a founding; gateways, stores and witnesses that return from an old era; which layouts
a recovery believes; the table of senders, retired processes, the admin's guard and origins, and a gateway's roles.

## The log process, line by line

A last reading of `lognode`, `voting` and `cluster` found nothing that loses data or gives a wrong answer. It found three things that an operator was not told.

| what went wrong | when | the fix | test |
|---|---|---|---|
| Nothing said that a log had been set aside, or was empty | A goroutine logs the events, and it runs only while the server does. A start that then failed to bind its address lost them, and so did a stop | Both log what is left | `TestAStartThatFailsStillTellsWhatItDidToTheDisk`, `TestTheLastEventsBeforeAStopAreLogged` |
| The history stayed unsaved until its next milestone | One save failed | It is tried again each second | `TestASaveThatFailsIsMadeUpFor` |
| The status did not explain a damaged log | The folder's path had a bracket, and was taken for a pattern | Only the name within the folder is matched | `TestDamageIsExplainedWhateverTheFolderIsCalled` |

## The operator's commands

None of these could lose data by itself. Each told an operator, or a script, something untrue.

| what went wrong | when | the fix | test |
|---|---|---|---|
| `holdout user delete bob` exited 0 | Cobra answers an unknown subcommand with the help | It is an error | `TestAMistypedVerbFails` |
| `holdout layout` printed an old layout as the current one | No log answered, so it fell back on the file that it was given. After a forced recovery its output is meant to fence the lost machines | It fails | `TestAnOldFileIsNotPassedOffAsTheCurrentLayout` |
| A real cluster was taken for a demo, and would have given a new site a loopback proxy | Its folder was given as `--dir`. Both keep a `cluster.toml` | Such a file is refused | `TestARealClusterIsNotTakenForADemo` |
| A change of layout failed, and left its outcome to the operator; if the leader had died, it said only `EOF` | The lead moved during the order | It orders again. A change names a goal, so a repeat does nothing or is refused, and then the command looks in the layout. An id for each order would have needed a record of its own | `TestAChangeIsMadeOnceAcrossAChangeOfLeader` |
| Status said `HEALTHY` of a voter with a hole | Its stores answered status, but no log heard them | It is a concern, unless a store already is | `TestWhatTheOperatorIsTold` |
| `holdout scrub --last` overlooked a dispute | The log that it asked had just lost the lead | It asks the next leader | `TestOnlyALeaderIsBelievedAboutTheScrub` |
| A trial's recording was emptied | The command was run again by mistake, and refused only afterwards | The file is written at the end | `TestATrialThatCannotBeginSparesAnEarlierRecording` |

## The last changes, read by another

The commits that only move and rename were compared declaration by declaration, with consistent renames folded; what was left was read, and changes no behaviour that matters.
Read without a finding: the repeated order of a layout change, the fence that a recovery puts first and `--abandon`, the stricter `Sound` (every command keeps its invariants), the gateway's grace after a failover,
and the store's share for reads. Two things were found.

| what went wrong | when | the fix | test |
|---|---|---|---|
| A trial passed with an outage of 16 s | A second `serve` mark fell in the middle of it, and each stretch was judged alone | Marks of one duty in a row are one stretch | `TestAnOutageCannotHideAcrossTwoMarks` |
| Every leader resigned after 3 s, for ever, and reads stopped too | All links between sites were too thin for the load, so each leader took itself for jammed | One that follows two such within 15 s, and whose ballast reaches the gateways, stays | story `thin_backbone_ends_the_round_of_leaders`, drill `laggard/backbone` |

The second was measured once on each side, on a demo with one store a site, on a shared 32-core machine: `holdout bench --writes 3000 --reads 500 --accounts 10000`, with all ten links between sites throttled to 1 Mbit/s.
Before, no write was acknowledged in any second that we sampled, one in three, of the last 27 s before the links were healed, and reads came and went. After, the third leader stayed, and served reads at the full rate.
**It is only half a cure.** Writes still time out behind the backlog until it has dropped the others, which took 44, 92 and 102 s in three runs of the drill. Refusing early what the links cannot carry would be the rest.

**A wrong guess:** that the rule for jammed leaders had caused this, since the simulator had shrunk to one site without it. On the demo, 919295d had no writes either.
**Left open:** of three sites, two with thin links can take turns for ever, while the sound one is too far behind to be elected (story `site_on_thin_links_never_keeps_the_lead` shows only that neither stays).

## Tests that were changed

Each change to a fault test was checked by someone who had not made it.

| test | the change | checked by |
|---|---|---|
| The simulator's `lastVoterWentBack` | Refusing is right when the sole voter after a drain loses what it had committed | It fired once in 6,000 seeds with operators, where the lost disk did hold the entry, and never in the 2,000 without. A planted sole voter that never stands fails 32 of 500 |
| `TestIDsFromABrokenTransferAreNotReadBeforeTheirTime` | Transfers resume now, so the source must die | Two planted faults in the index from which a partition is exact each fail it 3 times in 3 |
| `TestAStoreWhoseReadsHangSaysThatItIsNotServing` | It raced with the warming of the cache | A store that never reports a stall fails it; sound code passes 40 times in 40 on two processors |
| `growth/burnt` | Its span without errors ended in the tick of the next kill | Reading: the new span contains the old one, and the limit is still none |
| `TestDroppedRecordsNeverComeBackAndSalvageFreesTheirDisk` | A short form had raised the limit on the disk left from 60% to 70%, for the long form too | The limit is 60% again, for both |
| The same, with its short form enlarged | 7 batches a start, where it had 4 | Reading: the long form is again exactly what it was, and the short one has the same limit |
| `TestADroppedPartitionLingersIsThenRefusedAndFreesTheDisk` | It starts a peer first, since a last copy is no longer dropped | Reading: no assertion changed, and the case without a peer has a test of its own |
| The pretended stores of the backup's tests | They report a term | Reading: it is the leader's, so the old cases are as they were |
| `lastVoterWentBack`, again | It covers what was committed, and not only what was released | Reading: wider, but it excuses only a refusal, by a sole voter that has really lost such an entry. No check of safety is touched |
| The simulator's `stop`; `killAtOnce`; a wait for the lease before a recovery | Each makes the set-up be what the test says it is | Reading: no assertion, limit or seed changed |
| The load's ledger | An acknowledged write is owed even if its answer was wrong | Reading: stricter, since the audit loses that slack, and the wrong answer is still reported |
| The outside check's `demo.run` | `exec.ErrWaitDelay` is no failure | Reading: Go gives it only after an exit with 0. The time limit, and what is demanded of the output, are as before |
| The outside check's bulk load | Its own flood has replaced `holdout bench` | Reading: the recorded clients are judged as before, and the flood is audited after the restart too |
| `TestWhatAnEntryPointMaySend` | A gateway may send a `Sounding` | Reading: still an exact list. A forged one can only end a sounding of that gateway |
| `TestOnlyARefusalMeansThatNothingWasChanged` | An order without an answer is now repeated, so the test interrupts the command | Reading: both assertions stand, and the repeat has 30 cases of its own |
| `TestEachPartitionHasOneStoreASite` | It no longer asks `StoreFor`, which is gone | Reading: each partition must still have exactly one store |
| Story `leader_on_thin_links_drops_nobody` | "Has not proposed a drop" for "the voting set has not changed" | Stricter for that leader, since a proposal that it leaves behind counts too; its mutant is caught |
| `FuzzOpen` | A log of another version must be refused as such | Reading: only those headers leave the old path, and for them `ErrDamaged` now fails |
| The schedule of chaos | It mends until two sites are unwounded, before it waits for a spare | Reading: with fewer, that wait could never end. No limit changed, and no other run draws differently |

Index: what the tests and readers found | what a second reading of the code found
