# A stalled leader and a huge write cost two waits in a row

**Open.** No answer is wrong.

**How it showed.** An independent review told `loss_with_a_full_window` on links of 1.8 to 2.1 Mbit/s. At 2.05, writes had not resumed after that story's 10 s in 2 of its 72 tellings.

**Cause.** The leader's disk stalls just as a write of 1.5 MB sets out over links that take 6 s to carry it. The leader resigns after 5.5 s, when some voters are about to have that write and others are not.
Its successor sends it again, and waits out the lag bound before it drops the voter that lacks it. Writes resume after about 12 s.

**Attempts.** None was built.

**Test.** `TestALeadersDiskStallsWhileAHugeWriteCrossesThinLinks` in `sim` is expected to fail. It also demands that writes resume within 13 s.
