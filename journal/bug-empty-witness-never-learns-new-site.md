# A witness or gateway on a new disk never learned of an added site

**Fixed.** This also covers `empty-gateway-never-learns-new-sites`.

**Who found it.** An independent model that tested voting on the real programs.

**How it showed.** A site was added, and the founding site was lost. A witness then got a new disk, and started with the cluster file from before `site add`, which the manual allows. It refused the new site's log as unknown, and writes stayed stopped. A gateway in the same state never served.

**The cause.** A process asks the logs that it knows for the layout when it starts, and here it knew only a dead one. A log offered each layout to each peer once, and assumed that the peer would keep it.

**The fix.** A log compares layouts again with a peer that refuses it, or to which its control connection has been made anew (`Network.remind`). Acting on refusals alone was the first idea. It misses a log that was readdressed: the peer knows its name and admits it, but answers to the old address. No message has changed, nor has the rule about whose layout is believed.

**The test.** `TestAPeerThatHasForgottenTheLayoutIsToldAgain`, for a witness and a gateway, and for a log that was added or moved.

**The cost.** One short connection each time that a log reconnects to a peer or is refused, with at most one at a time for each peer. There is none while the cluster has its first layout, and nothing on the payments' path.

**A fault in the first fix.** Its test failed once in CI, and that was a real bug. `compareAgain` ignored a request while it paused after an earlier call, so a peer that restarted just then was never told.
It now counts the requests, and only a call that begins after one meets it. With 24 copies of the test on eight cores, 20 of about 4,000 runs failed before, and none of 7,168 afterwards.
`TestARequestToCompareAgainIsNotLostBehindAnother` fails without the change.

Index: availability | a witness or gateway on a new disk, with an old file, refused the only living logs
