# "Can lose" overlooked a leader that a thin link can elect

**Fixed.** Only the simulator has shown it.

**Found by** the model that fixed [the lag bound](bug-old-disk-leader-passes-the-lag-bound.md), in one of 19,200 new seeds. It failed before that fix too.

**How it showed.** In lasting seed 820161, sjc was cut off from sea, and had a thin link to dal. Status said "can lose 3". When the leader died, sjc was elected with dal's vote, and dropped both sea and dal. The third loss then stopped writes.

**Cause.** The search for the worst order of losses counts on no thin or lossy link, so it took sjc to be unelectable. That is cautious when it asks whether anybody can lead, but rash when it asks who might.

**Fix.** It also plays through each leader that only such links could elect, with the seats that this one would keep. Taking such a leader for the end of writes was rejected, since one site with doubtful links would then make the figure 0.

**Test.** `TestCanLoseAllowsForALeaderThatAThinLinkElects` fails without the fix. The figure there is now 2.

**Cost.** In 300 other seeds with lasting faults, the figure fell by one in 3. No voting rule changes.

Index: availability | "can lose" left out a leader that only a thin link could elect
