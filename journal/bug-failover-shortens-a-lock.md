# A failover took up to 50 ms from every lifetime

Index: time | a new leader no longer follows the time of day past what the clocks that ran through the vacancy say

**Who found it.** An independent model testing [the fix for locks](bug-one-wrong-clock-gives-a-lock-two-holders.md). Release 1.4.0 has it too.

**How it showed.** All clocks ran at the right rate, and four of eight showed 42 ms more. After the leader's site was killed, `SET NX PX 5000` was granted again up to 28 ms early, on links without delay.

**Cause.** A new leader measured the vacancy by the time of day wherever that was within 50 ms of the clocks that had run through it. But the log's skew may be 50 ms stale, and the median of the wall clocks moves when a place drops out. So the log's time leapt ahead, and the proofs with it.

**Fix.** The time of day may no longer put the log's time later than those clocks allow. It may still put it earlier, which ends nothing early.

**Test.** `TestAFailoverTakesNothingFromALifetime`. Without the fix the log's time is 42 ms ahead there, and a lock overlaps by 27 ms.

**Cost.** Where clocks differ, a failover can leave the log's time up to 50 ms behind, so keys and holds that were open end that much later. If half of the places restart together, only the time of day can still measure the vacancy.
