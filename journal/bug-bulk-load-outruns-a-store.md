# A bulk load outran the stores of slower sites

[Windows of bytes](one-flow-control.md) have replaced the debt for lag in format 9, and fixed what was open here.

A connection that pays [is no longer slowed](payments-beside-a-slow-store.md), even for its other writes.

This bug is fixed for a store that is a few times too slow, and open beyond that.

**Who found it.** The model that ran [the peak on separate machines](peak-on-separate-machines.md). Opening 40 million accounts got three of five sites voted out.

**Cause.** A write waits for logs, and for the one copy that the leader reads. Only compaction debt made it wait for the other stores. A store that was short of cores, or had a slow disk but few sorted runs, just fell behind. At 5 s that is a hole, and at 10 s it can cost the vote.

**Fix.** The leader adds debt for a voter's store that is over 1 s behind the furthest. Gateways then slow all but payments and lone writes, down to their lowest rate at 3 s. No format is needed.
Slowing the writes would not help a store that has stopped, is catching up after a restart, or is over 15 s behind. Those add no debt.

**On the real programs,** three sites shared three cores, and one connection opened accounts as fast as it could. We slowed one follower's store by stopping it for 100 ms again and again. Each cell is one run.

| the store runs in between for | its speed against the load's | before | after |
|---|---|---|---|
| 150 ms | about a sixth | voted out, with 3.2 million accounts opened in 20 s | keeps its vote, with a passing hole; 1.3 million accounts |
| 20 ms | about a fifteenth | voted out | voted out |

**Cost.** A bulk load now runs at the pace of the slowest voter, as the first row shows.

**What is still open.** The first 2 s of a load pass before it is slowed. A store that is ten times too slow needs 20 s for those alone. Acting sooner would slow writes for every short pause of a store. A bulk load would have to start slowly and speed up while all voters keep pace.

One silence of over a second also [ended the slowing](testing-resend-from-outside.md#a-slow-store), even for a store at half the load's speed. `TestABulkLoadIsSlowedForAStoreThatWasSilentOnce` shows it.

**The fix for a silent store.** Only a restart now excuses a store that is behind. A silence had done so too, so that a frozen store would cost clients nothing while it caught up. That reason went when connections that pay stopped being slowed. The price is that a bulk load now also waits while a voter's store catches up after a pause of under 15 s. In one run on real processes, with a store that ran for 6 ms in every 106, the load fell from 65,000 to as few as 12,000 writes a second and the site kept its vote. That run does not show whether the store was ever silent for a second.

**Tests.** `TestABulkLoadIsSlowedToThePaceOfAVotersStore`, `TestAStoreThatStopsOrRestartsSlowsNoWrites` and `TestAStoreThatIsHopelesslyBehindSlowsNoWrites` play the stores and a gateway to the leader's real table. `TestABulkLoadDoesNotOutrunAStoreThatIsTenTimesSlower` is expected to fail.

Index: availability | a bulk load ran at the pace of the fastest site, and cost slower ones their votes
