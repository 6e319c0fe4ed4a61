# Small writes stop if the leader dies just after a voter's link has become thin

**Open.**

**Who found it.** An independent model testing the voting rules saw 16 s without a write, twice, and left it as a lead.

**How it showed.** Three sites vote, and clients write values of 3 KB. One follower pauses briefly, the other's links fall to 0.15 Mbit/s, and the leader is killed 2 s later.
With real processes and four clients, writes paused for 25.2 s, which breaks promise 5. They resumed by themselves. With one client, three runs paused for 1.4, 4.9 and 9.9 s.

**Cause.** Until a link shows its limit, the leader lets the usual load go on without that voter: see `window` in [congestion.go](../internal/voting/congestion.go). When the leader dies, that voter is needed for a majority, and even its own removal waits behind its backlog.
In the run above, 165 writes were acknowledged after the link thinned, and they need 26 s to cross it. So this is [the pause behind a huge write](bug-huge-write-on-a-thin-link.md#what-is-still-open), but it needs no large write.

In the voting simulator it needs no paused follower either. The leader died after 0.5, 1, 2, 3, 4, 5, 6 and 15 seconds' worth of writes had followed the thinning:

| load | link | paused for over 10 s |
|---|---|---|
| 2.4 Mbit/s | 0.15 Mbit/s | at 1 s |
| 2.4 Mbit/s | 1.1 Mbit/s | never |
| 24 Mbit/s | 1.1 Mbit/s | at 0.5 and 1 s |
| 24 Mbit/s | 100 Mbit/s | never |

**A pause that looks the same.** In another real run the leader had dropped both the paused follower and the thin one before it was killed. It was the only voter, so writes rightly waited for its return, and status said so. The first report does not show which of the two it met.

**Why it is not fixed.** No fix was built, since neither way is small or safe.
- The backlog could be bounded by what any link carries in 10 s. At 0.15 Mbit/s that is 187 KB, which would hold a healthy cluster to 25 Mbit/s over a round trip of 60 ms. A thinner link would break it again.
- The needed voter could skip its backlog, and acknowledge entries that it lacks. It would then count as a copy that it is not. That takes a new kind of vote, and new models.

**Test.** `TestWritesResumeWhenTheLeaderDiesJustAfterALinkThins` is expected to fail. Its control, with a link that carries the load, must pass.
