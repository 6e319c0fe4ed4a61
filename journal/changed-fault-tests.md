# Fault tests that changed

When a fault test fails, the system is fixed and the test is left alone. A test may change only if it is wrong, and then for one as strict.
Tickets, confirmed reads, ordinary clients and the placement policy made many tests wrong at once. So every change to a story, judge, mutant, drill
or model since before those was read again, apart from the work that made it, and some were run against a planted fault. This entry lists them.

## Weaker than before

| test | why it changed | what it no longer shows |
|---|---|---|
| The voting simulator's check that leases never overlap | Promises last 200 ms, not 1.2 s, so they no longer absorb a step of 500 ms | In three seeds of four, a clock's step excuses an overlap for 1.5 s. The fourth has the long timeout and is judged as before, except for a large step while clocks also run several percent apart. That nothing an old leader admits takes effect is checked throughout |
| Its failures 15 s apart | A brown-out now stays in place | A further failure is left out if neither the brute-force twin nor the leader says that the victim can go. Of 1,867 failures in 2,000 seeds, 2 were |
| The load of every drill | It comes from ordinary clients, which time out after 1 s | It no longer reads the UNAVAILABLE or UNKNOWN that ends a long outage. The checker's patient clients still do, and so does the load with `--pipeline` |
| `leader_that_gateways_wait_for_gives_way` | Gateways no longer blame a leader; links are measured instead | The fault is now a thin link. No story has a leader that is slow for its gateways while its links and disk are sound |
| Three mutants: a drained site stays out, a retirement is remembered, and votes give no lease beside a silent voter | Each rule gained a second guard | A mutant takes out all the guards of its rule. We tried each edit alone, and its story passes |
| The mutants and unit tests of a candidacy's lapse, of the jam, and of `clock_drift` | Those rules are gone | Nothing that still exists. The mutants of tickets and of the policy take their place |

