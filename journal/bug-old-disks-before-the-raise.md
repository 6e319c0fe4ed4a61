# Before the raise, witnesses and gateways are not heard

**Open in format 5, and closed by `holdout finish-upgrade`.** An independent check saw it on real processes, with the case two-old-disks on a cluster that 1.0.0 had made.

**How it shows.** Several voters come back on old disks at once, and no site or store that knows better is in touch. They lead without acknowledged writes, though witnesses and gateways that saw those are running.

**Cause.** [The word of a witness or a gateway](bug-two-old-disks.md) is a position in fields that 1.0.0 cannot read. In format 5 the reply to a write has no position, so a gateway can hold a leader only to its reads.
A witness keeps only its marker, which may be ahead of what was committed, so to heed it could stop a sound cluster.

**What was done.** Nothing was built. Untried: a gateway could follow each acknowledged write with a read, for its position; and a witness's count of released writes, which is in format 5, could be compared with the log's.

**The test.** `TestAWitnessIsHeardBeforeTheFormatIsRaised` in `voting`, an expected failure.

## The attempt to break it

There is no fix to break.
