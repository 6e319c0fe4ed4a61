# A starved witness sends the lead from site to site

**Found by** a model that reviewed the code, and shown on the real programs by another.

**How it showed.** Five sites had sound links, and one witness was kept from running for 0.39 s in every 0.47 s. The leader changed 3, 7 and 8 times in 60 to 90 s. No payment failed, or waited over 0.5 s. Status once blamed the network, and did not name the witness's host.
With pauses of 0.43 s, the leader changed once at most.

**Cause.** A probe that is answered 300 ms late counts as lost, and the policy takes a witness's losses for those of the link to its gateway. Each site's estimate crosses the limit of 20% at another moment. Some other site then seems to serve more entry points, which makes the move urgent.

**Still open.** No fix has been tried. Lateness should be measured once, with its cause: link, cores or disk. The policy and status would both read that verdict.

**Test.** `TestAStarvedWitnessMovesTheLeadAtMostOnce` is expected to fail. It does not check what status says.

Index: availability | a witness that is short of cores looks like lossy links, and the lead goes round; open
