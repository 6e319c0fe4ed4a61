# Before the raise, witnesses and gateways were not heard

**Fixed for processes of the new release, whichever release acknowledged the writes. Open for those that still run 1.0.0.**

**How it showed.** An independent check ran the case two-old-disks on the new binary, with a cluster that 1.0.0 had made and that was still in format 5. The transfer was lost, through the very gateway that had acknowledged it, and with three witnesses running.

**Cause.** [The word of a witness or a gateway](bug-two-old-disks.md) is a position in fields that 1.0.0 cannot read, and so waited for format 6.

**Fix.** The fields now go in format 5 too, as the tails of their messages. A receiver puts a pulse before its welcome, which 1.0.0 passes over, and a sender leaves the tails off on a connection without one.
To go by the peer's last hello was weighed and not built: it may be rolled back while a frame waits. A witness keeps its position after its state, in the same slot, where 1.0.0 does not look.
A leader that lacks a gateway's term says so with `wire.HoldsNone`, since silence now means 1.0.0. The case then held, also with the entry points late, and so did three old disks with the gateways, or the whole entry points, restarted.

**Tests.** `TestOldDisksAtEveryLogBeforeAnUpgradeIsFinished`, `TestATailGoesOnlyOnAConnectionThatALaterReleaseHasWelcomed`, `TestWithoutItsTailAMessageIsOfTheFirstFormat`,
`TestEvidenceIsKeptWhereTheFirstReleaseDoesNotLook` and `TestOnlyALeaderOfTheFirstReleaseNeedShowNothing`.

**Cost.** Those of two-old-disks now begin with the new binary: a longer restart if no witness answers, and a position in five messages. In format 5 a welcome is 12 bytes longer.

## What a leader on 1.0.0 acknowledged

Such a leader gives no position with a marker, nor with a write's reply.

- **A witness** has a count of released writes and the log's time then, also if 1.0.0 wrote its state. It now tells those, with its marker. A log that lacks the marker, and had fewer writes by that time, does not lead.
  Both figures only rise along a log, so a sound one passes as soon as it has caught up. The marker judges no other log, since it may never have been committed.
- **A gateway** holds such a leader's reply until a read of its own has given a position. It also reads before it follows such a leader. If the position rules out what it has answered, it follows no leader on 1.0.0 from that term on, until a new one has shown that it has the writes.

With real processes, a cluster on 1.0.0 was killed, its three voters were put back to snapshots, and all were started on the new binary. Before, transfers were lost. Now it refuses, and serves once the newest disks are back.
With new gateways, and the voters restored on 1.0.0, a gateway used to answer a stale balance once their log had grown. Now it refuses, and status gives the remedy.

**Tests.** `TestAWitnessIsHeardBeforeTheFormatIsRaised`, with a mutant, and `TestAMarkerJudgesNoOtherLog` in `voting`; `TestAWitnessIsHeardOnWhatTheFirstReleaseAcknowledged` in `lognode`; and `sounding_test.go` in `gateway`.

**Cost.** While the gateway is new and the leader runs 1.0.0, each write and each failover takes a read's round trip more, and needs a store that the gateway reaches. In one run of the demo, a write took 63 ms and not 44. A gateway that has caught such a leader on an old disk refuses the right disks too, until their logs run the new release or it restarts.

## What is left, and why nothing can close it

1. **Only processes on 1.0.0 knew.** Such a gateway tells a log no position or count at all. Such a witness tells its marker, and the marker alone proves nothing. Take two sites and three witnesses, where the leader marks an entry that only it has.
   In one run a single witness records it, the leader dies, and the other site is rightly elected by the other two. In another, two record it, the entry is committed and more follow, and one of those witnesses and both sites go back to old disks.
   The first witness then returns with a marker of the same term, beyond the log, in both runs. The first must go on serving. `TestAWitnessThatRunsTheFirstReleaseIsHeard` shows it, as an expected failure. A witness that is rolled back to 1.0.0 is such a witness.
2. **The restored logs run 1.0.0.** They take only answers from a witness. Where its vote is needed, its marker refuses them already. Otherwise only a later term has any effect, and that costs them an election, after which they take writes at once.
   From a gateway they take only requests, so each gateway can protect only its own clients. Their log shows a gateway nothing but its present position, which looks sound once it has passed the lost one.
3. A count names no entry. A short history that has trimmed that time away, and has taken as many writes since, passes. `TestAShortHistoryThatHasTrimmedThatTimeAndCaughtUpInWrites` shows it, as an expected failure.
   A log that 1.0.0 has trimmed keeps nothing of that time, so it is just like a sound one beside a witness that was long away. The new release could keep more, but too late to save a write.
   To catch up, the short history must have acknowledged writes of its own before that witness was heard. It could not wait, since the witness might have been dead. From then on, one side's writes are lost whatever is done.

## The attempt to break it

An independent review found no hole in the first fix. It read every sender of the five messages: each that can have a tail goes through `SendWithTail`, none is relayed, and nothing follows the tail in format 5.
A witness's position stays true however old it is, and counts only in its own era.

With real processes under load, three voters on the new release went back to old disks while all entry points ran 1.0.0 but one witness, and then but one gateway. Each time they refused, and served once the newest disks were back.
A cluster was also rolled forward and back by kills, and had an election, a move, a rebuild and a forced recovery on 1.0.0. It was rolled forward, raised and restarted, with no wrong answer.
So was one with TLS that was recovered on the new release before it went back. Backups of each release were restored by the other, and those clusters rolled both ways. The first attempt met [another bug](bug-recovered-file-is-refused.md).

Another read the second fix, and found three holes, each now with a test that fails without its fix.

- A held reply was passed on for the position of another leader, which need not have that write: `TestAHeldReplyIsNotPassedOnForAnotherLeadersPosition`.
- While no store answered, each repeat of a reply was held too, without bound: `TestRepeatedRepliesDoNotPileUpWhileNoStoreAnswers`.
- A log with too few writes passed if it had trimmed the marker's entry and restarted, since it could not then be shown to lack that. The count alone now decides there: `TestAWitnessOfTheFirstReleaseIsHeardAfterTheLogIsTrimmed`.

It found no way for true counts to stop a sound log, after a restore, a recovery or a marker that was never committed. Nor did it find a reply that comes twice or out of order, or a sound leader on 1.0.0 that is taken for a short one.
With those fixes, the two runs of real processes above held again. So did a sound cluster under load with new entry points, whose leaders were killed and paused, and whose sites were all restarted on 1.0.0, on the new release, and on 1.0.0 again.
