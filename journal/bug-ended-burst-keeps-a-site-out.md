# A burst that has ended keeps a site from voting

**Found by** an independent model.

**How it showed.** A site had caught up over links of 4 Mbit/s, and the cluster was idle. It voted again after 43 s, where release 1.3.0 took 10. Until then the cluster could lose one site fewer.

**Cause.** A link under `min_link_rate` must carry a quarter more than the load before its site gets a seat. The load is `bandwidth.Traffic`: the busiest recent second, which fades with a time constant of 20 s. So a burst still counts long after its end.

**Still open.** No fix has been tried. The memory has a purpose, since a link that thins slows the traffic to its own rate. Giving a seat probably needs the present load, and only taking one the remembered load.

**Test.** `TestABurstThatHasEndedKeepsNoSiteOut` is expected to fail. After 2 MB in 10 s, the site that has caught up votes within 20 s. After the same bytes in 0.2 s, it takes 30 to 40 s.

Index: availability | a remembered burst counts as the load, and keeps a site with thin links out; open
