# A retried POST did not wait for its original

**Who found it.** An independent model that compared the manual and the journal with the promises.

**How it showed.** A POST that was sent again while its original was under way reached the leader as a second command. It paid once. But while the latency was above a client's timeout, no attempt was answered in time. The example wallet captures and refunds with POST.

**Cause.** `Idempotent` named only TRANSFER, HOLD, CAPTURE and RELEASE. A receipt says whether it was replayed, so the original's cannot be passed on as it is.

**Fix.** `Reply.Repeated` makes the retry's answer, which is the same receipt with `replayed` 1. ADJUST and ALTER had the same fault, and join too.

**Cost.** The same list tells the gateway which pipelines are retrying. So a pipeline that keeps repeating POSTs is now shed, as one of TRANSFERs is.

**Test.** `TestARetriedPOSTJoinsItsOriginal` compares the joined answer with the leader's own answer to a later retry, for each of these commands.

Index: availability | a retried POST does not wait for its original
