# A starved witness sends the lead from site to site

**Found by** a model that reviewed the code, and shown on the real programs by another.

**How it showed.** Five sites had sound links, and one witness was kept from running for 0.39 s in every 0.47 s. The leader changed 3, 7 and 8 times in 60 to 90 s. No payment failed, or waited over 0.5 s. Status once blamed the network, and did not name the witness's host.
With pauses of 0.43 s, the leader changed once at most.

**Cause.** A probe that is answered 300 ms late counts as lost, and the policy takes a witness's losses for those of the link to its gateway. Each site's estimate crosses the limit of 20% at another moment. Some other site then seems to serve more entry points, which makes the move urgent.

A follower does the same. On separate machines its host took two or three cores, its link read as thin from whichever site led, and the lead moved three times in 10 s.

**Fix.** A witness now measures its starvation as a log does, and tells it in its answers to probes *(format 10)*. For 10 s after a host was short of cores, no site's link to it counts as better than the leader's. So it can lose its seat, but moves no lead. The reason for that, and status, name the cores.

That covers every host that loses half of its time, and only the worst of those that lose a quarter. On shared hosts most followers lose that much, and a fault at the leader's end must still show on some link.

| option | why not |
|---|---|
| Take a loss that all sites see for the witness's own | It needs no new field, but cannot tell cores from a lossy entry point, and does nothing for a follower, whose link only the leader fills |
| Subtract each pause from the probe's round trip | The witness would keep its seat while it held up elections |

**Cost.** A witness wakes about 70 times a second to measure. If the leader's link to a host really fails while that host is short of cores, the host loses its seat, where the lead would have moved.

**Tests.** `TestAStarvedWitnessMovesTheLeadAtMostOnce` and `TestAStarvedHostIsBlamedAndNotItsLinks` fail without the fix. The simulator's hosts now read their own pauses as the real meter would. `TestAFollowerThatIsShortOfCoresMovesNoLead` has the thin reading.

Index: availability | a witness or a follower that was short of cores looked like bad links, and the lead went round
