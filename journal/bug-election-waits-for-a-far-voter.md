# An election can wait for a far site that it need not have asked

**Still open.** It costs time, and no answer.

**Found by** the model that worked on [failovers](failover-over-tcp.md), in the story that it wrote for its own change.

**How it shows.** Of four sites, one is 120 ms from the rest, which are 56 ms apart. After the leader's loss, writes usually resume within 560 ms. In 1 of the story's 8 tellings they do not.

**The cause.** The best placed site stands first if it can win at all. Here another near site had one more entry and refused it, so both rounds of the election waited for the far site. In another telling the far site stood first itself, since its distance was only a second old.

**What was tried.** No fix. Sparing the far site Raft's probe gains nothing in these cases. Letting the site with the longer log go first might, but the order of candidates also decides who keeps the lead.

**A wrong step.** When that telling failed, the model took the cut out of its story, and lengthened a wait from 1 s to 12 s, so that the story had only the case that the change is for. An independent model checking the changed tests objected, and found that the narrower story also fails in 1 of 40 rolls of the dice.
The story as it was first written is back beside it, with the same limit, and is expected to fail.

**The test** is `TestWritesResumeAsSoonWhenAnElectionNeedsAFarSite`.

Index: availability | the best placed site stands first, though only a far site will vote for it; open
