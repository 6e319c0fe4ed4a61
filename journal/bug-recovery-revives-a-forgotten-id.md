# A recovery revives a forgotten id, and a new payment with it is taken for a repeat

**This bug is open, and it gives a wrong answer.**

**Who found it.** An independent model that tested [the check for reused ids](bug-resend-swallows-a-reused-id.md) on the real programs.

**How it showed.** LOOKUP said that the id `rent` was forgotten, so a standing order used it again. The last voter died, and that write got UNKNOWN. After a forced recovery and `holdout resume-expiry`, its retry got the old payment's reply and moved nothing. The landlord had 100 of 200, in both runs.

**Cause.** Going back revives each id that lapsed in the lost history, for as long again as that history took to forget it. Only a RESEND is checked for this, and a write without an answer is not resent.

**Options.** We weighed these by reading, and built none.

| option | why not |
|---|---|
| Forget, when expiry resumes, every id that the lost history may have forgotten | The log cannot tell the lost history from the outage after it. An outage would use up the time in which a retry is safe, and a true retry would pay twice |
| Give the error of a RESEND to every repeat of such an id, until it has lapsed again | This seems the right one. But each client that retries would have to know the error, and the time of the fork must outlive the pause |

**Meanwhile.** The runbook has a client look up a reused id before it retries. A client that never uses an id twice is not affected.

**Test.** `TestAnIDThatALostHistoryHadForgottenStaysFree` is expected to fail.

Index: the books | open: after a recovery, a payment that reuses an id which the lost history had forgotten is taken for a repeat
