# Status spoke of an old disk where there was none

**Fixed.**

**Who found it.** An independent model saw "leads, but lacks writes that this gateway has seen, and may be on an old disk" in a run that restored no disk. The remedy beside it names `holdout recover`.

**The cause.** A gateway follows a leader only once a status of that leader shows all that the gateway has answered. A status that was held up on a link fails that test, and so does one that was sent before the leader had heard from the gateway.
The gateway was right to wait, but it worded every such wait as an old disk. This cause was found by reading and shown in a unit test. The original run was not repeated.

**The fix.** For the first second, it says that the leader has yet to tell how far its log goes. Whom it follows has not changed.

**The test.** `TestALateStatusIsNoSignOfAnOldDisk`. `TestALeaderThatLacksWhatWasAnsweredIsNotFollowed` now lets that second pass before it looks at the wording.

Index: availability | status spoke of an old disk where there was none
