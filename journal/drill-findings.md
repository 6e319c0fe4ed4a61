# What the drills found

One paragraph for each finding: how it showed, what it was, and what now guards against it.

## The link simulator kept every dial to a frozen site
The page of `afternoon/freeze-leaders` showed the drill's own memory climbing to 969 MiB, against 372 MiB when sites were cut off
instead. The checker was the first suspect, but a heap profile had 97% in the link simulator, with 2,677 tunnels open after a minute.
A frozen process's kernel accepts every dial. Its peers give up and dial again, as they should, and each abandoned tunnel waited
with its buffers for the process to wake. A tunnel whose callee has never spoken now ends 2 s after its caller has
(`TestACallerIsNotKeptForACalleeThatNeverSpeaks`).

## A stalled disk under one store of the leader's site stopped all writes
`disks/stalled` and the first `chaos/brief` both broke promise 5: no write for 25 s, as long as the stall lasted. The store went on
applying entries in memory and reporting that it was current, so it kept its routes, while its workers all hung in reads. The rules
for a silent store and for one that is behind saw nothing wrong. A store now reports that it is not serving while any fetch has been
under way for 0.6 s. The worst wait for such a store is now 0.89 s (`TestAStoreWhoseReadsHangSaysThatItIsNotServing`).

## In a storm, reads starved writes, and writes ended as UNKNOWN
Of two first runs of `storm`, one had no write at one entry point for 10.8 s. The other served 29,946 writes/s of a capacity of 83,561,
and gateways gave up to 35,000 UNKNOWNs in three seconds. Their counters showed the number of answers going *up*: the stores were
busy with reads. The leader's prefetches waited in the same queue, and it has only 16,384 keys under way, so its rate fell as that
queue grew. Meanwhile each gateway kept 32,768 writes at the leader, where they aged past their deadline. Now prefetches go first
(`TestAPrefetchPassesAFullQueueOfReads`), a gateway keeps under way only what is answered in a second (`TestTheWindowFollowsTheRateOfAnswers`),
and it does not send a write that has less than two round trips left (`TestAWriteThatCannotBeAnsweredInTimeIsNotSent`). The three were
measured together: 57,890 writes/s of 83,229, and no UNKNOWN at the two gateways that were sampled.

## A storm moved the lead away, and back
"Writes wait 18 ms less at dal", and 5 s later "3 ms less at chi". Round trips are the least of 2 to 4 s of samples, which was meant to
leave out queues; but an overloaded leader has no sample without them. A longer window would have slowed every real move. Instead a
gain must now exceed how far the round trips to the entry points lie above their least (story `queues_do_not_move_the_leader`).

## With the last copy damaged, the status asked for a process that was up
`disks/last-log` and `disks/last-store` refused correctly, but said "service resumes when chi returns" and "start chi/store-0". Only
the process itself knew of the damage. The status now quotes it (`TestARefusalNamesTheVotersDamage`).

## Damage to the last record of a log passed for a tear
Found by reading, while writing those drills. Other sites or the witnesses notice a log that has grown shorter, but a last site
without outside witnesses has nobody. A second sync for every record would tell the two apart, at twice the cost. Instead, a receipt is
written behind each record once that is synced, and is not synced itself. It outlives a killed process always, and a power cut if
the kernel had written it back; only otherwise does damage still pass for a tear (`TestDamageToTheLastRecordOfAKilledProcessIsRefused`).
The receipt then caught the drill out: its torn write was the receipt, for whose sync it waited in vain.

## Raft read the disk under the voting lock
Known, and not reached by a drill: `disks/stalled` stalls no leader while a site is catching up. Entries for a site that is far
behind now come from memory or not at all, and another goroutine reads ahead (`TestTheCoreNeverReadsAppliedEntriesFromTheDisk`).

## What the fuzzers of running processes found
The decoders had fuzzers, and no finds. Messages that decode, but that no correct peer would send, were another matter:

