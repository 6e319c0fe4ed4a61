# Bug: a local read showed a key for seconds after its deadline

**Status.** Fixed. `TestALocalReadShowsNoKeyASecondAfterItsDeadline` shows it.

## What happened

[Local reads](../docs/local-reads.md) may show a key for up to a second after its deadline. On the demo, we set a lock for 2 s, slowed the leader's links to the other sites to 2 Mbit/s,
and wrote a value of 0.9 MB. A connection in READONLY still saw the lock 2.9 s after its deadline, and 2.8 s in a second run. Without the fault it saw the lock for 0.04 s.

## The cause

The gateway's probe proves that a position lacks no write which was acknowledged a second ago. It does not prove that the position's *time* is recent.
While the large write crosses, nothing is released or acknowledged, but reads are still confirmed. So every probe approved the same position, and a local read judged deadlines by the time of that position.
The same must happen whenever the log pauses under a leader that keeps its seat. Cutting the sites off from each other did not show it, and gave 0.66 s.

## The fix

The leader tells each ordinary read the present time, and so it tells each probe. A local read now takes the present of the newest probe that admits it.
If it rests on a key whose deadline lies between its position and that present, it goes through the log, as an ordinary read does.

The other option was to refuse every position whose time is over a second behind the probe's. That would send all local reads to the leader during such a pause, though hardly any of them depend on the time.

Index: availability | while the log paused, a local read showed a key for seconds after its deadline
