# A slow disk costs the last but one site its vote

**Found by** an independent model that tried suspected bugs on the real programs.

**How it showed.** Two sites voted, and the follower's syncs took 300 ms. It was voted out within 2 s, though it kept up with the log. The leader's site was destroyed 25 s later, and nothing was served until a recovery was forced, in three runs of three.
That recovery lost no payment, since the follower had still taken the log. A load that it cannot follow was not tried, and should lose some. Release 1.3.0 kept both votes, with payments of up to 0.6 s, and went on by itself.

**Cause.** [The rules for slow parts](slow-parts.md) unseat a voter whose syncs take over `SlowestLog`, 250 ms, even if its copy is the only other one.

**Still open.** No fix has been tried. The likely one keeps the last but one voter while payments meet their 2 s with it. That changes the voting rules, so it must pass the models and the simulator first.

**Test.** `TestTheLastButOneSiteKeepsItsVoteWithASlowDisk` is expected to fail. Its syncs take 250 to 500 ms. With 150 to 300 ms the bug did not show, since a disk is judged by its best recent reading.

Index: availability | a follower whose syncs take over 250 ms is voted out, even as the only other copy; open