- A log took voting messages from a gateway as if from the witness beside it, and one with the highest term made Raft panic at the
  next election. The sender must now be the voter itself (`FuzzPeer` in lognode).
- A snapshot with a voter that has no disk panicked Raft. The core now drops messages that are implausible in themselves
  (`FuzzReceive`). That is no defence against a leader that lies well: the protocol trusts its hosts.
- A malformed record from a store crashed the gateway, and would have crashed each leader in turn. It now counts as a failed
  fetch (`FuzzPeer` in gateway).
- A scan kept the position of an answer that it had refused, after which its connection could read nothing older
  (`TestAScanDoesNotKeepThePositionOfAnAnswerThatItRefused`).
- A witness's file with the highest generation lost the next save. A cap only moved the edge, as the fuzzer showed within seconds;
  generations are now compared by their difference (`FuzzStateFile`).

## Longer fuzzing
`FuzzReceive` had failed once, and its output was not kept. It is deterministic: 502 inputs of its corpus, ten times each, gave the same messages every
time, and none took over 51 ms. There are two ways for it to fail, and we cannot say which it was.

- **Go's own.** Of 1,048 runs of 300 ms on a busy machine, 28 ended in `context deadline exceeded`, with no input to blame. We took that for the whole answer, too soon.
- **A real find, after 13 minutes.** A forged snapshot carried a membership newer than itself. The site then took its own changes for ones that a recovery had
  overruled, proposed them again, and Raft panicked. Such a snapshot is now implausible. With a panic in the place of that check, the simulator's tests and those of forced
  recovery pass, so none of theirs is refused.

Changing the fields of messages at random instead of their bytes, 184,000 times, found one more way to stop a site: a committed change of membership that does not follow from
the one before. That stays. Only a log can send it, and a site that went on would not know who votes.

`engine.Sound` asked only whether a record decodes. So it took a hold without accounts, on which LOOKUP panicked, and an account that holds less than nothing, on which
a release would. It now checks the invariants too, and `FuzzSoundRecord` runs every command on what it lets through. Within 20 s that found one that we had missed:
a stream confirmed beyond its end, whose sweep never ends. The other way round, each effect that the engine's test world commits must be sound.

Fuzzers go stale, since `go test` runs only their seeds. `FuzzOpen` failed in two seconds, on a log of another version, which is rightly refused; it now demands that
refusal. The store's and the log's `FuzzPeer` never delivered the scrub's verdicts or other logs' milestones, which came later.

We also looked for tests that fail now and then: 378 runs of whole packages, each held to two cores with `taskset`, of which 11 were of the acceptance tests and 37 under `-race -short`. None failed.

## A leader on thin links stalled in bursts, and never resigned
The hour of chaos, at three sites, throttled all the leader's links to 0.5 Mbit/s. It led for 29 s more, and one entry point had no write
for 14.3 s. The rule was to resign after releasing nothing for 5 s, and we knew that a light load slipped under it; we had wrongly taken
that for harmless slowness. Replayed by hand, the oldest unreleased entry's age swung between 0 and 4.5 s: the throttled gateways send in
bursts, and each burst drained just in time. A shorter limit would make one slow moment in a storm an election. So stalls of over 1.2 s, each
within 5 s of the last, now count as one spell, and the leader resigns when that has lasted 5 s (story `leader_on_thin_links_stalls_in_bursts`,
which fails without the change; drill `laggard/leader-of-3`). The storm still has no election.

## A leader could not see that its clients were waiting
The hour of chaos was run again, twice. At a tenth of the peak it kept every promise. At 3,000 writes a second, with the first run's seed, it broke the
fifth once more: all the leader's links were throttled, and no write was acknowledged for 19 s. The leader did resign after 5 s. But the
other four split their vote, it won the next term with the longest log, and led for 17 s more.

