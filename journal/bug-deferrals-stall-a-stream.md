# Many deferrals behind a parked batch stalled a stream for good

**How it shows.** One command waits for a store. Meanwhile over 65,536 other commands of its stream are deferred, for example because they meet long values. The stream's next batch is then never run, even after the store has answered.
No answer is wrong. We found this by reading, and have not seen it in a running cluster.

    go test ./internal/engine -run TestDeferralsBehindAParkedBatchDoNotStallTheStream

**Cause.** Each deferral leaves a stop in the stream's record until the gateway confirms it. To bound that record, a batch was early if it left over 65,536 stops unconfirmed, which an honest gateway's window ruled out.
With [parking](parking.md), answered commands leave the window, but the gateway can confirm nothing beyond the parked batch. And every copy of a batch confirms only what the first did, so the early batch stayed early.

**Fix.** In format 7, a command that would add a stop to a full record is refused with UNAVAILABLE instead. It has had no effect, and the record stays within its bound.

**Our wrong guess** was that confirmed stops were being kept for the parked command's sake. We wrote a fix and a test for that, and both passed. But the test's batches confirmed more than a real gateway can.

**Not chosen.** The gateway could count unconfirmed deferrals against its window. Then one slow store would again hold up every connection of the stream.

Index: availability | over 65,536 deferrals behind a parked batch stalled a stream for good
