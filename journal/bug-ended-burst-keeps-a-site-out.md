# A burst that has ended keeps a site from voting

**Found by** an independent model.

**How it showed.** A site had caught up over links of 4 Mbit/s, and the cluster was idle. It voted again after 43 s, where release 1.3.0 took 10. Until then the cluster could lose one site fewer.

**Cause.** A link under `min_link_rate` must carry a quarter more than the load before its site gets a seat. The load is `bandwidth.Traffic`: the busiest recent second, which fades with a time constant of 20 s. So a burst still counts long after its end.

**Fix.** The memory has one purpose: a link that thins slows the traffic to its own rate. So it is kept only while the link to a voter or an entry point shows a limit. After 5 s without one, the present rate is the demand.
We had meant to give seats by the present load, and take them by the remembered one. A site would then have lost its new seat 5 s later.

**Cost.** If bursts come further apart than 5 s and its probation, a thin site gets its vote between them. It then slows the next burst, or is dropped again if its link is under a stated rate.

**Tests.** `TestABurstThatHasEndedKeepsNoSiteOut` demands what it did, and passes. `TestABurstIsForgottenUnlessALinkShowsALimit` has both halves of the rule.

Index: availability | a remembered burst counted as the load, and kept a site with thin links out
