# A stalled leader and a huge write stopped writes

Links this thin are now under [a stated minimum](min-link-rate.md). The leader no longer gives way early behind a huge write, and the stories pass without that.

No answer was wrong.

**How it showed.** An independent review told `loss_with_a_full_window` on links of 1.8 to 2.1 Mbit/s. At 2.05, writes had not resumed after that story's 10 s in 2 of its 72 tellings. At 2.03 they never did.

**Cause.** The leader's disk stalls just as a write of 1.5 MB sets out over links that take 6 s to carry it. The leader resigns after 5.5 s, when some voters are about to have that write and others are not.
Its successor sends it again, and waits out the lag bound before it drops the voter that lacks it. Writes resume after about 12 s.
If most voters lacked it, each successor resigned just before the write had crossed, and the next began again.

**Fix.** A site that has resigned over a stall, and has seen nothing released since, waits twice as long the next time, up to 16 times as long, unless its own disk is slow.
On twenty links from 2.00 to 2.19 Mbit/s, writes then resume within 27 s.

**Second fix.** A leader whose disk has stalled for 2.4 s, while a voter in touch still awaits an oversize entry, gives way and [takes that entry back](bug-huge-write-on-a-thin-link.md#an-abandoned-write-kept-the-links-full).
Either nobody has it then, or a successor has 7 s for what its links were tried to carry in 5. The leader used to wait 5.5 s, and promise 5 has no room for two such waits.

A stall or a death of the leader was then told 1,152 ways: at two to five sites, 0 to 4 s into a write of 1.5 MB, on 18 links from 1.2 to 7 Mbit/s. From 1.8 Mbit/s up, writes resumed within 10 s in all.
Some failed at 1.2 and 1.6. A real leader refuses that write below 2.4 Mbit/s, so there the link must have thinned within seconds of the failure, and that is two failures.

**Cost.** A leader that is itself at fault, and is elected again, keeps the lead longer.

**Test.** `TestALeadersDiskStallsWhileAHugeWriteCrossesThinLinks` in `votingsim` demands the 10 s that it did as an expected failure.
The story `two_successors_outwait_a_huge_write` has the first fix's mutant, and `disk_stalls_behind_a_huge_write` the second's.

## The attempt to break it

An independent review asked, by reading, whether a stalled leader can now hold on for longer. One whose disk is stalled, or that has no explanation for the stall, resigns as soon as before.
Any other waits longer only if it has resigned over this very stall, stood back, won again, and waited its usual time once more. The others have then had their chance to lead, and with the default timers over 10 s have passed already.

A second review **found that the second fix cost elections that could not help.** A stall of 3 s that all disks shared, behind a write of 1.5 MB on fast links, changed the leader at two, three and five sites.
Worse, the leader also resigned if every log was full, when no election can be written down and reads need it to stay. Neither happened before that fix.
It now gives way early only for a follower that tells of a prompt disk, and never if every log is full. The stories `slow_disks_behind_a_huge_write` and `full_disks_behind_a_huge_write` have mutants.
A shared stall can still cost an election if the write needs over 2.4 s to cross, since a follower that has nothing to sync cannot tell of it.

Index: availability | a leader's disk stalled while a huge write crossed slow links, and writes paused for up to 27 s