**A wrong guess:** that a new leader does not count the wait for its own first entry. It does. The leader simply had no stall to see. The gateways
were resending over the same thin links, so little arrived that its followers kept up, and each answer came back after its client's deadline.
Throttling only the links to the entry points shows this alone (`laggard/leader-to-clients`): before the fix, no write for 49 s, until the links were healed.

| option | why not, or why |
|---|---|
| Judge by the probes' round trips | They grow under any overload, and the storm must depose nobody. Not built. |
| Gateways report their wait, and the leader resigns on that | The same objection. |
| The same, but only while the executor keeps running out of work, and only for most gateways | Chosen. An overloaded leader is never idle, and one entry point's own thin links are no reason to move. |

With that the promise held, but the full rate took 36 s: idle, the thin links looked sound again, and the lead moved back for speed. So a site that
resigned for this reason adds the wait to what it offers, for two minutes.

Two smaller changes came of the same record. A candidate now counts those who know of later entries when it judges a vote to be split, where it used to
wait the round out. And a leader that resigned for stalling stands back for 2.4 s, not 1.2.

## At two sites, the leader with the bad links dropped the sound site
With that fixed, the hour passed at 3,000 writes a second, and failed at a tenth of the peak. Two sites voted when all the leader's links were throttled.
After 1.2 s it dropped the other for "holding up writes". It was then the only voter, with nobody to resign for, and nothing was acknowledged
for 110 s, until the other had caught up over the thin link. This is the old trap of a leader that shrinks onto itself, which we had closed for cuts and not for thin links.

From inside, a thin link to the follower looks the same whichever end is at fault, and gateways wait just as long in both cases.

| option | why not, or why |
|---|---|
| Once alone, hold writes back until the other has caught up | At 0.5 Mbit/s, 1.2 s of that load takes half a minute. Not built. |
| At two sites, always resign before dropping | Every slow follower would cost an election and a second stall. Not built. |
| Time how long batches take to *reach* the leader | Chosen. That grows only if its own links are full. A gateway's Hello names its last batch, and overtakes it on another lane. |

`laggard/leader-of-2` has no write for 49 s without the rule. With it, eight runs of the short form had the full rate back after 7.1 to 7.6 s.
A review then pointed out that batches also wait when the leader's queue is full. Two voters with a thin link between them could have resigned in turn for ever,
so that time is left out.

## The same at four sites
An hour at 7e4fdab, before the fix above, had no write for 14.6 s, until the links were healed. Four sites voted when all of dal's links were throttled, and it led.

| s after dal's writes began to stall | |
|---|---|
| 2.8 | dal proposes to drop chi and sjc, which are 1.8 s behind. sea is just inside the bound, and with the panel two of four are a quorum. |
| 5.0 | dal resigns. chi is elected, commits the proposal that it inherited, and so votes itself out. |
| 6.0 | dal is elected again, by the two that are left. |
| 7.3 | dal drops sea, and is alone. |

The rule for two sites stops the last step, but dal would then need a second spell of 5 s to resign. **Our wrong guess** had been that only two sites
needed it, since a majority of laggards cannot be dropped. But voters never pass the limit at the same moment, and at four, half of them can be.

| option | why not, or why |
|---|---|
| The rule for two sites, at every size | Kept, but not enough: under a light load batches still fit through the links, and only the log does not. |
| Drop for lag only while those who stay are current | Once writes wait, one voter catches up a moment before the others, and they would be dropped then. Not built. |
| A second sign: every other voter lags, and at least two. Either sign counts for 1.2 s after it has gone | Chosen. It cannot shield a real laggard for long: that one holds up writes, the others catch up, and the sign goes. |

A leader that knows itself jammed now also resigns when one write has waited 2.4 s, so that a failed election still fits in the 10 s.

`holdout drill laggard/leader-of-4 --short --accounts 20000`, seeds 1 to 5, at 3,000 and at 15,000 writes a second, on 8 cores:

