# The safe retry paid twice

**How it showed** (the case `late-attempt-pays-twice`). A client sent a TRANSFER to a frozen gateway, gave up, and paid through another. The first woke after `id_retention`, read the command, and paid again.

**The cause.** A command's age counted from when it was read, and the close behind it passed for a script's.

**The fix.** Three rules, for three kinds of evidence.

- [The close is judged by the kernel's times](bug-closed-client-misjudged.md), which stops this very case.
- A gateway that finds that it was frozen for half of `id_retention` refuses what it holds, and what it then finds in its sockets (`gateway/vigil.go`). That covers a client that has not closed.
- If its clock was frozen too, the log's time shows it. An idle stream is now forgotten after about half of `id_retention` at most, where it was always an hour, so neither a batch that was held up nor a new one can run. The id of the next stream is the log's time, which the gateway compares with its own clock.

**Tests.** `TestAFrozenGatewayRunsNothingThatItFindsOnWaking`, `TestAGatewayWhoseClockWasFrozenTooLearnsItFromTheLog`, `TestAStreamIsForgottenBeforeAnyId`, and for the healthy case `TestAShortFreezeCostsNoWrite` and `TestLongSilenceCostsNoWrite`.

**The cost.** After such a freeze a gateway refuses all commands for a second. Bytes that a proxy holds carry no sign of their age, so no gateway can refuse them.

**Attempts that failed.** Hanging up on whatever is read in the second after a freeze missed a frozen clock, a batch that had already left, and a second freeze within that second.

## The attempt to break it

An independent review froze gateways of the demo together with their clocks, past an `id_retention` of 20 s, with clients that did not close. A TRANSFER and a small script were stopped. **A MULTI of 200 KB paid twice.** Reading found three more holes, and tests showed them.

| hole | fix | test |
|---|---|---|
| A gateway's first heavy command gets a new stream, which had no older one to be compared with | All streams share one comparison. Before the first, the time of day at the gateway's start stands in for the log's time | `TestAFirstHeavyCommandDoesNotOutliveAFrozenClock`, `TestTheLogsTimeShowsEachFreezeOnce` |
| A clock that had run fast hid as much of a freeze | A stream that is forgotten sooner than it could be shows the clock to be wrong, and all the time since the last comparison counts | `TestAClockThatWasAheadHidesNoFreeze` |
| A stream was forgotten only by a sweep, which can be far behind | A batch that finds its stream due sweeps it | `TestAStreamEndsOnTimeWithoutASweep` |
| A gateway that was awake held a command without bound for a client that read no replies, or for a `command_deadline` above `id_retention` | No command waits for over three quarters of `id_retention`, or 15 s if that is more | `TestWhatWasHeldBackUntilItsIdMayBeForgottenNeverRuns`, `TestNoCommandWaitsUntilItsIdMayBeForgotten` |

The last fix at first took a first command under TLS to be as old as its handshake: `TestAConnectionMayIdleBeforeItsFirstCommand`.

## Short retentions, and a clock that was ahead

A second review took up what was left, and found one more hole.

| hole | fix | test |
|---|---|---|
| A stream lived for 15.5 s at least, and so outlived the ids of a retention under 20 s | Below that, its life and its renewals shrink in proportion. A retention under 2 s counts as 2 s | `TestAStreamIsForgottenBeforeAnyIdOfAVeryShortRetention`, `TestUnderAShortRetentionSilenceCostsNoWrite` |
| A wait of three quarters of `id_retention` and an unnoticed freeze of half of it add up to more | No command waits for over half | the second of those |
| A clock that was ahead hid a freeze from a new heavy stream, or after a cut | *(format 6)* Leaders tell their time several times a second. Of a gap in that, the gateway's clock may explain a quarter of `id_retention` at most | `TestAClockThatWasAheadHidesNoFreezeFromANewStream`, `TestAGapInTheLeadersTimeIsOneFreeze` |
| An answer that came after an outage passed for a sign that the stream lived. The next write got UNKNOWN for no reason | A stream's age counts from when its last answered batch was sent | `TestALateAnswerDoesNotRenewAStream` |

On the demo, with a retention of 5 s, a gateway that was frozen with its clock paid twice before these fixes, and once with them.

**The cost.** After three quarters of `id_retention` without a leader, a gateway refuses for a second. A retention under twice `command_deadline` shortens the deadline.
During an upgrade with a retention under 20 s, a gateway of 1.0.0 may renew its stream too seldom, and answer UNKNOWN to a write that follows a pause.

That left [two holes](#the-start-and-format-5), which are now closed.

## A third review

It read the changes for short retentions, and found no way to a second payment. The outsider's story `operator` showed one fault: **a gateway called itself writable during the second in which it refuses everything.**
That story restarts the demo with a retention of 5 s while the log's time is an hour ahead of the clocks. The demo reported itself ready, and the first commands got UNAVAILABLE.
Status, readiness and the gateway's word to its siblings now give the refusal: `TestAGatewayIsNotWritableWhileItRefusesAfterAFreeze`.

## The start, and format 5

| hole | fix | test |
|---|---|---|
| A gateway whose time of day was ahead, and that was frozen before it had heard any leader, saw just what a healthy one does | It does not listen until it has heard the log's time. After 2 s it listens anyway, and then refuses what came before that first hearing | `TestAGatewayThatStartsAheadAndIsFrozenAtOnce`, `TestWhatCameBeforeTheFirstLeaderWasHeardNeverRuns`; healthy, `TestAGatewayThatStartsInAFailoverRefusesNoCommand` |
| In format 5, a clock that had gained hid a freeze from the next stream | In that format the clock accounts for none of the time between two streams | `TestAClockThatHasGainedHidesNoFreezeBeforeTheSecondFormat` |
| It also hid one from a new heavy stream | That sends nothing until the light stream has been answered after it was registered | the same |

On the demo, with a retention of 8 s, a gateway started 25 s ahead behind a cut, and was frozen with its clock for as long. It paid twice before this, and once with it.

**The cost.** A gateway's port opens a round trip or two later, and up to 2 s later without a leader. A gateway that starts in a longer outage answers UNAVAILABLE to the commands that wait for its end, where it ran them.
It goes on refusing until it has found no further connection or input for ten ticks, which is 0.1 s, or for a second at most (`TestWakingFromAStartLastsOnlyWhileInputIsFound`). Like the second after any freeze, that
trusts a running gateway to reach its sockets in that many ticks. A first heavy command waits for one more round trip. In format 5, a cut that costs a gateway its stream may cost a second too.
A gateway that hears a leader within its 2 s no longer refuses for a second if its time of day is behind the log's.

**Attempts that failed.** Counting every start as a freeze, with the port open, refused the first commands of every healthy gateway. A port that stays shut for as long as there is no leader would tell clients nothing.

A later review attacked the word "writable" on the demo, with a retention of 4 s and four freezes of 2.2 to 5 s. Old and new connections asked for INFO and then wrote, some 4,000 times. No write was refused after a gateway had called itself writable, unless the freeze came between the two.

## The shut port broke restarts

An independent review restarted gateways of the demo. **After `holdout fault start` had returned, five connections of six were refused.** And in a restart of the whole cluster, a command that waited for the first leader got UNAVAILABLE, where a pause is promised.
By reading, a gateway also told its siblings that it took clients while its port was shut.

A gateway now keeps the log's time in its folder, once a minute. No command of its next run can be older than that time. So if the first time that it then hears is within half of `id_retention` of it, nothing is refused, whatever its own clock did.
It listens at once if its time of day suggests so. The file is only a hint: one that is old, damaged or missing costs what is told above, and nothing else. `fault start` waits for the port, and the word to siblings is true.

**Tests.** `TestARestartedGatewayListensAtOnceAndRidesOutTheOutage`, `TestStartReturnsOnceAGatewayListensForClients`, `TestAGatewayThatDoesNotListenYetSaysSo`; and that an old time dates nothing, `TestAKeptTimeThatIsOldDatesNoCommand`.
On the demo, all six connections were then served, and the whole restart was a pause. A gateway that was also emptied still refused the command that waited, which [was fixed later](bug-empty-gateway-refuses.md).

**The cost.** A small synced write a minute. In format 5 a gateway hears the log's time only when it registers a stream, so what it keeps may be too old to help.

Another review attacked the kept time, by reading. One from an old disk is only earlier, and so stricter. Another cluster's fails its checksum, and a restore makes a new cluster. The gateway's own clock decides only when the port opens.
A write that fails is logged and tried again. Release 1.0.0 looks at other files only in a folder that has no `identity.json`.
It found one weakness: a time kept before a forced recovery was believed after it. That could hide a freeze if the new era's time is far behind the old one's, and the gateway is frozen with its clock before its first leader. No second payment was reproduced.
The kept time now counts only in its own era: `TestATimeKeptBeforeARecoveryDatesNoCommand`. So after a recovery a gateway starts as on an empty folder, and `holdout recover` waits up to 2 s more for the gateways that run.

A further review tried that with real processes, in four recoveries: with two sites left, and with one site and three, two or one of the entry points. As soon as `holdout recover` had returned, it sent a write and a read to each gateway that was left, one after another. All were served at the first try.

Index: replies | a frozen gateway paid again after the id was forgotten
