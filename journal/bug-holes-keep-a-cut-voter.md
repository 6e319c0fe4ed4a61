# A cut was not worked around while every site had a hole

**How it showed.** With a store down at each of three sites, all three still voted 30 s after the link between the followers was cut. The leader died, the stores returned, and two whole sites had no leader.

**Cause.** The leader followed the policy's advice to drop a voter only if a whole copy stayed, even when there was none to keep.

**Fix.** If no voter is whole, it is enough that one stays which can make itself whole from its own disks.

**Test.** The story `cut_link_beside_holes_everywhere`, and its mutant.

**Cost.** The site that is dropped goes on getting the log, and its stores go on serving. If the leader dies, it is no voter.

## The attempt to break it

An independent review read the change, and found no fault. It ran no variation.

Index: availability | a cut between followers was not worked around while every site had a store down