| | before | after |
|---|---|---|
| runs in which sound sites were dropped | 8 of 10 | 0 of 10 |
| the full rate is back after | 4.6 to 9.5 s | 6.1 to 9.6 s |
| elections in the storm | 0 | 0 |

So the drill shows the cause, but none of its runs had the hour's bad luck in the election, and it is no faster now. The quicker resignation seldom comes into play there:
gateways send less as answers slow down, so writes trickle. The simulator now tries all these rules, being told by a story what the gateways would report
(`leader_on_thin_links_drops_nobody`, `thin_link_between_the_last_two`, `laggard_is_spared_only_during_a_jam`, `leader_that_gateways_wait_for_gives_way`).

## At two sites, links that carried the requests but not the log
An hour of chaos throttles a leader only a few times. So we ran its faults densely for a while: mostly those of links, mostly on the leader, with up to three
sites simply dead, on twenty clusters at once. That schedule was thrown away, since it is only chaos with other dice.

It found a case with no gap in the writes at all. At two sites and 3,000 writes a second, links of 2 Mbit/s carry each gateway's batches, but not the log.
The leader saw neither sign of a jam, dropped the sound site after 3 to 8 s, and served alone. Nobody could catch up until its links were healed, so every new write had one copy.

| option | why not, or why |
|---|---|
| Give way before dropping, to see if the other does better | It looks the same from there, and then the thin site would be the one left alone. Not built. |
| Judge by the learners' lag | At two sites they are usually dead. Not built. |
| Send ballast to the gateways, and time it | Chosen. Only a third party can tell the two ends of a link apart. It costs nothing until the only follower lags by 500 ms. |

The ballast is that follower's backlog, which a link as thin as theirs cannot carry in time. It is capped at 256 KiB, for fear that TCP's slow start would make a sound link
look thin; we did not measure that. So links of over 4 Mbit/s always pass. The thin leader was left alone in 22 of 25 such throttles before, and in 2 of 22 with the sounding.

Those two were our own doing. Lest two sites with thin links take turns for ever, a leader does not sound if both have given way, and that was remembered for two minutes:
long enough to cover an unrelated throttle. It is now 30 s (`last_two_give_way_again_in_a_later_jam`). `laggard/narrow-of-2` fails without the sounding.
With 30 s, it was left alone in none of 36.

**Left as it is.** The dense runs also struck twice within seconds, which chaos never does. At three sites and 15,000 writes a second, the leader was frozen, and 1.4 s later a follower
was throttled. The new leader needed that follower to vote the frozen site out, and resigned after 8.5 s. The thin site then led for 5 s, and only after that was it dropped.
One entry point had no write for 9.6 s. Other double strikes had gaps of 3.7 s at most.

## A needed voter that is just too slow keeps its vote
At 30,000 writes a second, `laggard/inside-of-3` and `needed-of-3` keep the promises but miss their aim: the full rate is back only after 32 s, when the drill heals the link.
The last follower's link carries about what is offered, so the backlog of the failure never drains, and writes wait up to 7 s. It is never 1.2 s behind, and so is not dropped:
as we read it, the leader stops executing first, once its stores are 750 ms behind.

We tried dropping a needed voter that has lagged by 500 ms for 5 s on end. That did nothing (32.1 and 32.7 s, against 33.3 and 32.0), and was not committed. A looser rule would
fire, but it would also fire in any storm that fills that link, and give up the last spare copy for a little throughput. We leave that choice to the operator, and list it as a limit.

**Since settled** by [measuring the links](measuring-links.md): `laggard/backbone` failed at the peak, probably for the same reason. With links of 50 Mbit/s, nobody resigned or was dropped in three minutes, and the drill expects one site to be left.
So the choice above needs making again, for links that carry far less than the load. Time spent with execution held back for the followers would be a better sign than their lag.

## A drill that could not place its fault
At the peak, `disks/flipped-ids` found no file of ids to damage: with two million accounts, a store's first flush held only their opening. It now waits for a later one.

Index: what the tests and readers found | what the drills and fuzzers found
