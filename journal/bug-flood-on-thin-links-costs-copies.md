# A flood costs a copy on thin links whose rate nobody has stated

**Found by** an independent model that tried suspected bugs on the real programs.

**How it showed.** One site of three had steady links of 5 Mbit/s, which carried the usual load a hundred times over. One client then paid as fast as it could, and that site was voted out, in three runs of three.
Two sites with links of 1 Mbit/s were left with one voter, and with 2 Mbit/s or more both stayed. Release 1.3.0 slowed the flood and kept every vote. So does a `min_link_rate` that states the links' rate.

**Cause.** The leader waits only for a voter that takes the log at [`min_link_rate`](min-link-rate.md), which is 100 Mbit/s unless the cluster file states it. A file from release 1.3.0 never does, so an upgrade withdraws the protection without a warning.

**Still open.** No fix has been tried. While no rate is stated, the leader could wait for any voter that carries the usual load.

**Test.** `TestAFloodCostsNoCopyUnderTheDefaultLinkRate` is expected to fail. With the rate stated, the same story passes.

Index: availability | under default settings, a flood costs the vote of a site with thin links; open