The simulation of [the whole system](whole-system.md) is new, but its judge was made more lenient after schedules had failed, and the system was not changed for those.
Each case is a row in [the limits](../docs/guarantees.md#when-writes-are-refused):

- A storm that loses a seated disk may end the run early, without its last audit. That needs either a lost log and a marker beyond every log, or an emptied disk that a change of membership waits for.
- The 10 s of promise 5 are waived if two hosts are lost at once, or one while a log is full, and a log then says that a change cannot finish.
- The times of expiry were, [until the fixes to the log's time](#with-the-fixes-to-the-logs-time), not judged once a monotonic clock has stopped or jumped, or half the wall clocks have been behind. That came to pass in 58 runs of 150.

## Made strict again

| test | what had slipped |
|---|---|
| The whole system, after a storm that loses a disk | Service was owed after 50 s, where other storms have 30 s. A marker beyond every log was excused even if the lost disk was a witness's |
| The whole system, beside a very slow link | Expiry went unjudged for the rest of the run. Now a slow link excuses nothing, since [the defect is fixed](log-time.md#a-late-answer-is-not-a-slow-clock) |
| The voting simulator's failures 15 s apart | A host that could not be spared was not even restarted under a brown-out, and a brown-out that had been repaired still excused failures |
| The model of one site growing to two | Its search at three terms had moved to `-large`, and so out of CI |

## As strict as before

| tests | why they changed |
|---|---|
| Ten stories that aim at moments of a 1.2 s promise | They now set that timeout, and their mutants are still caught. Four more are told under both timeouts |
| `drain_at_every_size`, `planned_stop_at_every_size`, `stalled_leader_is_waited_for_once` | Sparse clients left gaps of their own. The clients are now denser, and the limits lower |
| Set-up lines in several other stories, `vote_is_a_promise` among them | Quicker elections had kept them from reaching their situation. No expectation changed, but `two_million_behind_and_still_a_voter` gives the stores one tick |
| Seven other stories of thin links | They scripted the delays that the jam read. They now throttle the fake links, and demand an outcome where some looked for a message |
| `TestTwoLeadersAreCaught` | It planted its bug by stopping a clock, which now does no harm. It runs a binary that takes every read for confirmed |
| Two tests of a full log, and the table of what a log keeps | The log now grows for a dead store, so they set the old limit. One case had asserted the loss of a write |
| The outsider's limits | A write that would log over 4 MiB is refused, and must leave nothing |
| The outsider's check of `/healthz` | It had asked a dead process whose pid had been reused |
| The gateway's tests of overload and of a batch that stops early | Gates and deferral replaced what they tested. An outage of 3 s must still cause no refusal, and we saw the tests of order fail when a deferred command no longer stops its chain |
| The gateway's two tests of an unconfirmed read | Such a read now goes through the log, so the pretended leader must release nothing. Both fail if the confirmation is skipped, or an earlier round is taken for it |
| `spoil` in the tests of recovery, and `neighbour/expiries` | Their faults had silently not been injected |
| `olddisk.pml`, now `fencing.pml` | It assumed that a candidacy lapses. The properties are the same, with reads in place of leases, and the adversary is stronger |

## Removed with their mechanisms

| test | what holds its rule now |
|---|---|
| `TestGaugeTellsOverloadFromAnOutage`, `TestASlowStartAfterAnOutageIsNotOverload` | `TestNothingIsRefusedForAnOutageOrASlowStartAfterIt`, on a running gateway. The gauge of the queue's length is gone |
| `TestOverloadSparesThoseWhoAskLittle` | `TestUnderOverloadWhatIsAdmittedIsAnsweredQuicklyAndNoHostStarvesAnother` |
| `TestTheWindowFollowsTheRateOfAnswers` | The same test, and `TestTheWindowOpensAgainWhenTheWayHasOnlyBecomeLonger`, since the window now follows the delay. The rate of answers is still its ceiling, which has no test of its own |
| `TestABatchOfLargeRepliesStopsEarlyAndNothingOvertakesIt` | `TestADeferredCommandStopsItsOwnChainAndNoOther` and `TestLargeRepliesComeInSmallStepsAndInOrder`. A batch no longer stops as a whole |

One more test retries: the load generator's own test runs up to ten more times until a payment has met NOFUNDS. Every one of those runs must pass all its checks.

## The second reading, for release 1.0.0 and after

Every change since the list above was read in the same way. So were its restorations, which all still hold.

**Made strict again.**

| test | what had slipped |
|---|---|
| The store's two tests of reads that race the applier | Their 30 s, which is too little only under the race detector, had become a count of reads. A store that lost a third of its answers then passed. They have 30 s again, and 300 s under the detector |
| The mutant of the lease that goes by the leader's own timeout | It survived a change of the core, and was replaced by another edit. But it is still a bug, and neither of its stories noticed it. A third now does |
| The random seeds with lasting faults | They had inherited the enumeration's allowance for a slow disk. 6,000 pass without it |
| The aims of the rolling restarts | A witness's restart was no longer timed for the clients beside it, who have their gateway's backlog. The long form now also restarts the witnesses first |
| The outsider's interrupted recoveries | Any process might refuse to start until it had a new cluster file. Now only a store may |

**Weaker than before.** In the first five rows a run failed, and the test was changed and not the system. The first four demanded what cannot be had.

| test | what it now excuses, and why |
|---|---|
| The voting simulator, after a rollback | Writes need not resume if the site that went back is a quorum by itself and lacks a committed entry. It might have written alone, so serving could break promise 1. [The limits](../docs/guarantees.md#when-writes-are-refused) were widened to say so |
| The same, beside one broken host | The 14 s become up to 24 s, if the others were no quorum for part of them. They still have only 10 s from when they are one |
| Its failures 15 s apart | A host whose lost messages flow again is not counted on for 15 s. In the seed that failed, a cut link left no arrangement that could lose the leader. Of 1,846 failures in 2,000 seeds, 4 are now left out |
| The whole system, after a storm | The run may end early if the last site lost its disk before anybody knew that a second votes. Any growth has such a moment. The limits now say that a site is the last until the status shows another |
| The outsider's interrupted recoveries | A store that the old voters removed may need a new cluster file. The system could have asked its peers instead; only its message and [the guide](../docs/maintenance.md#forced-recovery) changed |
| The neighbour's send buffers of 128 KiB | While ten attacks lasted, no connection's queue at the gateway was empty, with either size, and the replies were within the spread of repeated runs. But a closed connection used to leave megabytes that the gateway went on reading, so an attack now overlaps the next far less. No variant has two attackers on purpose |
| The simulator's measure of demand | It never counts a flood, where the real one counts what is served of it. The drills `storm/links-of-5` and `links-of-2` and the outsider's `glut` stories test the real one |
| `split/entry-lost --short` | The entry point that has just returned is not timed in the next loss. The long form times it |
| The strangers in the lobby | That the oldest goes first is shown at the clients' address, and by the lobby's own test. At the other addresses it is enough that one goes |

**As strict as before, or stricter.**

| tests | why they changed |
|---|---|
| The simulator's check of snapshots | It took a position on trust if a disk held it, and now counts the quorum. A new mutant shows that it can fail |
| Expiry in the whole system | A slow link excuses nothing. Expiry goes unjudged in 56 runs of 150, where it was 58 |
| The enumeration of lasting faults | Eight cases that were left out are judged |
| The rollbacks that the simulator may make | A site is spared from the input that makes it a quorum by itself, and not from the next |
| The mutants of a site that has caught up, and of the wait for a rival | The first also takes out a new guard, whose removal alone its story does not notice. The second has a new story |
| The neighbour's own process and its baseline | The attacks and limits are the same, and `crowds` now leaves the others all their connections |
| The gateway's test of one host's heavy reads | It counted reads that had timed out. It still fails when the bound is taken out |
| The tests of the admin version, of the gateway's estimate of demand, of refusing before a timeout, and of a write that blocks | Their mechanisms are gone or have moved. `lab/upgrades`, `bandwidth`, the tests of rounds and `socket.Each` have their rules now |
| The load's pools, which are now more and smaller | A full pool's own queue was counted as the cluster's latency. Rates, due times, timeouts and the sum of connections are the same, but latencies from before and after cannot be compared |
| The lobby's tests, and the test of hanging up | They follow the new interfaces and the new order of seats, with the same demands |
| The models, the launching of children, and the tests that [assumed too much](continuous-integration.md#tests-that-were-wrong) | The faults and the checks are the same. The model also repeats votes |

One test was left as it is, and can fail: "can lose" is [still sometimes too high](whole-system.md).

The restorations were then read separately in their turn, all but the new story for the lease. So was one change to the outsider: a fault at an entry point now excuses all its gateways, and not only the first. They are all dead then, so it is as strict.
The store's two tests of racing reads have 300 s under the race detector, where they had 30.

## With the fixes to the operator's commands

| test | change, and why |
|---|---|
| `TestBackupRestoreAndScrub` | It plants its wrong copy from another backup, which a store now refuses. It takes the file that says so out of the folder. The faults and the checks are the same |
| `TestForcedRecoveryAndTheReturnOfTheOldVoters` | Old voters that reach two witnesses of the new era as they start now stay out. So that they still elect a leader, those links are cut until they have, and are then healed. The checks are the same |
| `TestAFoundingIsFinishedAfterACrashAtAnyStep`, `TestAnInterruptedRecoveryCostsNoLaterWrite` | A founder that restarts with the order on its disk must now ask for an operator's word, and is given it. The rest is the same |
| `TestAFrameOfTheWrongLengthIsRefused` | A `Digested` cut just before its new last field is format 5's, and must decode as exactly that |
| `TestForcedRecoveryFencesTheLastSite` | It waits for all three witnesses to be seated. With two, one old disk could undo the fence, and the command rightly no longer says "are fenced" |
| The outsider's story `finish` | It demanded that a founder which restarts before any witness is seated lead on the word of its own disk. It must now refuse, name `holdout vouch`, and resume on that. The later checks are the same |

All but `finish` were checked by an independent review: each change was needed, and none is looser. The old voters are healed towards both witnesses before the checks that follow, and the founder must now also not lead unvouched.
A second review read `finish`: the change was needed, and it is stricter. It adds a refusal and its words, and drops no check. What it no longer shows, a restarted founder that resumes unattended, is [the fix's cost](bug-founder-copy.md).

## With the fixes to the log's time

| test | change, and why |
|---|---|
| The whole system's judge of expiry | Stricter. It gave up for the rest of a run once any clock had stopped or jumped. Now it then allows 0.2 s early, and none before. It excuses only lifetimes that began by the time half the running clocks in touch were slow, or wrong wall clocks had to measure an outage |
| `TestClockStepsAddUpAndLast` | It saw the demo's steps by a key that they made expire early, which is the bug. It sees them in `TIME`, to a minute where it had half an hour. The faults are the same |
| `TestBackupRestoreAndScrub` | It made a restored hold expire by a step of all clocks, which is the bug. The same step now falls into a power cut, which those clocks must measure. The same hold must expire, and the same other one stay open. Checked by an independent review: needed, and as strict. The step and both checks are the same, and the restored cluster must now also survive the cut |
| The unit tests of `logtime` | Rewritten with the package, on a bench with delays. Two stated old rules: that a lone leader believes a vacancy of up to 15 s, and that most clocks which jump ahead are believed, which holds only before format 6 |
| `TestAWitnessCannotTalkTheLogsIntoAnotherEra`, `TestWhatAnEntryPointMaySend` | A witness is now asked the time, and may answer |
| `TestNominationsAreChecked` | The stores' empty answers about holds are delivered before its write, which now waits for them. The stale nomination of the key still comes after |

Checked by an independent review: the judge of expiry, `TestBackupRestoreAndScrub` and the tests of `logtime`. The judge's 0.2 s and its excuses apply where it used to stop judging, but for the first row below.
Seed 1062462 failed under it, and [the system was fixed](bug-stopped-clock-expires-nothing.md#the-attempt-to-break-it). It is still more lenient in one way: while nobody admits writes,
it looks at the clocks around every log, where it looked around the leader. The whole system runs only the newest format.

| test | change, and why |
|---|---|
| The whole system's judge of expiry | Made strict again. Half the wall clocks being ahead had come to excuse lifetimes, which it never did. Now half must be behind, or most ahead |
| `TestWrongClocks` | Stricter. The other sites must keep their seats while the leader's clock races |

A second review read both: neither is looser. The judge's new condition holds only where the old one did, and `TestWrongClocks` only gained a demand. The two new mutants of the racing clock change no old one.

## With the fixes for the last copy

| test | change, and why |
|---|---|
| `TestALostVoteAtTheEndOfASegmentIsRefused`, now `...IsNeverTakenBack` | The next header repeats the vote, so refusing gave up a whole log. The log must now be exactly the one that was written, and tell of the damage. A lost vote in the last segment must still be refused |
| `TestASiteWithTwoCopiesOutlivesAStore` | It demanded that the log leave the silent copy behind. Now it must keep it while it has room, and leave it when it has none |
| `TestDamageIsFoundAndNeverGivesAWrongAnswer` | It accepted an archive that would not open for a damaged index. Now the patrol must blame the right kind of file, and every answer must be right once the index is made again |
| `FuzzOpen`, `FuzzStateFile` | A whole record or slot that does not decode passed for damage or an empty disk. Now it must be refused as another format |
| The drill `growth/two-copies` | It waits for the log to be trimmed past a dead copy, which now takes a lack of room. It sets `log_limit`. The faults and the demands are the same |
| The drills `disks/last-log` and `disks/last-store` | They need damage that nobody can repair, and theirs now can be. The first flips every record, and the second has a log that is trimmed. The demands are the same |
| The store's fake log | Like the real one, it names its position to a store that is at its end |
| `TestTwoCopiesThatAreDamagedInDifferentPlacesMakeAWhole` | It was expected to fail, and must now pass. It also checks ids, and has the copies at different positions |

All were checked by an independent review, the last two rows by a second: each change was needed, and each test is as strict as before.
The fake log now answers as the real feed does. The test of two copies is stricter, and fails without its fix. It no longer waits for the patrol, but has each store find its damage before it starts.

That review changed one thing. Once the engine kept ids for at least 2 s, two of the store's tests failed, and two more forgot their ids later than they meant to.
The rig now dates its commands back by the difference, so that ids lapse exactly when they did. The tests themselves are the same.
A third reader checked that: the ids lapse at the same uptime, and no demand changed.

The log's tests of salvage demanded that no file vanish, and so failed now and then under the race detector: a spare, which holds nothing, is sometimes made in the background, and every start removes it. Spares are now left out of that demand.
An independent review read that change, and found it as strict about files that hold data. Only names that end in `.spare` are excused, and no start reads those: a spare gets a segment's name before any entry goes into it, and a segment becomes a spare only once it is trimmed.
The names are listed before the first start, so a segment that salvage removed, or turned into a spare, still fails the test. The comparison of the entries is unchanged.

## With the fixes to availability

Checked by an independent review. The simulator's changes and the demand's rows follow the new rule, and are no looser. The mutants take out the same rules. The wait in `laggard/backbone` had no reason in the long form,
and in the short form it dropped a case, so the review took it out and wrote the row below. It also made the mutant "a leader is judged by the requests that can reach it" follow a changed line.

| test | change, and why |
|---|---|
| The simulator's measure of demand | Stricter. It is now the larger of the clients' usual load and the real estimate, which is fed with what is served, floods included |
| `laggard/backbone` | The long form is as it always was. The short form struck 1.4 s after the load began, and demanded that four copies be given up. That cannot be told from a flood and a dip, in which the copies must now be kept, so the demand was wrong. It still strikes then, and demands service at every entry point and, which is new, an end of elections within 12 s. It then mends the links, waits until the load counts as demand, and makes the old fault with the old demands |
| The simulator's leader | It goes by `Room` as the real one does, where it went by `Congested` |
| `TestDemandIsWhatWasServedWhileNobodyWaited` | Two rows asserted that a flood raises the demand, which was the bug. They now assert that it does not, and three rows are new |
| The mutant "a flood is slowed to the thinnest link of a voter" | It also takes out the window, which is a second guard of the same rule |
| The mutants that take out the lag bound, and "writes are refused while the links are full" | They follow the new text and file of the same lines |

A second review read `laggard/backbone` and that mutant, and ran neither. The mutant takes out the same two conditions. The long form has its first timing, fault and demands.
The short form keeps its fault and demands too, but makes them later. It no longer shows that copies are given up for a load of 1.4 s, which would now be a bug; at that moment it demands service and a steady term.

## With the fixes to replies, commands and scripts

Checked by an independent review: the first fixes only added cases to existing tests, but for `TestStoppingInGoodOrder`, which now demands the exact formats in `holdout version`. That review itself changed these two, since `pcall` no longer catches a full stack or an unknown command.

| test | change, and why |
|---|---|
| `TestAStackThatOverflowedIsNoLargerForTheNextRun` | Its 250 overflows are in as many runs, where they were in 50. It demands their error, also of the last, smaller one |
| `TestEveryAttackEndsAtTheBudgetWithLittleMemory` | `overflows` and `bad command` must end at their first error, within the same memory. The new attack `wrong arity` repeats a failing call of long arguments until the budget ends |

Both were checked by a second independent review: the changes were needed, and are as strict. The first test still fails if a stack that has grown is kept. The two attacks can no longer repeat their errors, and keep their bound on memory.

That review changed these.

| test | change, and why |
|---|---|
| `TestAStreamIsForgottenBeforeAnyIdOfAVeryShortRetention`, `TestAloneAtItsGatewayAHostsHugeWritesAreSpacedOut` | They were expected failures, and must now pass. The second demands the pause only beside another host, and forbids it otherwise |
| `TestWhatLuaLeavesOpenIsAsInRedis` | This expected failure is gone. Its cases of `^` and `nan` must now pass in `TestArithmeticIsRedissToTheLastDigitAndSign`. Its two cases of the order of keys are not fixed: [Lua leaves that open](bug-lua-silent-differences.md) |
| `TestAFrameOfTheWrongLengthIsRefused` | A Hello or a Standing may also end before its new optional field, `Callers` |

These were checked by a third independent review, by reading. The test of streams is stricter, and that of frames as strict. The test of huge writes no longer demands a pause on an idle cluster, where it would protect nobody.
The case of `nan` accepts `ERR`, as it did before. The two cases of the order of keys were dropped with no fix: the guide now lists that difference, and no test demands Redis's order.

## With the fixes to security

| test | change, and why |
|---|---|
| `TestEveryDoor`, its peers | Only one refusal a second is logged now, so it repeats the gateway's attempt to copy a store until that is logged. It now also fails if any byte is copied |
| The lobby's tests | They name the full size, which now depends on the limit on descriptors. The demands are the same |
| The sequencer's rig | It keeps only the replies to its own gateway, so that a test can have a second one |
| `TestEveryFieldSurvivesTheRoundTrip` | It leaves out a batch's new `Sender`, which does not travel |

Checked by an independent review: all four were needed, and are as strict. The first is stricter.

## With the fixes for old disks

The right outcome changed in two states: the last site now needs its last witness, and a site that is a quorum by itself needs an operator after a restart.

| test | change, and why |
|---|---|
| All random schedules of the voting simulator, and the whole system | Stricter: a site that has been a quorum by itself is no longer spared from old disks, nor the last site's witnesses from empty ones in the former. An operator vouches for such a site when status asks, unless its disk was swapped. Only then is a refusal excused |
| The voting simulator's format | It runs format 6, and format 5 in one seed of four |
| `TestTrustMeansEveryEarlierQuorum...`, the whole system's `trusted`, the model's `Credible` | They had the core's waiver. `TestHostThatIsAQuorumAloneIsUnprotected` asserted the bug, and is now the removal `NO_DOUBT_WHEN_ALL_ANSWER` |
| `TestEveryLastingFault` and its twin | The twin no longer lets the last site drop a sound witness. For the seven faults between that site and its last witness, five demand a refusal that names the witness and two demand service. All demand the same seats, and service once mended |
| "The cluster is down to" one site and no witness | The last witness cannot go last. The witnesses go first, and the last site but one is stopped in good order |
| `witnesses_die_one_by_one` | The last site must refuse without its last witness, and resume when that returns |
| `witness_returns_on_an_empty_disk` | Beside the last site the new disk is seated at once, so the words differ. The limits are the same |
| `drain_at_every_size` | A restarted leader that is a quorum by itself is vouched for if it asks |
| `needed_site_is_rebuilding_its_copy` | The top-ranked of two is on an old disk there. It must now refuse, and resume in the same 5 s once vouched for |
| `rule10_site_and_its_witness_forget_together` | It resumed though ash may have gone on alone. It must now refuse, until a recovery is forced |
| The outsider's story `witnesses` | When the top-ranked of two returns with no witness, it must refuse, and resume on the command that status names |
| Three mutants, of the last site's panel and of the founder's copy | They also put the waiver back, since a site that is a quorum by itself now refuses anyway |
| The mutants of the stories in `coveredByEvidence` | The second line makes up for their rule, so they lose both. Each story must also pass without that line alone |
| Three mutants of suspects and seated disks | The same rule is taken out of the new text |
| `TestStoreOfAnotherHistoryIsNotFed` | It demanded that such a store be shown the difference, and so condemned. It demands the opposite within an era, and the same across eras |
| `TestMessagesSurviveEncoding`, `TestAFrameOfTheWrongLengthIsRefused` | A message may end exactly where it did in format 5 |
| The rigs of `FuzzReceive` and of the gateway's tests | The first says that its copies are whole, and the second's pretended leader sends the new fields |

These were checked by an independent review. One had slipped: `witnesses_die_one_by_one` began to time the pause 100 ms after the last witness's death, at every size. It is timed from the death again.
The rest are as strict as the new outcomes allow. The three stories whose mutants put the waiver back pass with the waiver alone, so those mutants are still caught for their own rule.
The review added a snapshot's new last field to `TestMessagesSurviveEncoding`, and made the mutant "a reply waits for other sites" follow the new text of its line.

A second review checked the first one's four changes. Each was needed, and none is looser: the story times the pause from the death again, `TestWhatASuccessorKeeps` only gained a row that must not be kept,
a snapshot must now carry its starts and may end early only where format 5 did, and the mutant makes the same edit inside the new call.
It changed one test itself. In `TestAShortHistoryIsFoundOutAfterATrimAndARestart`, term 9999 stood for one later than the log's, which leaps now pass; it is the log's term plus one.

## With the fence around a last site

| test | change, and why |
|---|---|
| `TestAnOldDiskDoesNotReviveFencedVoters` | Its second half was an expected failure, and now demands the refusal for 8 s. The verdict that it expects is "are fenced", which is now true |
| `TestTrustMeansEveryEarlierQuorumIsRememberedByAnotherHost` | The twin also tries every fence of more than one host. It still demands the very same answer |
| `TestTheVotersAreCalledFencedOnlyIfNoOneDiskCanUndoThat` | Its rows stand as they were for format 5. In format 6, three say "are fenced", since the host that goes back is a suspect, and does not count. Four rows are new |
| `TestOldDiskCanBreakTheFenceOfAnEra` | It showed the limit with any fence, and now with a fence of one host. Larger ones are proved to hold |
| `TestVotersThatHearOfARecoveryLateServeNobody` | It has a further last step |
| the mutant "a site and its built-in witness are one host" | With two sites or more the new rule repeats the one that it takes out, so it takes out both. It must be caught by promise 1, as before |
| three mutants of leases and suspects | Their text follows the new names of the functions |

These were checked by an independent review, by reading: each change was needed, and none is looser. The three verdicts that became "are fenced" were untrue of a founder that the old voters had retired, [which is fixed](bug-fenced-voters-revive.md#the-attempt-to-break-it).

## The whole system's watchdog

Lasting seed 15 failed on a busy machine with "virtual time stands still", though it ran on. Its only gateway is dead for a while, and nothing is traced for 12.5 virtual seconds. The watchdog counted only lines.
It now also counts each of the first 30 virtual seconds after a line. Time that does stand still is caught after the same 20 s, and so is a run that stays silent beyond those seconds. No seed, fault or check has changed.
A second reader agrees: the new ticker resets the watchdog only when virtual time moves.

Under the race detector, at a load average of 175, it fired once more: in the first virtual second of a schedule with eleven places, with one goroutine runnable and none at a mutex. That start alone takes over a second of CPU. The ticker now has steps of 10 ms. The 20 s and the 30 virtual seconds are as before.
Checked by an independent review, which only read it: as strict for what it is meant to catch. The ticker cannot fire while virtual time stands still, and it touches nothing of the cluster's. A run that only crawls, at under a virtual second in 20 s, is now left to the timeout of `go test`.

It then fired on a process that had a twentieth of a core, while ten stores warmed their caches in one virtual instant. Counting pauses does not allow for that, so the watchdog now looks at the CPU that the process has used.
One that is blocked, or spins on a core of its own, is still caught after 20 s. One that works on less is caught once it has used 15 s. `TestTheWatchdogTellsAHangFromAWantOfCPU` shows each.

Checked by an independent review: as strict for what it is meant to catch. No seed, fault or check has changed, and every lasting silence still fails the schedule.
In real processes, one that waited for a mutex whose holder slept was caught after 20.1 s, and one that spun after 20.7 s. The first had used 29 ms of CPU, where under 100 ms counts as idle. That was not tried under the race detector.
Two limits remain. A hang that gets under about a hundredth of a core, but is not idle, meets the 30 minutes of `go test` first, and fails without its stacks. And a sound run that gets under 100 ms in 20 s still passes for a hang.

## Stories of the outsider that rested on the old behaviour

A second reader, who only read them, found `operator`, `relay` and `forgery` as strict as before. `retention` now excuses the one refusal that follows a long outage, by its words, and checks every id as before.
`brimful` excuses a store that has logged that its disk is full and runs on, which is now the promised behaviour; any other process must still stop.

| story | change, and why |
|---|---|
| `operator` | It demanded that a key of an hour expire once all clocks were stepped by 62 minutes, which [by design](../docs/protocol.md#the-logs-time) moves no deadline. It now demands that the key outlive that step. It then kills every place, steps the clocks as far again, and demands that the key be gone, after the same wait and after each restart of the demo |
| `relay` | It readdressed the last voter's log, which is now refused. It demands the refusal, then adds a site, readdresses that same log, and retires the new site. The last witness and gateway are still readdressed at one site |
| `retention` | Its outages outlast `id_retention`, after which [a gateway refuses for a second](bug-late-attempt-pays-twice.md). If the audit meets that very refusal, it asks once more, 2 s later. The ids must then have lasted that much longer |
| `forgery` | Its twins parted at a restart, after which terms now leap by chance. So the planted stores were known for another history, and were never fed or scrubbed. The twins now part before their first election. The demands on the scrub are the same |
| `brimful` | It demanded that every store on a full disk end. One that finds its disk full before any write fails now [serves on](../docs/runbooks.md). So a store may also run, but only if the last thing that it logged about its disk is that it is full |

## Random Lua

`TestRandomLuaAgainstRedis` has two more grammars, and gives every program three keys and five arguments, which those use. Its seed and its other grammars are as they were.
It has always passed over a program that we refuse with the words "more than". That now includes one with both `0` and `-0` as constants; nine in ten must still be compared.

Checked by an independent review: as strict as before. The keys and arguments go to both sides, and the old grammars do not use them. With the test's seed no program is passed over for its zeros, and 3 of 6,000 for the budget.

`TestPowersAgainstRedis` allowed one result in 200 to be a neighbour of Redis's. It now allows none, asks two kinds of Redis, has three more formulas, and lets one in 400 be refused. `TestAPowerThatLiesAlmostHalfwayBetweenTwoNumbers` must pass, and no longer takes an error for `1.155 ^ 4`.

Checked by an independent review: both are stricter than before, and both changes were needed. The count of refusals does not depend on the machine, but Redis's last bit does.
So that review made `TestPowersAgainstRedis` demand it only with glibc 2.36 on x86-64, and keep its old limit of one neighbour in 200 elsewhere. Both branches pass on x86-64. A second review read that last change: with that glibc it is as strict as before, and elsewhere it allows what the old test did, a neighbour and no more, counted over both servers.
The four tests that came with [the gateway's charges](bug-connections-eat-memory.md#the-attempt-to-break-it) were read too: three are new, and `TestTheHeapsLimitLeavesRoomForWhatIsInUse` keeps its limits and has one more.

## Marks and lineages

Checked by an independent review, which read the changes: each was needed, and demands as much as before. `forgery` now tries the scrub only on twins without marks, since marks give the others away earlier.

| test | change, and why |
|---|---|
| `TestACopyOfADiskThatDrawsTheSameTerm` | It must pass. Both copies still draw the same term, which it now checks; each start of the bench has its own `MarkSeed`, as in the servers |
| `TestAShortHistoryIsFoundOutAfterHundredsOfPowerCuts`, `…AfterManyElections` | They restart from a state with a lineage, since the list of starts is gone, with marks and without. The first must pass, and goes on to 8,193 leaps. The bound on what is kept holds only for ordinary elections: to keep all leaps is the fix |
| `TestAShortHistoryIsFoundOutAfterATrimAndARestart`, `TestTheStartsOfTermsOutlastARestart` | They read the lineage in the log's state, and not `terms.json` |
| `TestADamagedStartOfATermIsNotBelieved` | That file is gone. `TestDamageLeavesNothingFalseInTheLineage` in `wal` demands the same of the log |
| `TestATrimmedLogStillKnowsWhereItLeftAHistory` | It demands the exact end of term 2, where it allowed a later one |
| `TestMessagesSurviveEncoding`, `TestAFrameOfTheWrongLengthIsRefused` | An `Append` or an `Apply` may end before its new last field, as other messages may |
| The simulator's judge | It compares marks too, and has the new check "one lineage" |
| The mutant "a log with lost entries is set aside" | The same edit, on the new text. It also takes out the new check of the committed entry, which covers for that rule in its story |
| `forgery` | Its twins now differ in their marks, so the planted stores would be known, and never scrubbed. They part in format 5, which has none, and the format is raised before the stores are planted. The demands are the same |
## Thin and lossy links, and reshaping

| test | change, and why |
|---|---|
| `TestWritesResumeWhileAHugeOneCrossesAThinLink` | It was expected to fail, and must now pass. Its story is the same |
| the mutant "the time that an oversize entry needs is held against nobody" | It follows the constant `Oversize`, which is now exported |
| `TestALinkThatStallsNowAndThenNeverLooksSteady` | It was expected to fail, and looked at one of the two estimates. It now gives a whole site the same stalls, and demands that it always tell of a loss on which `Downfall` does not count, to a site and to a witness. `TestLinksThatAllStallNowAndThenNeverLookSteady` is the expected failure for what is left |
| the judge of the whole-system simulation | It demands no service of a gateway that has been retired, and gives the last audit longer if some may have been. Only the new schedules of `TestReshaping` and `TestReshapingLosses` retire any. In those, taking out one of the last two voters counts as a failure, so the next comes 15 s later |
| `TestFloods` | The function that limits the links has moved, to be shared. Its schedules and demands are the same |

These were checked by an independent review.

- `TestALinkThatStallsNowAndThenNeverLooksSteady` asks 3% of a link between sites where it asked 4, but `Downfall` counts on no link of which both ends tell 3, and a stall delays the probes of both. What it no longer covers is the new expected failure. Together they are as strict.
- The judge is the same for all older schedules, which retire nothing. It does not yet demand service of a gateway that was added.
  The retirement rule is right, by reading: a change to one voter cannot be withdrawn, and that voter cannot serve without its only store. `TestReshaping` still strikes during such a change. The seed that failed was not recorded, and so not replayed.
- The new plot `HugeWrite` excused the thin voter's seat whenever the leader was the site lost. That was too wide: it now does so only if the write was not refused. A second independent review checked this, by reading: it fails wherever it failed before, and waits as long. It still excuses a seat that is lost with the leader after the write had crossed.

## The check's story `growth`

It kills a store, and later retires every old site. It took the store for missed until the first `holdout site retire` had returned, so a status that rightly said HEALTHY just after that site had gone broke D47 ([the record](promise-check.md)).
And if the store was of another site, it stopped missing it too early. It is now missed until its own site has been told to retire and status no longer lists that site. Nothing else has changed. In that form it [found a bug](bug-healthy-with-dead-store.md#the-attempt-to-break-it).

An independent review read the change: it excuses only a site that has been told to retire and is no longer listed, and is stricter for any other. It did not play the story again.

## Stores that crashed apart

These changed with [the fix](bug-torn-recovery.md). The first three were checked by an independent review, and are as strict as before. The first now orders what the command would, and the refusal that took the place of "accepted" is [a known issue](bug-no-common-position.md).

| test | change, and why |
|---|---|
| `TestStoresThatCrashApartWithTheirLogKeepTheTotal` | It was an expected failure. The faults and the demand for a total of 200 are the same. It takes its orders from the function that the command uses, and now also demands the very position that both stores had flushed |
| `TestARecoveryGoesOnFromStoresThatNoLogLeadsUpTo` | The case "writes apart, accepted" demanded a torn recovery. The same stores must now be refused, also by name. Three cases with checkpoints are new |
| `TestStoresOfTwoHistoriesAreNotPutTogether` | It no longer passes `--accept-torn`, which is gone |
| `TestTheLastSiteIsKilledUnderLoadAndLosesItsLog` | Changed by that review. It waited to see two stores at different flushes, which two that flush in step may never show, and they could be level again at the kill: with the fix off they were, and only its bookkeeping failed. One store is now killed first, and the other once it has flushed more. Its demands are the same, and with the fix off it now fails at the refusal of stores 307 writes apart. Checked by a second independent review: as strict, since every demand stands and the stores end further apart. It no longer kills the whole site at one instant |

## The tests of `logtime` in release 1.0.0, and three stories, read again

An independent review set each of the six removed tests beside its successors. **Five had lost demands,** which are restored under the old names where they fit, in both formats. All pass.

| removed test | verdict |
|---|---|
| `TestTheLogKeepsTrueTime` | Weaker. Half the clocks jumping, a log that is an hour ahead and an outage were judged only in format 6, and the working off of a small lead not at all. Restored, with its 250 ms. Its lone clock that jumps is now `TestALeaderThatHearsNobodyBelievesNoClock`: time stands, where it ran |
| `TestAFastLeaderDoesNotRunAwayWithTheLog` | Weaker: no place fell silent beside a racing leader. Restored, with 150 ms where it allowed a second |
| `TestALoneLeaderBelievesOnlyAPlausibleVacancy` | Its rule was the bug. The successor is stricter: no vacancy is believed, and no command runs |
| `TestASlowLinkDoesNotHoldTheLogBack` | The log may now lag on a slow link while commands wait, so the successor demands that no stamp is early, which is what the old one was for. It had lost the delay of a minute: `TestAnswersThatTakeAMinuteStampNothingEarly` |
| `TestCommandsWaitUntilALagIsExplained` | Weaker: four places where it had two, and no outage of a day. Restored. A leader that was a day ahead now has 3 s to stop making commands wait for a round trip, where it stopped at once |
| `TestOnlyTimeThatPassesAtMostPlacesIsConfirmed` | Weaker: 150 ms too much was allowed, too little was not judged, and half the clocks never raced. Restored with its old limits |

It also read the outsider's three stories that accept another outcome. Each is right, and the system needs no change.

- `retention`: the refusal has no effect, and is the price of never paying twice, since a long outage looks just like a freeze behind a fast clock. Only that one refusal is excused, once, and every id is still compared.
- `operator` accepts no more than before. It demands the opposite after a step, which is the fix, and the old outcome after a power cut.
- `brimful`: a store that serves from memory loses nothing, since its log is trimmed only by what it has flushed. Each site is judged before its restart, so no line of an earlier run can excuse a store. A store that ends must still blame its disk.

That review changed these. They were checked by an independent review, and each is as strict as before. But the rig's wait for a writable gateway had hidden that [a shut port broke restarts](bug-late-attempt-pays-twice.md#the-shut-port-broke-restarts).

| test | change, and why |
|---|---|
| `TestAGatewayThatStartsAheadAndIsFrozenAtOnce` | It was an expected failure, and must now pass. The steps are the same |
| `TestAGapInTheLeadersTimeIsOneFreeze`, and the gateway's rig | Their gateway has not yet opened its port when it first hears a leader. The steps and counts are the same |
| `TestTheTermDoesNotFallWhenACandidateStopsAnswering` | It was an expected failure, and must now pass. Its logs have a last entry, so that it demands term 7 twice and cannot pass on zeros |

## Two copies that are damaged in the same partition

`TestTwoCopiesThatAreDamagedInTheSamePartitionMakeAWhole` was expected to fail, and must now pass. It still demands a partition that is damaged in both, and then every key and id from both stores.
It had flipped four fixed blocks of ids in each copy. Copies fill their blocks differently, so those could share an id, and then the stores must refuse. It now picks, for the second copy, four blocks that share a partition with the first's, and no id.
It writes a third more ids so that there are such blocks. It finds the common partition before the stores start, since they may have mended it by the time it looks, and it waits as long as other tests do, where it waited a second to see the bug.
In package `ids`, `atRest` counts the files of an archive. It now leaves out the new `ids-tail.hashes`.

Checked by an independent review. Both changes were needed, and neither is weaker: the refusal over a shared id has its own case in `TestWhatMayBeLostInBothCopiesIsNotPatchedOver`, and `atRest` still counts any other file, a draft of that one included.

## The scrub's fake stores

By default they did not say when they had copied a partition, as in format 5, and got their repairs all the same. A store that does not say now [has no vote](bug-scrub-outvotes-the-right-copy.md). So they say it by default, but only to a leader that asks, as real ones do in format 5.
No script or expectation has changed. `TestACopyOfACopyIsNoSecondOpinion` has one more case.

Checked by an independent review. It was needed, and is stricter: every repair in those tests now also depends on the leader's asking.

## The stores' rig on busy cores

Under the race detector, with a third of a core, four tests of damaged copies failed. The faults, the work and every comparison are as they were. Two things were changed, and an independent review has undone the first.

| change | why |
|---|---|
| **Undone:** under the race detector every wait gets the 300 s that `workUntil` gave to some. Without it the limit is still 30 s | The limit only tells a hang from work. Two rebuilds took 7 s on two cores, and 76 s there, and ended right |
| `fetch` repeats its question under the same id, twice a second, as a leader does | It had asked anew every 3 s, and ignored the earlier answer. A store gives up a fetch whose asker is silent for 3 s, so one that took longer could never succeed |

With both, those tests passed twice on a third of a core. `patchable` overwrites a record with 1,000 random bytes, where it wrote "later", so that a test can find them in a table.

**The review's verdict.** The first change raised the limit of every old test tenfold because some had failed, and was not needed. The limits are back as they were: 30 s, and `workUntil` for the same waits as before.
With those, the whole package passed under `-race -short` on two cores, and the tests of damaged copies on one core, two at a time. A third of a core was not tried again.
The old `fetch` was wrong, since it fell silent where a leader does not. The new one has the same 30 s in all, and takes the first answer, be it a refusal. It is as strict.

Under `-short`, two new tests of patches now run one case each, where they ran two and four. CI also runs all of them, without `-short`.
The tests of package `ids` now give two in three generations [a salt](bug-wrong-file-put-back.md), and `FuzzFiles` signs with none. No step or expectation has changed.

Checked by an independent review. The rig's limits are those of before, and no older wait has become a `workUntil`. CI runs every case of the two tests of patches, though only one of each under the race detector.
In package `ids` the first generation has no salt, so a test with only one never meets a salt. The package also passed `-short` with a salt in every generation. It is as strict.

## Evidence in format 5

[Witnesses are now heard in format 5](bug-two-old-disks.md). `TestWitnessesAreToldTheReleasedPositionOnlyInItsFormat` demanded the opposite, and is now `TestWitnessesAreToldTheReleasedPositionInEachFormat`.
What it guarded, that release 1.0.0 is sent nothing that it cannot read, is now tested in `transport`, `wire` and `witness`. `TestALoadedClusterRollsForwardBackAndForwardAtEverySize` is unchanged.
A quarter of the voting simulator's schedules run in format 5, to show that one old disk is withstood without that evidence. So that they still do, the simulator takes it out of their messages, as for witnesses of 1.0.0.

Checked by an independent review. The inversion was needed, and the test still demands that no unheard evidence is replaced. The simulator's witnesses get what they got before.
It does not mix witnesses with and without the evidence; only real processes have done that.

## A store's past in format 5

`TestAStoreKeepsNoPastBeforeTheFormatIsRaised` demanded what made [a recovery refuse](bug-torn-recovery.md) in format 5. Its other half, that release 1.0.0 gets no longer offer, is now `TestNoPastIsOfferedToTheFirstRelease`.

Checked by an independent review. It was needed, and the test of the offer is as strict. But the old test had also kept a roll-back from leaving a past behind, and [that was a bug](bug-stale-past.md), which has its own test now.

## Old disks at every log, with one site

`TestOldDisksAtEveryLog` may first take away every witness, and demanded service after each. In a cluster of one site the last witness keeps its seat, and the site must pause without it, as the README says.
So the seeds 2199023255606, 2199023255608 and 2199023255614 failed on a right refusal. For that one witness the plot now demands that nothing is acknowledged in 30 s, brings it back, demands service, and goes on.
Every other schedule is as it was, and the 30 from seed 2199023255600 pass.

Checked by an independent review, which only read it. The old demand contradicted the README, and the new one is as strict: it is made only of a cluster of one site and its last seated witness, and demands both the pause and the return.
That witness is then up for the rest of the plot, so these schedules do not try old disks at a lone site without any witness.

## `TestAStoreHandsNothingOnWhileItsLogIsAway`

It failed now and then under the race detector. It lets a partition linger for an hour, and counts on a restart to end that. But if the crash comes before the new layout is on the store's disk, the hour begins again, and the test waits in vain.
The restarted store now lingers for a millisecond, so only its log's absence can keep the partition. The demands and the limits are the same. Of 24 processes on eight cores, six did not finish six runs in 20 s; with the change all did, given 30 s.
A second reader, who only read it, agrees that the test was wrong, and finds it as strict. It still fails without its fix.

## `TestUnderOverloadWhatIsAdmittedIsAnsweredQuicklyAndNoHostStarvesAnother`

It demanded that sixteen pipelines with a fixed window be refused. Those are a patient bulk load, which [must now be slowed and not refused](bug-overload-never-ends.md).
Its pipelines now send payments that they repeat before the reply. Its limits, times and numbers of connections are the same. The patient pipelines have a test of their own, which demands no refusal.

## The third reading, since release 1.1.0

An independent review read every change to an existing test, judge, mutant, drill or story since commit 5d72934, and compared the lists of test names.
Three names were gone. Two tests of the log's time had been renamed, and `TestStoresThatCrashApartWithNoPastCanBeRecovered` had been replaced.
Each row says whether the review only read the test or also ran it.

### Made strict again

The first three rows are tests that nobody had edited. [The padding of the log's records](bug-torn-block.md) weakened them, so a diff of the tests could not show it.

| test | what had slipped, and what it does now | checked by |
|---|---|---|
| `TestTheLastSiteOutlivesDamageToEntriesThatItsStoresHave` | It damaged bytes 530 and 600, which had become part of the header. It damages the first record again | running |
| `TestAnyHistoryWithDamageIsRefusedOrRight` | It zeroed random sectors, and most of a small record's sectors are now zeros already. It draws only among the others | running |
| That test, `TestCrashBeforeEveryDiskOperation` and `TestFailuresPoisonAndTheNextStartCarriesOn` | Their segments held at most two records. They now also run with segments of up to 14, except under `-short` | running |
| The log's tests of flipped bits | They rightly moved to the padded layout, but an upgraded log still has unpadded segments. `TestDamageToAnUnpaddedSegmentCostsOnlyWhatATrimWould` covers those | running |
| The two tests of wrong clocks in `logtime` | They had been expected failures for any lifetime, and became passing tests of holds. Keys still end early in both cases, and in the second so do holds before format 7. Three tests show that under `known.Limit`, and the README now states the last case too | running |
| `TestAnotherStoresIDsFromBeforeTheRaiseAreNotBelieved`, and its sibling for tables | They exchange files only after this release has rewritten or listed them. An earlier exchange still gives wrong answers, though the known issue had been removed. Two tests show that under `known.Limit`, and the README states the limit | running |
| `TestUnderOverloadWhatIsAdmittedIsAnsweredQuicklyAndNoHostStarvesAnother` | The change above was needed, but it dropped the case of a pool beside patient pipelines. That workload runs again with its old limits for the pool and the light client. Those pipelines must get their share and no refusal, so their latency has no limit | running |
| The sequencer's tests of overdue holds | They had come to send only chained payments, and the racing clock ran only in format 7. It runs in format 6 too, and the unchained payment has a test again | running |
| The scrub in `TestBackupRestoreAndScrub` | Its load had come to excuse the refusal over a dispute for any payment. It does so only if the id, payer or payee lies in a forged partition | running |
| The store's tests of damage | The rig turns reconstruction off, which a real store cannot. With it on, only three cases of `TestWhatMayBeLostInBothCopiesIsNotPatchedOver` changed: the stores answered where they had refused. Each case now also runs with it on, and demands every record from both stores | running the package with it on |

### Weaker than before

| test | what it no longer shows, and why | checked by |
|---|---|---|
| `TestAPaymentAfterAnOutageWaitsForTheHoldsThatRanOutInIt` | Its old form fails. A payment that is sent as a gateway of 1.1.0 sends it now gets UNAVAILABLE while holds may be overdue, where it used to wait. That is [the fix's cost](bug-nofunds-for-free-money.md) during an upgrade. Its other half demanded an answer despite a stuck sweep, and that answer was the wrong NOFUNDS | running |
| `TestStatus` | Real processes need not say "can lose 3" at once, since a busy machine rightly lowers it. They must never say 4, and `TestCanLoseIsNotTooLow` demands the prompt figure in virtual time, though only from the leader | reading |
| `drainOnto`, `awaitLeader` and the wait in `TestDrainAndHandOver` | A voter or leader that is lost for a moment between two steps no longer fails them. No drain is tried twice, and every check after a drain is the same | reading |
| The two mutants of `marker_refuses_a_stale_site` | They now also take out the evidence of witnesses, which covers for the marker. A third mutant shows that the marker alone is enough | running |
| The pinned seeds of `clustersim` | Their logs are eight times as large, to hold as many syncs as before. No seed was changed, but a seed may no longer lead to the case for which it was pinned. That was not checked | reading |

### As strict as before, or stricter

| tests | verdict | checked by |
|---|---|---|
| The tests of `store` and `lognode` [in virtual time](virtual-time.md) | No assertion, limit, workload or seed changed. See the planted faults below | reading and running |
| The former expected failures for a full log disk, a stall behind a huge write, an abandoned huge write, and stores of two histories | The steps and limits are the same, and they must now pass | reading |
| `TestASiteThatWasAwayForThousandsOfElections` | It holds more elections, on a real lineage. The known issue had also named a lineage that was lost to damage. That case remains, with a row in [the protocol](../internal/voting/README.md#what-a-position-proves) and `TestAPositionThatCannotBeProvedIsNoAgreementAndStopsNobody` | reading |
| `TestAnOldDiskOfTheOnlyWitnessLooksLikeARestart` | It demands what the old test showed as a failure. The recovery that made this unsafe is now refused, its one exception is a known issue, and the limits still have the row | reading |
| `TestStoresThatCrashApartWithNoPastCanBeRecovered` | A store now refuses its disk without hard links, which has a test. The known issue stays, with an expected failure on a full disk | reading |
| The stories that gained `resume-expiry` or `--destroyed` | Each adds only the operator's new step, and fails if that step fails | reading |
| The check's upgrade stories | They start from 1.1.0, the only supported start, with the same faults and checks. The golden files still cover the data of 1.0.0 | reading |
| The mutant of a stall that resigning has not ended | It has a new story, and the old story is still told | running |
| The mutants of the whole system | Their first seeds and the length of the search are unchanged. With the larger logs all eleven are caught, though four no longer by their first seed | running |
| The judge of expiry in `clustersim`, and `awaitScrape` | Both are stricter. A hold may no longer end 0.2 s early, and the alerts are tried on a scrape that meets more conditions | reading |
| The judge of `votingsim` | It can be dismissed, but only the new runs with two histories do that | reading |
| The gateway's tests of its windows | They moved to package `admission` with the same limits | reading |

**Planted faults.** Twelve faults were planted one at a time, and only tests that had moved to virtual time were run against them. Eleven were caught.

| fault | tests that failed |
|---|---|
| A store saves nothing from its window when it stops | 10 |
| It writes no redo log | 4 |
| It follows another history; it takes a feed that lacks a partition; it does a repeated fetch twice | 1 each |
| It applies an entry after a gap | the store's own check panicked |
| It does not throttle a copy | 2 |
| It patches over lost ids | 4 |
| A log ignores what stores and gateways have seen | 3 |
| A log trims what a voter's dead store needs | 1 |
| A log trims regardless of its stores | 5 |
| A store does not hurry its flush for a log that wants to trim | none |

The last is no loss from the move: before it, the three tests of `lognode` with the smallest logs also passed with that fault, on the real clock. The rule lacks a test.

**One new test was wrong.** The set-up in `reserve_test.go` failed in 5 of 35 runs. It sized each disk after a fixed time, when the first redo segment sometimes still held 14 MB, so the store was never short of room.
It now waits until that segment has gone, and passed 40 of 40 runs. The free room and the checks are the same. The review made this change and the restorations above. [A second reader](#a-second-reading-of-the-reviews-own-changes) has checked the restorations, and the next section has the verdict on this change.

## NOFUNDS while expiry is paused

`TestACaptureThatARestoreGaveUpCanBeSentAgain` and its twin for a recovery demanded a final NOFUNDS during the pause, for a payment above the payer's available and held money together.
That answer is wrong, since a payment to that payer may be waiting for the pause to end. They now demand UNAVAILABLE during the pause, and NOFUNDS for the same payment after it.
A second reading agreed that the old demand was wrong. It found the first replacement weaker, since it asked for NOFUNDS only once the account was empty, and that is corrected.
It also read the wait that was added to the set-up in `store/reserve_test.go`, and found that test as strict as before.

## Regions

**The voting simulator's regrowth** demanded a seat for every witness. The policy now leaves one out if its seat would make the loss of a region fatal, which seed 289 of `TestRandomSeedsWithTwins` met.
`fullySeated` accepts exactly that case, by the simulator's own count of quorums. Without regions it demands what it did before.

**The cluster simulator's health** demanded a vote for every site. It now also accepts a twin that the leader calls ready. Its schedules without regions are unchanged.

**The roll call of the load** took every nil from LOOKUP for a malformed reply. For a payment that never got an answer, nil is right, and a drill whose cluster never became writable again was called wrong for it.
A nil for an id whose outcome a client was told is still a wrong answer, and now names the id.

## The split of the store

No limit, timing, workload or seed has changed. Tests that reached into the database's fields now call [hooks](../internal/store/db/whitebox.go) that do the same. These differ in more than names:

| test | change |
|---|---|
| `TestNoPastIsOfferedToTheFirstRelease` | removed, with [the code for a running 1.0.0](retiring-release-1-0-0.md) that it tested |
| `TestACopySaysWhenItWasMade` | demands the full answer in format 5 too, where it demanded the short one that 1.0.0 needed |
| the tests in `patch_test.go` that count attempts | compare the errors, where they compared pointers to them. Each attempt makes a new error |
| the tests in `failed_test.go` that fail a write of a copy | look for `(*DB).Ingest` in the stack, the new name of `(*replica).merge` |

## The fence of the last site, and the short probation

| test | change | why it is as strict |
|---|---|---|
| The stories `old_disk_opens_no_fence`, `last_site_restarts_while_a_witness_is_away` and `after_a_retirement_the_last_site_names_the_absent_witness` | They begin with "The format is 6", and are otherwise unchanged | They demand a refusal that [format 7 removes on purpose](fewer-needless-stops.md). The refusals that remain in format 7 are in `old_witness_opens_no_fence_of_the_panel`, `last_site_needs_two_witnesses_that_have_not_restarted` and `old_last_site_is_refused_by_two_of_three_witnesses` |
| `TestTrustMeansEveryEarlierQuorumIsRememberedByAnotherHost` | It moved to `quorum`, and also visits the halves of twins and of a last site that its panel fences | Every half that it visited before has the same expectation |
| The mutant "one change at a time" | It must now end in a panic, and not in a stall | A new assertion catches it earlier |
| `TestWholeCoreIsNotCaught` | It only reads the stories now | `TestStories` tells every one of them in every way, on the same core |
| `twins_crash_at_every_step_of_the_growth` | The twin stays down for 2 s longer | Otherwise the short probation ends the change before the story looks for it |
| `twins_join_a_running_cluster` | It no longer says which of two new twins gets the vote, and instead kills the first region and demands that writes resume | Either twin is right |

## The ledger's records in a backup

| test | change | why it is as strict |
|---|---|---|
| `TestBackupRestoreAndScrub` | A backup may also have openings, refunds, blocks of postings and entries of statements | Those are clients' data since format 7. Streams, replies, the layout and tombstones still fail the test, and its faults and forgeries are the same |

## The sequencer's second core

| test | change | why it is as strict |
|---|---|---|
| `TestOverlapChangesNoAnswer` | It is now `TestABacklogChangesNoAnswer`, and no longer demands that a second goroutine was used | That goroutine is gone. The seeds, the workload and the comparison of every answer are the same |

## The gateway's split

[The split](gateway-packages.md) put the state that they read into other packages.

| test | change | why it is as strict |
|---|---|---|
| The tests on the model of a flood | The model has a path of its own, instead of filling a stream's private queue | The workloads and assertions are the same. The test of a bulk load beside a storm [has one more](bug-storm-not-recognised.md) |
| `TestASlowQuorumIsNotTakenForAQueue` | It runs in `upstream`, on a router without goroutines | It checks the same wait, now for certain while the attempt is unconfirmed, and also before the stores have answered |
| `TestUnderAShortRetentionSilenceCostsNoWrite` | It ages the stream by moving the clock. Its check of the time between renewals is now in `TestUnderAShortRetentionAStreamIsRenewedInTimeOrTriedFirst` | Both assertions remain, and the new test also shows that such a stream sends an empty batch first |
| `TestAGatewayIsNotWritableWhileItRefusesAfterAFreeze` | It causes and ends the pause through the detector's methods | The assertions are the same |
| `TestOnlyALeaderOfTheFirstReleaseNeedShowNothing` | It is now `TestALeaderThatShowsNothingIsNotFollowed` | The one case that allowed such a leader now demands that it is refused |

## A second reading of everything since 527025d

A model that had made none of these changes read them, as of d53e64e2. Tests were matched by name across packages, and compared line by line with their identifiers masked, so that renames fell away.
That shows any change of a number, an operator or a statement. It would not show one named constant put in the place of another.

**No test vanished with its subject still there.** Fifteen names are gone. Seven were only renamed, and four were replaced, as the tables here and above say.
Four tested code that served only [release 1.0.0](retiring-release-1-0-0.md), and went with it.

### Weaker, and restored

| test | what was lost | now |
|---|---|---|
| `TestNoCommandAllocatesMuchMoreThanItIsCharged` | In format 7, which every new cluster has, the limit for captures between long names had risen from 4.7 MB to 17 MB. They take 12.5 MB | The old limit is back, as [a known bug](bug-captures-are-undercharged.md) |
| `TestAgainstRedis/redis-cli` | It looked only at LOOKUP's last field, and no longer at the state | It demands both |
| `TestAProofThatWasOverheardIsVoid` | It is stricter about proofs, but was the only test of the mark on a new authority, by which release 1.1.0 stops taking old ones | `TestOnlyASuccessorHasTheMarkThatTheLastReleaseLooksFor` |
| `FuzzDecodeEntry` | It ignored the order of effects in every format | It does so only from format 7 on |
| The story `after_a_retirement_the_last_site_names_the_absent_witness` | Two of its three restarts are still refused in format 7, but no story demanded their reason and remedies there | `after_a_retirement_a_restarted_witness_waits_for_the_absent_one` does |

### As strict as before

| change | verdict |
|---|---|
| The other two fence stories in format 6 | Format 7 has stories for the refusals that remain, and the new rule has three mutants. The test of `holdout recover` demands that a site and one witness are no longer called a fence |
| The mutant "one change at a time" | Any panic would now count, so it was run. The panic is that of `assertChangeIsLogged`, which is the right one |
| `TestWholeCoreIsNotCaught` | `TestStories` tells every story of that folder in every way, and fails on any violation. Under `-short` it takes a sample |
| `TestACopySaysWhenItWasMade` | Stricter. It has lost an exception for release 1.0.0 |
| The gateway's split | As its entry above says |
| `patch_test.go` | The same. If two attempts ever gave one error, the tests would wait in vain and fail |
| `fullySeated`, `demandHealth` | The same without regions. The second takes the cluster's own word for which twin stands by, but only while the other twin votes |
| The load's roll call | A nil is accepted only for an id whose outcome nobody was told |
| `TestABacklogChangesNoAnswer`, `TestBackupRestoreAndScrub` | As their entries above say |
| `TestABulkLoadOnManyConnectionsIsNotRefusedEvenBesideAStormFromItsHost` | Stricter: it also demands that every connection of the storm is recognised. Its model now stands in for the stream, whose sending it always bypassed. Capacities, lengths and limits are the same |
| The quorum tests, the Spin models and `check` | Their exceptions apply only to twins, to a last site that its panel fences, and to the ledger's new clients |

### Tests that a warm leader might bypass

- The sequencer's rig has no memory unless a test gives it one, so the tests of prefetching, parking and disputes still fetch. The hedger's tests have no log at all.
- The acceptance tests of stores and disputes, and the outsider's stuttering store, also use plain keys and reads, which always reach a store.
- In the cluster simulator, one run in five has no memory and two have too little. `TestSchedules` still fails if hedges become rare. The seeds that once failed keep their faults, but now draw a memory too. Nobody has checked that each would still show its old bug.
- The mutant "a hedge keeps the slots of its keys" is still caught by its first seed. "An account that comes with a hold" was caught by seed 13 and not by 2, so its search now begins there.

**The mutant "a hedge is read at the position of its read" had all but stopped reaching its case.** It was not caught in four minutes of one core, nor by seeds 1 to 100 on 527025d, so the log's memory is not the cause.
A gateway refuses an answer from before what it has itself answered, and a hedge that is 20 entries early nearly always is. The mutant now lacks that second line too, as the core's mutants lack `evidence.go`.
Seed 3 then catches it at once, and passed twice with only the second line taken out. A second reader agrees: the mutant still has the fault that it is named for, and the judge that must catch it is unchanged.

## `holdBack`, in the gateway's tests of unread input

`TestWhatWasHeldBackUntilItsIdMayBeForgottenNeverRuns/plain` failed once under the race detector on a busy machine: the command that should have been refused ran.
The test writes that command, and then moves the gateway's clock on by a whole retention. It took a PONG on a new connection as proof that the poller had dated the command first.
But a new connection's first command is read without the poller if it is already there. The command was then dated after the jump, and was rightly taken for a new one.
A real gateway dates input within milliseconds, or has been frozen, which it detects by other means.

That cause comes from reading; the failure was not reproduced. The test now waits for two rounds of the poller itself, and passed 60 times under the detector. Its times, commands and expectations are the same.

**A second reader finds both tests that use `holdBack` as strict as before.** Only the wait before the clock's jump has changed, and it waits on a connection of its own, so it cannot date the command itself.
With the gateway's call of `Observe` taken out, the test of a forgotten id failed five times in five, with TLS and without, both before the change and after it. Without that fault, both tests passed ten times in ten.

## Tests that depended on luck or on the machine's speed

[A second reader](#a-second-reading-of-the-changes-since-cca40dbf) has checked these changes.

| test | what was wrong | change | why it is as strict |
|---|---|---|---|
| `load.TestAnHonestBankPassesEveryKindOfLoadAgainAndAgain` | The load itself. Top-ups of the hot payer ignored the 40% that a hold gives back, so with half the payments as holds the payer gained 4 cents a payment. Each of the test's ten further tries inherited that balance, and was less likely to see NOFUNDS than the last | Top-ups allow for holds, and begin only after the first refusal. The test's loop of tries is gone | It demands the same counts, now of its first run |
| `transport.TestASlowLinkIsNotSilent` | A pause of the test's process for over 500 ms is a real silence. It failed three times under pauses of up to 700 ms | It runs in virtual time, on a simulated link | The rate, the frame, the limit on silence and the demand for a single connection are the same |
| `gateway.TestADeadlineCountsWhileTheReaderWaits` and `TestTheReportedLatencyIncludesTheTimeInTheSocket` | They slept 250 ms for the poller to date a command, and then moved the clock. We found this by reading | They wait for the poller itself. The second uses `holdBack` | The commands, the jumps of the clock and the assertions are the same |
| `acceptance.TestStatus` | It took for granted that no site is dropped while a cluster starts, and that all witnesses are seated at once. We found this by reading | It first waits for health, and for a count of changes that equals the history's | The loss of a site must still add exactly one change. After a calm start the count must still be 0 before it and 1 after it |
| `acceptance.TestAWalletOutlivesItsLeaders` | It killed the leader that one status named, which may be none during an election. We found this by reading | It waits for a status that names a leader | It still kills two leaders, at the same steps |
| `acceptance.TestPaymentsAreRightWhetherTheLeaderIsWarmColdOrShortOfMemory` | Its load ended after 16 s, and a later step would have waited in vain for payments. We found this by reading | The load runs until the last step is over, and for at least as long as before | Every fault now happens under load for certain |
| The gateway's tests on the model of a flood | The order of their clients was drawn without a seed, so a failure could not be replayed. None was failing | The seed is 1, or what `-flood-seed` says | Each run still tries one order, with the same demands. Repeated runs no longer try new orders |
| `mutants.TestEachRuleIsMissed` | A mutant had two minutes of real time, on cores that it shares with the other sweeps. We found this by reading | It has two minutes of CPU time | A mutant tells its story in one thread and never waits, so on an idle core the limit is the same |

## With the typed overlay

[A second reader](#a-second-reading-of-the-changes-since-cca40dbf) has checked these changes.

| test | what changed | why it is as strict |
|---|---|---|
| `TestNoCommandAllocatesMuchMoreThanItIsCharged` | In format 7, captures between long names were an expected failure under a raised ceiling. They now run as a gateway sends them: unpaid, and then at the price that the deferral names | Both runs must meet the original limit of 32 times their charge, and the second must capture |
| `TestVersionsAgreeWithAMapAsTheyGrowAndShrink` | It went with the table that it tested | `TestTheOverlayAgreesWithANaiveTwinAsItGrowsAndShrinks` does the same for the new one, and also takes writes back |
| The sequencer's rig | It gives the sequencer the cluster's secret, and passes replies through their encoding | No schedule, limit or assertion changed |

## The announcement of a dead gateway

`TestASubscriberHearsWhenItsGatewayChanges` required that a gateway's death is never announced, which was the bug. It now requires the announcement, and that it comes no sooner than 4 s after the death.
Its question for the new gateway goes over a second connection, so that the reply cannot race with that announcement. [A second reader](#a-second-reading-of-the-changes-since-cca40dbf) has checked this change.

## The ioredis client of `TestSentinelClientsFindAnotherGateway`

It failed once on four overloaded cores, after 40 payments and so before any gateway was killed. The client got UNKNOWN because it had itself closed its connection, which ioredis does when a change of gateway is announced.
We infer that a starved gateway looked silent to its sibling for a moment; the run left no record of that. Both the announcement and the reply are documented, so the test was wrong to allow neither.
The client now sends a payment again after that one reply. Any other error still ends it, and the sum of the payments must still be exact. [A second reader](#a-second-reading-of-the-changes-since-cca40dbf) has checked this change.

## With the write-back table

[A second reader](#a-second-reading-of-the-changes-since-cca40dbf) has checked these changes.

| test | what changed | why it is as strict |
|---|---|---|
| `TestACopyInManyRoundsLetsTheLogBeTrimmed` | It failed once on a busy machine, because the copy ended before the log had been trimmed. It then passed 40 times alone, before and after the change under test. Its slow link now also waits, after the first chunk, until the log has been trimmed | It still demands one copy, a trim during it, and every record. A store that did not flush during a copy would now wait in vain |
| `recoverFrom` and `recoverAt` in the store's rig | They pass on the mark of the position at which the era ends | No fault, schedule or assertion changed |
| `TestALayerGivesTheLastVersionOfEachPathInOrder` | It went with the sort that it tested | `TestATableAndItsSnapshotsAgreeWithMaps` uses the same kind of keys on the new sort |

## An expired key in a local read

The first draft of `TestALocalReadShowsNoKeyASecondAfterItsDeadline` slowed the leader's links without telling the simulation that this was a fault. The simulation then required holds to be released within a second, while the log stood still for three.
The test now declares the same fault with `inflict`, which lifts that requirement as it does in the other stories with thin links. The draft also required OK for the large write, which takes 3.6 s to cross and has a deadline of 3 s there. Its assertion about the key, its timing and its seed are unchanged, and it fails without the fix. [A second reader](#a-second-reading-of-the-changes-since-cca40dbf) has checked this change.

## A second reading of the changes since cca40dbf

A model that wrote none of them read every change to an existing test, rig or checker from `cca40dbf` to `b1a46d2b`. It worked from the diff, and judged by reading, without planting faults.

### The changes that are listed above

| change | verdict |
|---|---|
| The honest bank | It is stricter, since it has one try in place of eleven |
| The slow link | It is as strict. The old proxy's kilobyte in 10 ms is the new link's rate |
| The two tests of the poller, the wallet and the logs' memory | They are as strict. An interrupted load still runs its whole audit |
| `TestStatus` | It is as strict about the loss of a site and of a witness. It no longer fails if a site is dropped during the start, which nothing promises |
| The model of a flood | Each run is as strict. Other orders are now tried only with `-flood-seed` |
| The mutants | They are as strict. A mutant that reaches its limit still fails the test |
| The charge for captures, and the sequencer's rig | They are stricter |
| The overlay's naive twin | **It was weaker, and is restored.** It kept at most 20,000 versions where its predecessor kept 30,000 |
| The announcement of a dead gateway | It is as strict about the new behaviour as it was about the old |
| The ioredis client | **It is weaker by one reply,** and stays so. It no longer notices a needless announcement, which a starved gateway can cause. It still notices a lost or doubled payment, and any other error |
| The copy in many rounds | It demands the same outcome. The store now has longer for the flush that allows the trim, but that time was never a stated limit |
| The marks in `recoverFrom` and `recoverAt` | They are as strict, and the rig now does what a real recovery does |
| The expired key in a local read | Only a draft was changed. The test demands the promised second with no slack, and fails if the log was not held up |

### The changes that were not listed

| change | verdict |
|---|---|
| A trial asks for a STATEMENT, to learn whether the cluster has the ledger | **It was weaker, and is restored.** All of Porcupine's clients waited for that answer, so an outage at the start had no history. Now only the ledger's clients wait. If the probe gets a wrong answer or none, those are still left out in silence |
| A round also ends after 48 orders of the ledger, or after four of them without an outcome, and its 600 operations are shared by six clients at each gateway in place of four | Every operation is still judged. Each history of keys or payments is shorter, and there are more of them |
| The load dates a pipelined request when its batch is taken | Measured waits can only grow |
| The load gives a pipeline up to 125,000 requests a second in place of 50,000 | This changes the workload only above 200,000 a second at an entry point |
| `TestKeysThatShareAHashAreKeptApart` no longer counts the records that would be written | That step has moved to the write-back table, whose test counts them under a hash with many collisions |
| `TestAScanLooksAtNoVersionOfAnAccount` calls the MVCC buffer, where it called the database's scan | **It is narrower.** It still guards the buffer, but would not notice a scan that asked the buffer for too wide a span |
| The test of the wire's codec skips `RecordedReplies` and `EncodedEffects` | Both types are new. The sequencer's rig and `TestStoresAndMemoryGetWhatDecodeEntryGives` pass them through the codec |
| A schedule of the simulation takes `GOGC` from its environment | No seed, fault or check has changed |

### The functions that are gone

| function | its subject |
|---|---|
| `TestVersionsAgreeWithAMapAsTheyGrowAndShrink`, `TestALayerGivesTheLastVersionOfEachPathInOrder` | Each was replaced, and the replacement is tested |
| `TestAGatheringLaneRestsBetweenWrites` | `Network.Gather` is gone too |
| `BenchmarkLayerAdd` | It remains, and `BenchmarkSegmentAdd` times it |
| `BenchmarkScanPastAPeakWindow` | It remains, and has lost its benchmark |

### Continuous integration

`.ci/run` puts each package in exactly one group, and runs every group. The race detector runs on the same packages as before, with the same `-short` and the same number of schedules.
The outsider's stories, the check's self-tests, the comparison with etcd and the Go linters all remain. The tests of the store and the log now share their cores with the sweeps, which they never did before.

### A new test that depended on luck

`TestClosingEndsADrain` filled a socket, and required that a drain of the last 20 KB could not succeed. But a full socket can take more once late acknowledgements arrive or its buffers grow.
We found this by reading. The buffers now have a fixed size, and the outlet keeps another 512 KiB. The assertion is the same.

## A second reading of the reviews' own changes

Three of the reviews above changed tests themselves. A model that wrote none of the code read those changes, and every other change to an existing test from `b1a46d2b` to `55d74c43`.
It ran only the mutant of the log's sync. **None of the changes makes a test weaker.**

| change | verdict |
|---|---|
| A trial's clients no longer wait for the probe of the format (`9284a075`) | It is stricter, since an outage at the start has a history again. Only the trial ever set `Contest.Ledger`, so no caller loses clients. A probe that fails still leaves out the ledger's clients in silence |
| The mutant "the log is synced before it counts" (`74660188`) | It is as strict: it still keeps the write and drops the sync, and its first seed and its judge are the same. Seed 2 catches it, by a cluster that takes no write after a storm. Simulated disks never reach `sched.WriteAndSync`, which real disks use, so only that function's unit test guards its `fdatasync` |
| The overlay's naive twin (`cd76448e`) | It has its predecessor's sizes and number of steps again |
| `TestClosingEndsADrain` (`92061602`) | It is as strict. The further write must succeed, so the drain cannot fail merely because the outlet kept too much |
| The archiver's rig (`c1257ef1`) | It is as strict. Its two new faults are off in every older test |
| The five restorations in `dfd46802` | Each adds a demand or narrows an exception |
| The log's tests of damage and crashes (`2bd943a9`, `c62e0a6e`) | They are stricter. The small segments still run with the same seeds, also under `-short`, and the damage hits records again |
| The remaining limits of wrong clocks and exchanged files (`54333466`) | Every earlier assertion remains, with the same steps |
| The restored cases in `8217de61` | They are stricter. Each earlier case keeps its limits, and a refusal is excused for fewer payments |

## The story `full-disks` of the check

For root, it now runs without a user namespace, so that its demo can raise the priority of its links as the other stories' do. [The run that showed this](promise-check.md#at-55d74c43-with-a-fresh-seed) has the control.
A second reader found its assertions, limits, timing, workload and seed unchanged, and its mounts still private. A root that may not mount, as in some containers, can no longer play it.

## `TestAClientThatTimesOutSendsAgainAndTheReportFindsTheStall`

It failed once under the race detector. Its report showed that requests had waited up to 2 s to be sent, from the very start, so no writes flowed before the stall that it plants and no pause could show.
The package's other tests all start at that moment in the same process. The test now runs before them, with the same assertions, limits and workload.
With ten copies of the package under the detector beside 24 busy loops, it failed in 1 of 20 runs before the change and in 0 of 20 after it. That is too few runs to prove the cause.
In the same trial `TestALostEntryPointsOutcomesAreLearnedElsewhere` failed once, and its output was not kept. Another copy may have taken the port that it closes.

## Recoveries that must now name the lost voters

`holdout recover` [no longer goes ahead for a script](bug-recovery-without-a-fence.md#scripts) beside voters that are not fenced. Three tests relied on that, and their operator now gives `--destroyed`. Their assertions, limits, timing, workloads and seeds are as before.

| test | change |
|---|---|
| `TestNoHarmToOneFileOfTheLastSiteCostsMoreThanThatFile` | It names ash, which dies for good while the scene is set |
| the check's story `recovery-behind` | It first demands a refusal beside the paused voters, which is new, and then names them |
| the outsider's story `recovery` | It names the old voters, whether they were killed or paused |

[A second reader](#a-second-reading-of-the-changes-since-8506e0a3) has checked these.

## `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered`

Its expected failure wanted one posting for each expired hold. [The fix](bug-recovery-miscounts-expiries.md) gives up the postings in doubt instead.
So the test now demands FORKED at that gap, and behind it exactly one posting for each hold that was open again. Its faults, load and timing are the same. [A second reader](#a-second-reading-of-the-changes-since-8506e0a3) has checked this.

## `TestPartOfAFileIsNoList`

A file of users [may now lack its last newline](bug-resaved-files-are-refused.md). The test allows that one prefix, provided that it gives the whole list. Every shorter prefix must still be refused. [A second reader](#a-second-reading-of-the-changes-since-8506e0a3) has checked this.

## The outsider's stories

The outsider was removed, and with it the four stories that CI played. [one-independent-check.md](one-independent-check.md) names what covers each of its 75 stories, and lists what is weaker than before.

## Tests that a hold-up of their process could fail

[The search that found them](continuous-integration.md#when-the-whole-process-stands-still) stopped test processes for up to 2 s at a time. No fault, workload or seed has changed. [A second reader](#a-second-reading-of-the-changes-since-8506e0a3) has checked these changes.

| tests | what changed | why they are as strict |
|---|---|---|
| All that run a gateway before pretended sites | The gateway's clock counts at most 30 ms between two readings, and its links to those sites never time out | The gateway reads its clock every 10 ms, so only a hold-up is left out. Tests still lose messages by their scripts, and freeze the gateway by a jump of its clock |
| The two tests of `TestAClientThatGivesUpIsNoticedWhile…` | The clients' pause begins once the gateway has seen their commands | The pause and the demands are the same. Two new tests have the case in which it has not seen them |
| The three tests of a script that closes its side, and `TestBadInputHarmsNothing` | If 25 ms pass between the client's write and its close, the case is set up anew before anything is judged | Such a client is not a script. Only its own two calls are timed |
| `TestTheKernelTellsAScriptFromAClientThatGaveUp`, `TestAConnectionMayIdleBeforeItsFirstCommand`, and `withoutService` | They wait until the gateway is frozen, is reading, or has heard the refusal | They used to sleep, or to accept any reason for not being writable |
| `TestInputAfterAQuitIsPaidFor` | The clock is moved on while the connection waits for its budget | Without a charge there is no wait, and the client is never named |
| `TestASubscriberHearsWhenItsGatewayChanges` | A probe of a pretended sibling does not time out, and the test runs in parallel | No sibling in it is ever silent. Package `siblings` tests silence |
| Six tests of `lab/load`: the two of a timeout, the two of a lost gateway, giving up, and outcomes that never come | They run in virtual time, on pairs of Unix sockets | Their bodies are the same. The package's other tests still use TCP, but no longer time out on it; the drills do |
| The tests of `admin`, `maintenance`, `backup`, `reshape` and `safestop` that ask pretended servers | They run in virtual time, on `simnet`. One first sleeps until a week after the date that it names | Their assertions are the same, and so are the commands' timeouts |
| The transport's tests with keys | Their sockets ignore read deadlines | A thief's connection can now end only for distrust, and no longer for silence |
| `TestBackPressureFillsTheQueueAndLosesNothing`, and the count of lines in `TestTrafficResumesAfterASilentCutAndARestart` | A goroutine that only sleeps measures hold-ups. After one of 250 ms the case is not judged, and is set up anew | It must pass once without a hold-up, and a failure without one is final. The transport cannot delay that goroutine |
| `TestACopyBeginsAgainIfOnlyOlderSourcesAreLeft`, `TestASourceThatFailsMidWayIsReplaced`, `TestACopyGoesOnAfterACrash`, `TestTheDatabaseThatARebuildReplacesStillSupplies` | If the copy ends or breaks before the fault has struck, the case is set up anew, up to five times in all | The fault must still strike, and all that follows it is judged as before |
| `TestACopyInManyRoundsLetsTheLogBeTrimmed` | **Under the race detector its copy has 300 s, where it had 30 s,** as the two tests of racing reads do. It had not failed, but had used 25 s on less than half a core | Without the detector it still has 30 s |

## A second reading of the changes since 8506e0a3

A model that wrote none of the code read the changes to tests, to `internal/lab` and to `.ci`, from `8506e0a3` to `7f07a25b`. For the five commits that only move and rename, it compared the counts of numbers, comparisons and assertions instead. It planted no faults.
**No change lets a wrong answer or a lost write pass. Three give up a demand that is not a promise,** and those are in bold. [The outsider's stories](one-independent-check.md#a-second-reading) have their own verdict.

| change | verdict |
|---|---|
| Recoveries that name the lost voters | Stricter. The command now refuses more, and the tests demand that. |
| `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered` | Stricter than at `8506e0a3`, where it did not look at the feed. It accepts further postings before the gap, but counts those behind it exactly. |
| `TestPartOfAFileIsNoList` | As strict. The one prefix that it accepts must give the whole list. |
| The gateway's tests with a clock that leaves out hold-ups | As strict about answers. A stall that the gateway caused in all its goroutines would be left out too, so only the drills would show that. |
| The tests of `lab/load` and of the operator's packages in virtual time, and the transport's tests with keys | As strict. No assertion changed. |
| The cases that are set up anew, in `gateway`, `transport` and `store` | As strict. The repeat depends on a hold-up or on a fault that never struck, and a failure is final. |
| `TestACopyInManyRoundsLetsTheLogBeTrimmed` under the race detector; `TestTheDeploymentGuide`, whose script has four times as long; the wait for free ports, now 20 minutes | These limits only end a test that hangs. No promise rests on them. |
| Acceptance tests that looked at the status once, and now wait for it; `AwaitWhole`, `AwaitVoters` and `RolesAt` | As strict about safety. Where the cluster must not be writable or healthy, every look now checks that. A remedy may now appear later. |
| `finishUpgrade` | As strict. It repeats only the refusal that has changed nothing. |
| `TestStatus`, `TestFiveSitesToOneAndBack` and `TestDrainAndHandOver` | **They no longer fail if a healthy site loses its vote for a while.** The count of changes must agree with the history, where it had to be exact. A stall may rightly cause such a change, so the old demand was wrong on a real clock. |
| The drills `machine/leader` and `machine/hot-spare`, whose clients wait 15 s instead of 1 s | **A wait of over 1 s no longer fails them.** Any error from a gateway still does, and service must resume as before. A wait of over 2 s is reported as a missed aim. |
| The drills' tests use seed 1, where they drew one | **CI no longer tries new choices of victims.** `holdout drill` still does. |
| The golden files, the mutants, and `.ci/run` apart from the outsider | As strict, or stricter. |

The new tests are computations, or run in virtual time, or wait for conditions. Those that start no cluster passed 20 runs of 20. Two tests of real clusters passed both of two runs, but still depend on the machine. `TestTheTutorialsGiveTheAnswersThatTheyShow` needs a failover within the 10 s of a command's deadline.
`TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered` must, as before, stop a store within the 10 s that its holds last.

These 22 test functions are gone.

| at `8506e0a3` | now |
|---|---|
| `TestACrampedStoreGivesUpItsPastOnlyWhileItsLogFeedsIt`, `TestCrampedStoresThatCrashApartComeToOneState`, `TestDeletionsGiveACrampedStoreItsRoomBack` | The same tests, with `NearlyFull` for `Cramped` |
| `TestALobbyLeavesMostDescriptorsAlone`, `TestOneHostCannotFillTheQueueBehindTheLobby` | The same tests, with `Limiter` for `Lobby` |
| `TestAScriptMustNameTheVotersThatCannotBeFenced`, an expected failure | `TestVotersThatAreOnlyStoppedMustBeNamedToo` and `TestOnlyARefusedConnectionShowsThatAVoterIsStopped`, which must pass |
| `TestTheKeysTranscriptIsRedisOwn` | Nothing plays that transcript against Redis. `lab/differential` compares the commands |
| The outsider's tests of its own judges: `TestAChokedLeaderMayNotSilenceAGateway`, `TestACrashAndAFalseReadinessAreCaught`, `TestACutMustBeOneInstantInItsTime`, `TestADoctoredReplyIsCaught`, `TestAKilledGatewayExcusesOnlyItsOwnConnections`, `TestALateAnswerIsExcusedOnlyIfItsGatewayWasDown`, `TestAPlaceThatIsBackIsCaught`, `TestAWrongAnswerOfTheFloodIsCaught`, `TestAnHonestHistoryPasses`, `TestAnUncheckedPromiseFailsAWholeRun`, `TestCopiesThatDifferOrWereLeftOutAreCaught`, `TestOnlyEvenSharesOfWholeCopiesAreSettled`, `TestPlannedWorkAllowsNoError`, `TestWhatAStoppingGatewayLeftUnansweredMustNotApply`, `TestWhatOneReaderSawBindsTheNext` | Those judges are gone. `check/run --selftest` tests the judges of `check/` |

## Tests of whole clusters that a stall could fail

We found these by reading, before any of them had failed. [The entry](stalls-in-cluster-tests.md) has the runs. The counts of changes, the wait of 1 s and the varying seed [have since been restored](restored-fault-tests.md).

| test | change | what it still demands |
|---|---|---|
| All that use `demotest.Start` | It waits until every site votes with a whole copy, and the witnesses are seated. Four tests also wait for that after a restart | Every fault and assertion is the same |
| All that use `AwaitVoters` | It wants each voter in touch, and looks twice. Several tests also call it just before a kill | The same sites are killed in the same order |
| `TestStatus`, `TestFiveSitesToOneAndBack` | They demanded an exact count of changes. The count must now equal the shrinks and growths in the history, and be at least what the test caused. The JSON is awaited | A new panel or an election still must not count. **They no longer fail if a running site is dropped and taken back,** which a stall rightly causes |
| `TestDrainAndHandOver` | It no longer assumes that sea still leads when the drains begin, or that no election precedes the last handover | A drained site must be out at once, and exactly the others must then vote |
| `TestDroppedSitesNeverTakeOver`, `TestMetricsAlertsAndProbes`, `TestStoresThatStandAnExpiryApart…` | They killed voters in turn, which could leave time for a shrink. They now kill them at once. Two scrapes wait until the living processes answer | The refusals, remedies and alerts are the same |
| The first two of those, the interrupted recoveries, the later of two recoveries, the leader that cannot be heard, the removal of gateways, and `TestEveryDoor` | They wait for the status that they used to look at once | Where a status must not say writable or healthy, any status that does so still fails the test |
| `TestAnInterruptedCreationStartsOver` | It took ash for a founder if it voted in one status. Now ash must come to vote, and the history must not enrol a new disk for it | We checked that an emptied disk leaves those words in the history |
| `TestTheDeploymentGuide` | Its whole script had 90 s, and took 51 s on busy cores. It now has 360 s | That limit only ends a hang, and is no promise |
| The tests in `lab/upgrades` | They run `finish-upgrade` again if it changed nothing because a process did not answer | Any other refusal still fails them |
| The drills' short forms | A step that is meant for some number of voters waits for that number | The long forms keep to the clock, and every verdict is the same |
| The drills `machine/leader` and `machine/hot-spare` | Their clients gave up after 1 s, which counted as an error, although the aim for their waits is 2 s. They now wait for the gateway's answer | Any error or lost connection still fails them. **A wait of over 1 s no longer does** |
| The drills under `go test` | Their seed was random. It is now 1, or what `-seed` says, and we chose it before any run | Each run is as strict. Repeated runs no longer try new choices |

## A reading of the changes from b36831a7 to 706371b5

A model that wrote none of them read every change that took a line out of a test, and two earlier replacements that had not been checked.
**Three tests had lost a demand or a part of their load, and have it again. One old bound does not hold, and never did.**

| test | verdict |
|---|---|
| `TestAStoreThatFlushesTooOftenForSharedCheckpointsKeepsItsRedoLog`, `TestTheStoresThatKeepUpWriteRedoLogsWhileANeighbourLags` | Rightly removed. They said when a paused redo log must resume. No code pauses it now, whatever the flushes or the lag. `TestAStoresRedoLogGoesBackToAStalledNeighbourWhileThreeSitesVote` demands that it grows both before and during a stall, which is stricter |
| `TestStoresWithoutRedoLogsStillShareARecentPosition`, `TestASiteThatIsLeftWithFewVotersKeepsAllThatItsStoresHadLogged` | Stricter. The first allowed a loss of 1,200 entries with three voters. Their successor allows none that was logged, with two or three |
| `TestStoresResumeTheirRedoLogsAndFlushWhenEntriesStopComing` | **Lost:** no test demanded that the last entry is safe 3 s after writes stop. `TestStoresThatCrashThreeSecondsAfterTheLastEntryLoseNothing` does so now |
| `TestAPipelineOfEXPIREsIsNotSentAgainForEachLongValue` | **Weaker:** it had 5,000 values in place of 20,000, with the same limit of 20 repeats. It has 20,000 again, and passes |
| `TestABulkLoadOnASlowClusterNeverMeetsItsDeadline` | **Weaker.** Its predecessor, an expected failure, wanted at most 10,000 commands in the gateway, so that all could be answered in time. That bound [does not hold](bug-bulk-load-meets-its-deadline.md), since the fix restarts deadlines instead. The test demanded the outcome for only 30 s of a load that takes 200 s. It now runs until all 200,000 are paid, and none may fail |
| `TestNoRecoveryIsNumberedSoThatItCannotBeAbandoned` | Stricter. The false era is the same. The old test expected `--abandon` to fail. The new one demands that `recover` refuses before any order, names the gateway, and can be abandoned once that is stopped |
| `TestAnAPPENDCostsNoMoreThanWhatItAdds` | Rightly removed. It was the expected failure of a wrong guess at the cause, and the manual says that APPEND pays for the whole value. Two tests have the real cause |
| `TestAGatewayOnAnEmptyFolderRidesOutTheOutage` | Narrower: a log now tells the time. The old case, in which none does, is still refused, and [its entry](bug-empty-gateway-refuses.md) proves that it must be |
| `TestTimeBehindManyAnsweredCommandsCountsOnlyAfterAnOutage` | As strict for a long outage. A short one now refuses nothing, which a new test demands |
| The feed's comparison with Redis | XREAD from a made-up cursor is no longer compared, and must get FORKED. That is [a fix's cost](bug-reader-returns-to-the-original-cluster.md) |
| `TestALeaderThatLacksWhatWasAnsweredIsNotFollowed` | As strict about following. Only the reason may come later |
| `TestNothingOvertakesAPaymentThatWaitsToBeSentAgain`, `TestAPartyReturnsThoughNoPeerCanProveThatItMissedNoWrite`, and the tests of slow start and of stalling links | Stricter. The case that was fixed must pass, and the rest is still expected to fail |
| `TestAPartyToADisputeIsNotReaddressed`, `TestASecondMoveDoesNotCountOnTheProcessThatTheFirstStops`, `TestAPaymentThroughAnOldGatewayWaitsForTheSweep`, `TestACopyDoesNotMakeTheLogsWritesCostMore` | They were expected failures, and now pass in the layer that has the fix. The third accepts UNAVAILABLE if no store answers for a second, as its entry says |
| The other expected failures that became ordinary tests, the scrub's rulings, the mutants, and the tests of `reconcile` and `deploy/roll` | As strict, or stricter |

The same model read these later changes.

| test | verdict |
|---|---|
| `TestAFloodOfReadsLeavesTheFurthestGatewaysTheirShare` | As strict. Its model has the store's real queue, with the same load and limit. A new test demands 90% of a share |
| `TestAWaitingPaymentHoldsBackNoDebitThatLeavesItsMoney` | Needed, and as strict for a HOLD that can never succeed. Its HOLD is 101 and not 100, because one that lacks only held money now rightly holds debits back |
| `TestACommandHearsADistantCluster` | Stricter: the commands must hear answers that take 2.1 s, and not 1.1 |
| `TestNoReprieveOutlivesItsCommand`, `TestNothingOvertakesAPaymentThatWaitsToBeSentAgain` | They pass, but in format 8. No test is expected to fail in format 7 |

## A reading of the changes from 706371b5 to 71ec47ff

Another model, which wrote none of them, read every change that took a line out of a test, the lab or `check/`.
**Three expected failures had been dropped while their cases were still open, and are back. The stories excused too many failed commands, and now excuse fewer.** No stall excuses a wrong answer, a lost write or an error to a client.

| test | verdict |
|---|---|
| `lab/stalls/excuses.go`, with the counts of changes, the rolling restart and the waits of the `machine` drills | Stricter. A stall must be unbroken, long enough and of the right process, and a planned drop earns nothing. The removed `TestOnlyARecentStallExplainsADrop` has successors for all its cases. A stall of any core or of the disk still excuses every process, and so now does one of the demo's links |
| `check/stalls.go`, for limits on time | **Weaker, by exactly the time for which the recorder stood still.** That is kept, since the old judge failed a frozen machine and not the product. A server that is paused or slow by itself gains nothing |
| `check/stalls.go`, for an operator's commands | **Weaker, and narrowed.** A stall of 0.5 s anywhere in a command excused any failure, even a panic, or a wait of 80 s that ran out. A crash is final again, and so is a failure over 20 s after the stall. A rare failure within those 20 s can still hide, though the record notes it. The 10 s of rest after a stall can also let a command miss the moment at which its story aims |
| `changeCount.expectRefusal` | As strict about the outcome: a success fails at once, and the wanted words must come. Another refusal is passed over only within 2 s of a measured stall |
| The two tests of the feed in `lognode/repaired_test.go` | Needed, and the demands are the same. They now describe a store that has flushed. A store that reports no flush is told the log's true base, which `TestARepairedStoreThatIsDamagedInMidReplayBeginsAgainWithoutAPeer` needs. The test of the surplus id must now pass |
| `TestAPartyReturnsThoughNoPeerCanProveThatItMissedNoWrite` | Stricter. Its old case must now pass, with a further restart and a check of the copy's content. The new case has the same symptom, and is the one that the known issues describe |
| `TestAStoreWhoseReserveWasTakenCanBeRecovered` | Stricter. It keeps its disk and its load, and must now recover to the right state. The new expected failure is a further case |
| `TestNothingOvertakesAPaymentThatWaitsToBeSentAgain`, `TestNoReprieveOutlivesItsCommand` | **Lost:** they pass because they moved to format 8. Their failovers still fail in format 7, and are expected failures and known issues again |
| `TestAGatewayOnAnEmptyFolderRidesOutTheOutage`, which changed earlier | **Lost:** a proof that its old case cannot be fixed does not keep the promise. That expected failure is back too |
| `TestAListingIsConfirmedOnlyWhileItIsTrue` | Its row for PEXPIRE now waits until the key has expired. That is right, since the listing is true until then. The other rows are the same or new |
| `TestABulkLoadOnASlowClusterNeverMeetsItsDeadline`, the pipeline of EXPIREs, `TestAKnownLimitFollowsARisingRate`, the examples, and the old-disk leader's seed | Stricter. The first is as it was under `-short` |
| The tests of tracking, of a gateway that reaches only the leader, of floods, of distance, of an interrupted prune, the backups' storms, and the rigs | As strict, or stricter. The engine's rig runs the leader's own sweeps first, and new tests cover a command that comes before them |

**The new rules for stalls can fail by chance, on cores that are far too few.** By reading, there are three ways.

- Many short stalls can make a site's links look lossy, so that it is dropped on the policy's advice. No single stall explains that drop.
- A request can wait for two followers that stall at once, and no follower's stall counts.
- The stories see only the recorder's stalls, so a slow disk or one starved server excuses nothing, as before.

We did not loosen them. `.ci/run` gives the drills and the stories steps of their own, so only the first way concerns the tests that run beside many other clusters. The three tests that count changes passed 18 of 18 runs, with three clusters and other work on three cores.

## Two tests that lost their aim

Neither change alters what its test demands.

- **`TestTheDashboardInABrowser`** once waited in vain for an audit, and the load was still running. The lead had moved in the same second as the click on "Stop load", so we infer that the verdict above the button changed its height between aiming and clicking.
  A click that hits another element is now stopped and made again. A click that hits its button is never repeated.
- **`TestARepairedStoreThatIsDamagedInMidReplayBeginsAgainWithoutAPeer`** failed in 1 of 48 runs under the race detector. It stops a store, which can cost that site the lead, and then watched the old leader's scrub while the new leader repaired the store.
  It now waits for the lead to move first, as its neighbour already did.

## Tests that waited for each other's ports

One run of CI hung, because all 16 ranges of ports were held, and the tests that held them each waited for another. Four ranges are now kept for one such test at a time. `TestTestsThatNeedSeveralRangesAllFinish` has that case.

A model that had not written that fix saw its test hang without it, and **found that CI could still hang.** Only five ranges are assured, and `TestAStartRewritesTheUnreadableSlotsAndNoOthers` took eight. It kept the spare ones while it waited for more.
The new test runs in the same step of CI, and held all the others while it waited for the spare ones. Started together, the two hung in both of two runs.

The witness's test now has a subtest for each case, with the same demands. The test of the ports has sockets of its own, so it takes no range from its neighbours. The pair passed four of four runs.

We counted the ranges of each test in the gateway, the witness, the transport, the links and the commands, and read the tests of whole clusters. None needs over five, except two of the gateway's, which take another each time that the machine was too slow for their scene.
A subtest gets no spare range for its parent's sake. By reading, only `TestClients` has such a subtest, and a deadlock would take twelve at once.

## A third reading

A model that wrote none of these changes compared each with what it replaced. **Two had lost something, and have it again.**

| change | verdict |
|---|---|
| The dashboard's click, in 5905b34e | **Weaker, and narrowed.** It tried for 90 s, so a button that was covered for a minute passed. A click that missed could also still follow a link. It now tries three times, and cancels the default action. Two misses in a row still pass, where one used to fail |
| The wait for the lead to move, in 5905b34e | As strict: the faults and demands are the same. `TestARepairedStoreReplaysItsWholeLogWithoutAPeer` got the wait too |
| `check/stalls.go`, in 2268f1e7 | Stricter. It only adds two conditions under which a failure is final |
| `TestAnInterruptedPruneLeavesEveryKeptMoment` | As strict. The count of deletions includes the receipts, and is still exact. It tries only some points of interruption, and passed when we tried all |
| `TestStoresWithoutRedoLogsStillShareARecentPosition` | **Lost a part of its fault.** Its stores crashed 30 writes apart while three sites voted, and its successors' stores crash together. `TestStoresThatCrashApartWhileThreeSitesVoteShareARecentPosition` has the old load, fault and bound. The demand for no redo files and at most two checkpoints went with the pause |
| `TestASiteThatIsLeftWithFewVotersKeepsAllThatItsStoresHadLogged` | As strict. It is the case "two are left" of `TestASiteKeepsAllThatItsStoresHadLoggedHoweverManySitesVote` |
| `TestAStoreResumesItsRedoLogInTimeToGoBackToAStalledNeighbour` | Stricter. Its successor keeps the schedule, and wants the redo log to reach back to the stalled store and to grow throughout. It drops only the demand for a pause |
| `TestStoresResumeTheirRedoLogsAndFlushWhenEntriesStopComing` | As strict about loss. It wanted a flush after 3 s. Its successor cuts the power then, and wants every entry back |
| `TestABulkLoadIsNotReadFasterThanASlowClusterAnswersByItsDeadline` | Stricter. It was an expected failure, so its bound never held. Its successor must pass, and allows no failed command |
| Two new skips under `-short`: the backups' mutants, and `TestTheDefaultLogMemoryHolds40MillionAccounts` | Nothing is lost. Both tests are new, and `.ci/run` also runs them without `-short` |
| `TestStatusIsTakenAtItsWord` skips its full disk on a kernel that cannot fake one | Nothing is lost. In CI it fails instead |

## Rights, imports and the shorter manual

A model that wrote none of these changes read each diff. The trail changed no existing test's demands.

| change | verdict |
|---|---|
| `TestRESENDNeedsItsFormatAndTheRightToForce`, in ec44fcd3 | As strict. It wants the code `NOPERM`, as the contract does, in place of `ERR` with that word in its text. It still wants the MULTI undone |
| The list of metrics, in 63a4bfa0 | As strict about the metrics: `testdata/metrics.txt` began with exactly the names of the old table. No page has to describe a new metric now |
| `TestTheDeploymentGuide`, in 63a4bfa0 | **Slightly weaker in one answer.** The first transfer's two legs cancel, so its answer of 0 no longer shows that an amount moved. The benchmark that follows is the same, and still checks 100 balances |
| `TestTheReferenceIsCurrent`, in 63a4bfa0 | **Weaker, and meant to be.** The page is an index, so a change of a command's own flags or long help no longer shows there. It is no fault test. `TestNoFlagHasChanged` has since been added, and holds each flag and default to a list |
| `check/known.go` and the table of packages, in 63a4bfa0 | As strict. The two pages link exactly the bugs that the one did, so no further failure is excused |
| The tutorials' helper, `MaxRowBytes` and the new examples, in ddb6ed88 | As strict. They only move or add |
| IMPORT among the gateway's `testedApart`, in ddb6ed88 | Nothing is lost, since the command is new. [We tried it](trying-accountability.md) as five kinds of user on real processes |

## The checker's new model, silent stores and the split packages

An independent model judged these by reading the diffs. It ran nothing.

| change | verdict |
|---|---|
| The model of the wallets, in 13332f94 | As strict about the old commands, with one exception: before format 9, only a captured hold must show `captured`, as in 1.3.0. Postings are still compared field for field. **A refused RESEND may have any code,** if the model refuses it too; that command is new to the checker |
| The judge of statements, in 13332f94 | Stricter. An unexpected error no longer counts as an empty page |
| The selftests and `power-cut-ext4`, in 13332f94 | As strict. No lie was removed, and `cutPower` has the same steps. The wallets' load now mixes in the new options, and its selftest runs twice as long |
| The store's `fetch`, in c9611ce6 | Stricter. Silence now fails every caller, and so still fails the fuzz test |
| `TestStoreWhoseLastEntryDiffersOnlyInItsMarkIsNotFed`, in 1c3bbe0a | As strict as the four lines that it replaces: it wants no entries and no previous position. Its log is a made-up one, and the old test still runs the rest on a cluster |
| The tests that moved in f5abd4fb and 76e38400 | As strict. Only names changed, and the scrub's fake store no longer looks at a request's id |

## The pace after new keys

`TestKeysAreReplacedUnderLoad` failed once in CI, under the race detector on saturated cores. It wanted 250 rounds of traffic in 90 s, and got 153, with no error.
With twelve copies on ten cores, `d7baeb65` failed in three and took 69 to 90 s in the others. The present code failed in nine, and took 83 to 89 s in the others. So the test timed the machine. The two ran on different cores, once each, which leaves open whether a saturated cluster has become a tenth slower.

| change | an independent model's verdict, by reading |
|---|---|
| Each round gets the whole patience | **Rejected.** A lasting slowdown would have passed, in every test with that traffic |
| After 90 s, a cluster with its first keys starts beside it, and may do at most twice the rounds | Accepted, once the factor was 2 and not 4, and the control had to do 40 rounds. It no longer catches slowness that both share, or that ends before the control starts. With that path forced, five runs had ratios of 0.83 to 1.06 |
| The trail's test waits for the entry to be saved before it kills the gateway, and restores with logins | Slightly weaker. It no longer sees a gateway that answers before it has saved, which the product allows after 2 s. Only the recorder's own test demands that sync |

The deployment guide now makes two transfers, so its test again sees an amount move.

## One status that no leader answered

`TestPostingsOutliveTheirIDsTheirSnapshotsAndTheirCluster` failed once in CI, on saturated cores, with "keeps postings for 0 s". It asked for one status, and only a leader that answers in time fills in that field. It now waits for the first status that has a leader's answer, and demands the same value of that. So does the check of the pause after an upgrade, which had the same race. An independent model read both, and found them as strict.

Index: how it is tested | which fault tests changed and why, and where the new ones are weaker
