# A very thin link can cost a copy while no rate is stated

**Still open.** It is what the model that fixed [the flood](bug-flood-on-thin-links-costs-copies.md) and [the huge write](bug-huge-write-on-a-thin-link.md#the-fix-that-stands) could not win back from release 1.3.0.

**How it shows.** In the simulator, a voter with links of 2 Mbit/s loses its seat to one write of 4 MB, and one with 0.7 Mbit/s to a flood. On the real programs, a flood cost the seat at 1.2 Mbit/s in one run of two. Writes go on, and no answer is wrong.

**Cause.** An idle link shows no limit, so the leader cannot know that a write is too large for it. Once the write is in the log, promise 1 allows no wait of over 10 s. And the leader and the policy both give up on a link that reads under 1 Mbit/s.

**Options.** None was built.

| option | what stands against it |
|---|---|
| Try the links with padding before each large write, as release 1.3.0 did | Every large write on sound links then runs twice, and waits for a round trip |
| Always try idle links at 4 Mbit/s, and refuse by that reading | Padding would take a quarter of each thinner link for good |
| Wait for links under 1 Mbit/s too | A first window and one entry would take 0.5 Mbit/s past the lag bound, and a failed link would stop all writes until then |

**Test.** `TestAVeryThinLinkCostsNoCopyUnderTheDefaultLinkRate` is expected to fail. The same stories pass on links of 5 Mbit/s.

Index: availability | with no rate stated, a huge write or a flood can cost a site with very thin links its vote; open
