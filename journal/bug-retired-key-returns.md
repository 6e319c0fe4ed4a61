# A retired log's key, at a process that missed the retirement

**Partly open.**

**How it showed.** In the case retired-key-returns, a gateway that was down while a site was retired took a forged layout from that site's log key. It was out of service even with the new cluster file.

**The cause.** A process can judge a caller only by its own layout, and believed the first log that called.

**The fix.** For its first 2 s, a process takes a layout only once a second log has offered the same bytes, or most of the other logs have said that they know of none later than its own
([offers.go](../internal/net/transport/offers.go)). So if two logs answer in that time, it learns of the retirement first, and refuses the thief.

**What is open.** A process that reaches fewer in that time still believes the thief, and until it learns of the retirement it takes that key's frames. It cannot insist on a second opinion. If four sites burn and are retired
while a gateway is down, that gateway must take the layout of the one log that is left, and what it sees then is just what it sees when a thief calls during a cut. Only word from outside tells them apart:
start the process with the new cluster file, or replace the authority. One that has taken a forged layout needs an empty folder.

**The tests.** `TestAProcessThatMissedARetirementAsksTheOtherLogs`, and the expected failure `TestAProcessThatMissedARetirementAndReachesNoOtherLog`, in `transport`. The case holds.

**What it cost.** A process that starts with an old layout, and reaches only one of several logs, waits up to 2 s for the new one.

**What did not work.** Comparing versions is not enough, since a thief can claim the true one. Nor is checking that a layout follows from the last, since a thief can retire the honest sites in it.

## The attempt to break it

An independent review looked for a fix of the rest, and concludes that none exists while the last site must serve alone. Take a gateway that last heard of the cluster before some time, and two runs after it.

1. All sites but S die, one by one, and are retired. The gateway reaches S alone, and must take its layout and its answers.
2. S is retired instead, and a thief gets its key and its disk. The gateway reaches the thief alone, who runs S as in the first run.

The gateway has the same files and hears the same in both. Had operators to sign layouts, the thief could not send one, but could still answer as the leader of the old layout, as S must be able to before anybody has retired the dead.
Only a certificate's expiry, or word from outside, ends that.

By the code, two more cases are open than the entry said. A process that was cut off during the retirement, and not restarted, asks for no second opinion. And the keys of two retired logs second each other.
The test of the fix fails without it.

A second reading tried a signature by an admin on each retirement, as [the order for a recovery](bug-fenced-voters-revive.md) has. It does not help: the thief need show no retirement, only hide its own, and the two runs above are the same without one.
The two further cases come down to those runs too, once the thief calls during the cut.

Index: security | a forged layout at a process that was away; partly open
