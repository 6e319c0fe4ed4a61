# A flood costs a copy on thin links whose rate nobody has stated

**Found by** an independent model that tried suspected bugs on the real programs.

**How it showed.** One site of three had steady links of 5 Mbit/s, which carried the usual load a hundred times over. One client then paid as fast as it could, and that site was voted out, in three runs of three.
Two sites with links of 1 Mbit/s were left with one voter, and with 2 Mbit/s or more both stayed. Release 1.3.0 slowed the flood and kept every vote. So does a `min_link_rate` that states the links' rate.

**Cause.** The leader waits only for a voter that takes the log at [`min_link_rate`](min-link-rate.md), which is 100 Mbit/s unless the cluster file states it. A file from release 1.3.0 never does, so an upgrade withdraws the protection without a warning.

**Fix.** The default says nothing of the links, so until the load has reached it, the leader goes by what they have been carrying. A stated rate works as before.

1. A voter may lack what it has taken in the last second, and 125 KB. That is release 1.3.0's window.
2. It is waited for while it takes 1 Mbit/s and half of the demand, which is what the policy asks of its link.
3. The demand cannot rise above what those voters carry. Release 1.3.0 needed five constants and word from the gateways to tell a flood from the load. With this ceiling, nothing has to.

**What failed on the way.** Each of these passed every story, and showed only on the real programs.

| links | what happened | why |
|---|---|---|
| 1 Mbit/s, two sites | "the log takes 1.99" | One entry of 256 KiB took 2 s to cross, and was counted in the tick that released it. Hence the ceiling |
| 1.5 Mbit/s to one of three | Dropped in the first second | The other two released its whole first window before its link had shown a limit. So the ceiling goes by what a voter has taken, until there is a reading |
| 2 Mbit/s to one of five, on busy cores | Dropped after 20 s | A voter that was short of cores for a moment was held to the default. One wrong verdict lets the flood in for good. A link that shows a limit now overrules that |
| 1 Mbit/s, two sites, on a busy disk | "writes queue for its disk, which takes 28 ms to sync" | They queued for the link. No follower's disk is now blamed for a queue while its link shows a limit |
| 1.5 Mbit/s | Dropped just after a handover | A new leader counts only its own term's bytes, so a voter that was taking the old backlog seemed to take nothing |

Two tests of slow disks in the cluster simulator then failed, with waits of 2.2 s. A follower that was ahead of the leader's slow disk seemed to lack what it had synced. And a follower's capped disk got the window that was meant for links.

**Results,** with default settings, and three clusters on three cores. Floods of 40 s left every site voting at 5 and 10 Mbit/s to one of three, 2 to one of five, 1.5 to one of three, and 1 between two.
At 1.2 Mbit/s to one of three, one run of two still lost that vote, probably because a reading fell under 1 Mbit/s. In three runs at 1.2 and 1.5 Mbit/s the lead moved once, to a site whose equally thin link showed no limit.

**What is left.** A link of under 1 Mbit/s that no write needs is not waited for. So `flood_costs_no_copy`, with 0.7 Mbit/s, still has to state its rate, although release 1.3.0 passed it.
And nothing tells a flood from a load that has grown. A voter that carries half of the load slows all writes, unless the stated rate is above its link's.

**Cost.** A burst on an idle cluster takes a few round trips to open the windows, as in release 1.3.0. From 100 Mbit/s of log on, nothing changes.

**Tests.** `TestAFloodCostsNoCopyUnderTheDefaultLinkRate` demands what it did, and passes. `flood_on_unequal_links` and `flood_and_a_dip` are told with and without a stated rate. `flood_of_large_entries_costs_no_copy` and `flood_outlasts_a_handover` are new. Each rule has a mutant.

Index: availability | under default settings, a flood cost the vote of a site with thin links; the leader now goes by what the links carry
