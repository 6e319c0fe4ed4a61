# One client's flood took five voters to one

The estimate of demand and the window that are described here have been replaced by [a stated minimum](min-link-rate.md).

**How it showed.** On links of 2 Mbit/s that never changed, one client wrote values of 60 KB on twelve connections, and the leader dropped all four other sites.
In the case flood-and-a-dip-cost-copies, links of 30 Mbit/s gave a third less during a flood, with the same end. Larger floods also made leaders resign one after another.

**Causes.**
1. While writes were held up, the demand rose to nine tenths of the highest rate served. Entries are released in lumps, so that could be more than any link carries.
2. A link that is kept just short of full shows no limit, and its site's lag was then held against it.
3. Until a limit showed, the leader took in up to 32 MiB. And it slowed down only for a majority's links.
4. A single write that needs longer than the lag bound to cross counted as a stall.
5. With a `log_limit`, a burst could fill a log that had never asked its stores to flush. Their 5 s of grace ran from each entry's release, and so were already over. Flood seeds 13 and 19 found this.

**Fix.** One rule, in [congestion.go](../internal/voting/congestion.go): only the demand may leave a voter behind, and all that comes on top of it goes at the pace of the slowest voter.
- Each voter has a window, which needs no meter. It begins at 64 KiB, and grows as fast as the voter takes entries.
- While the links are full, the demand rises no further than to 0.5 Mbit/s, an eighth of what is served, or its own peak of about the last day.
- A voter keeps its seat while its link carries half of the demand and 1 Mbit/s.
- Lag is excused, up to the lag bound, for 5 s after a limit showed, and while the site lacks more than the demand has written.
- The time that an entry of over 640 KiB needs on a link does not count towards the lag bound, until that entry is released. Promise 1 is about what is released.
  So an entry that is larger than any one value is released only once every voter has it that is worth waiting for.
- A store's grace runs from when the log first wanted to trim.

**Tests.** `TestFloods` runs the real servers in virtual time, at two to five sites. The stories `flood_and_a_dip`, `flood_on_unequal_links` and `oversize_write_costs_no_copy`, of which the last two have mutants.
The voting simulator now feeds the real estimate of the demand with what it serves of a flood.

**What was not enough.** With only the first two points, 4 of 200 floods still cost a copy or an election. Twelve connections can fill a link with so short a queue that nobody counts as waiting; hence the half.
And a burst that fitted into the sender's buffers got one mark, so the meter saw no queue; it now goes on marking for half a second.
Never letting the demand rise while writes waited, for whatever cause, left it near zero on a busy machine. The drills `laggard/leader` and `laggard/backbone` then kept links that really had failed.
Letting it rise as soon as the links no longer looked full cost a voter on starved cores, where the meter reads low. They now count as full until nobody waits.
Slowing down for every link, however thin, would have let one site on 0.5 Mbit/s hold the whole cluster to that.

**Cost.**
- A load that grows beyond one voter's link is refused in part, where that voter used to be dropped. So is a load whose links lose up to half. An operator who prefers throughput drains the site.
- A sudden load starts slowly, for a round trip for each doubling from 64 KiB.
- If a voter stops taking entries during a flood, and goes on answering heartbeats with a sound disk, writes can wait for up to the lag bound.

## The attempt to break it

An independent review ran 64 fresh floods in virtual time. None cost a copy, but two moved the lead. Both had small values that compress well, on links of 2 Mbit/s, which just carried them.
- **Seed 5027, fixed.** All links were alike. The policy asked of a link from another *site* that it have room for an entry point's requests, which were twenty times the log.
  The leader had been told those links' limits and its rivals had not, so they looked better. Such a link now needs room only for the log. `TestAFloodThatCompressesMovesNoLead` shows it, and the seed then passed 8 of 8.
- **Seed 5025, fixed later (below).** Only the leader's links were thin, and it handed over in good order, in 65 ms. That is [the rule](floods-and-copies.md#the-rule) which `laggard/overnight` demands, though `TestFloods` calls it an election.
  Of 96 more floods after the fix, only seed 6053 failed, in this same way.

The window did not wedge. In 24 schedules of the real servers a site was killed or frozen in mid-flood, on links of 2 to 30 Mbit/s, and the longest pause at any gateway was 6.8 s.
The story `loss_with_a_full_window` keeps that case, with stalled disks and a huge write too.
Nor did it slow a healthy cluster. `holdout bench --pipeline --warmup 0s` at 150,000 writes a second, just after opening its accounts, had a p99 of 60 to 62 ms at nyc in three runs, on an idle machine of 32 cores. Before the change it had 60, 60 and 109.

A cost that is missing above, from reading alone: all writes wait while one of over 1 MiB crosses the thinnest voter's link. For 4 MiB at 2 Mbit/s that is 17 s.
A second review showed it in the simulator, and it has [its own entry](bug-huge-write-on-a-thin-link.md). It read the fix for seed 5027, which only asks less of a link between sites, and found no hole.
Seeds 5025 and 6053 break no promise, which is that a flood costs no voter. It did not replay them.

**Seeds 5025 and 6053.** The links just carried the flood, so it counted as demand, and the policy then preferred a leader with a quarter to spare. That rule is for a link that became thin at night.
It now applies only to a link under 1 Mbit/s, or one that carries under four fifths of the highest demand of the last day. `TestAFloodMovesNoLead` replays both seeds, and `TestOnlyALinkThatHasShrunkMovesTheLead` has both sides of the rule.
The cost: a load that grows to the limit of the leader's links is refused beyond that, though another site could carry more, until an operator moves the lead.

Index: availability | one client's flood took five voters to one
