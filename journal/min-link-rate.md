# A stated minimum for the links replaces the guesses at them

A model made every run here.

## The problem

Nobody told the cluster what its links should carry, so the same constants had to serve 1 Mbit/s and 10 Gbit/s. Each guess bred another.

- A link was thin if it carried less than the *demand*. But a flood raises what is served to whatever the links carry, so the estimate needed five constants, and word from every gateway of whether writes waited.
- Each voter had a window that doubled like TCP's, so that a flood would leave nobody behind.
- A write of over 640 KiB was run, undone, and run again once padding had shown that the links could carry it.
- A link could still fail under such a write, so its release was withheld, and a leader could abandon it. That put an exception into Raft's rule for votes.

And the lead still [went round on healthy clusters](bug-lead-goes-round.md), because a reading of 130 to 320 Mbit/s was less than the log.

## The design

The operator states `min_link_rate`. [The notes on links](../internal/net/bandwidth/README.md) have the rules. All four guesses are gone, and the rule for votes is Raft's again.

| question | answer | why not otherwise |
|---|---|---|
| When is a link thin? | Under four fifths of the minimum | A link that is sold as 100 Mbit/s carries about 94 of TCP's payload, and readings err |
| How much may a voter lack? | The minimum for half of the lag bound, and large entries wait from half of that | Without the second rule, two of the largest writes put a voter past the lag bound |
| Which voter is waited for? | One that has kept the minimum since it fell half a second behind, with the write that is crossing counted in its favor | The bytes of the last half second would fail a sound link under one large entry. One queue at the minimum for all voters would excuse everybody whenever the load is above the minimum |
| When does a reading move the lead? | After 3 s without a rise of a quarter, or at once if it is under TCP's first window | After 3 s alone, a window that opens slowly still moves it. With "at once under 1 Mbit/s", so did a round trip of 300 ms and a growth of 1.5 |

The meter also raises a limit to what has since been delivered. A false reading used to stand for 3 s after the window had opened.

## What was kept, against the plan

- **A measure of the traffic,** of ten lines. It decides nothing about a sound link. Trials at the whole minimum would send 4 MB/s between five idle sites and three gateways, by our reckoning. And if every thin link cost its seat, a quiet cluster on links of 50 Mbit/s would end with one copy at its upgrade. So a thin link counts only if it carries less than the recent traffic, and an idle one is named only once something has met its limit.
- **The short queue before links that every write needs.** With the fixed bound alone, 31 MB could stand before a link of 0.1 Mbit/s, and the change that drops its voter would wait behind them. We first applied this only to thin links. Writes then waited 2.5 s after a flood over sound ones, and `flood_costs_no_copy` failed.
- **Taking back what a resigning leader has sent.** Without it, writes did not resume in time in 6 of 8 tellings of `leader_takes_back_a_huge_write`.

## What was given up

Most of this has since been won back: see [the huge write](bug-huge-write-on-a-thin-link.md#the-fix-that-stands) and [the flood](bug-flood-on-thin-links-costs-copies.md).

With the default minimum and no other change, seven stories and one test of the voting simulator failed. Three are floods, which pass once they state their links. One also needed a write that such a minimum allows. One passes again with a fix below. The others are now [stated limits](../docs/known-issues.md), with links of 1.1 to 2 Mbit/s under writes of 1.5 to 4 MB.

| case | before | now |
|---|---|---|
| A write needs longer than the lag bound to cross | It was refused, or all waited for it | A voter or the lead can be lost |
| A needed link thins under it, and a follower dies just then | The leader abandoned it, and writes resumed in time | They can pause until it has crossed |
| A flood on slow links whose rate nobody has stated | It cost no copy | It can cost copies, down to one site |

**A voter that takes more than the minimum, but less than the load, slows all writes.** The default is under the peak's 135 Mbit/s, so such a cluster should state 250.

## Two outages that the check of the changed tests found

An independent model pointed out that a story which is expected to fail never reaches its later sentences. So `huge_write_on_a_failed_link_costs_only_time` now plays the same faults to their end. In 10 of its 72 tellings, writes never resumed while a disk stayed stalled. No answer was wrong.

- **Of two sites, the leader proposed to drop the one behind the thin link, and its own disk never took that proposal.** Its marker had already run ahead to its last synced entry, which shut the other site out. The allowance for a crossing entry had hidden this. When it drops a site that is in touch, the marker now waits until the leader has synced its proposal, before which it could commit nothing of use.
- **Of three, one had a stalled disk and one a thin link.** Neither alone explained the stall, so the leader resigned every 2.4 s and sent the write again. The code before this change failed those four tellings too. The two now explain it together, and writes resume after about 80 s.

## The size of the code

The product lost 721 lines and gained 348. The gateway is still larger than release 1.3.0's, with 14,473 lines against 14,184. Without the commands that read the ledger, in `feed`, it has 12,551 against 12,580. Deleting the reading ahead of scans would have saved about 200, but would bring back their round trip.

## What was not tried

**No run was over real TCP with long round trips,** since this machine's kernel cannot delay packets. `TestAWindowThatOpensVerySlowlyIsNotTakenForAThinLink` has the real meter, round trips of 70 to 300 ms, and windows that grow by 2 to 100% in each.
A connection that stays under the minimum for 3 s without gaining a quarter still counts as a thin link. While a new leader's connections speed up, its writes still wait for them.

Index: availability | a stated minimum for links replaces the estimate of demand, the windows for voters, the clearance and the abandoning of huge writes
