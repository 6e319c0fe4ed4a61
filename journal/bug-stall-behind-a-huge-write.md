# A stalled leader and a huge write stopped writes, and still pause them too long

The stop for good is fixed. **The long pause is open.** No answer is wrong.

**How it showed.** An independent review told `loss_with_a_full_window` on links of 1.8 to 2.1 Mbit/s. At 2.05, writes had not resumed after that story's 10 s in 2 of its 72 tellings. At 2.03 they never did.

**Cause.** The leader's disk stalls just as a write of 1.5 MB sets out over links that take 6 s to carry it. The leader resigns after 5.5 s, when some voters are about to have that write and others are not.
Its successor sends it again, and waits out the lag bound before it drops the voter that lacks it. Writes resume after about 12 s.
If most voters lacked it, each successor resigned just before the write had crossed, and the next began again.

**Fix.** A site that has resigned over a stall, and has seen nothing released since, waits twice as long the next time, up to 16 times as long, unless its own disk is slow.
On twenty links from 2.00 to 2.19 Mbit/s, writes then resume within 27 s. Nothing was built against the first waits.

**Cost.** A leader that is itself at fault, and is elected again, keeps the lead longer.

**Test.** `TestALeadersDiskStallsWhileAHugeWriteCrossesThinLinks` in `sim` is expected to fail. It first demands that writes resume within 39 s, which fails without the fix.
The story `successors_outwait_a_huge_write` has the fix's mutant.

## The attempt to break it

An independent review asked, by reading, whether a stalled leader can now hold on for longer. One whose disk is stalled, or that has no explanation for the stall, resigns as soon as before.
Any other waits longer only if it has resigned over this very stall, stood back, won again, and waited its usual time once more. The others have then had their chance to lead, and with the default timers over 10 s have passed already.
