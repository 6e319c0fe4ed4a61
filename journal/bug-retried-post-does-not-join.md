# A retried POST does not wait for its original

**Open.** No fix has been tried.

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it shows.** A POST that is sent again while its original is under way reaches the leader as a second command. It pays once. But while the latency is above a client's timeout, no attempt is answered in time. The example wallet captures and refunds with POST.

**Cause.** `Idempotent` names only TRANSFER, HOLD, CAPTURE and RELEASE.

**What a fix would take.** POST could be added, but its reply says whether it was replayed, so the original's cannot be passed on as it is.

**Test.** `TestARetriedPOSTJoinsItsOriginal` is expected to fail.
