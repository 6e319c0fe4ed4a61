# A failover just after a burst of resent payments can block every freeze and RELEASE until expiry is resumed

**Who found it.** An independent model testing the gateway's fixes.

**How it showed.** The leader died just after 2,000 payments with ids of 1,000 bytes began to wait. An unrelated freeze and a RELEASE got UNAVAILABLE, after a second restore too. Ids of up to 200 bytes did not show it.

**Cause.** `WaitlistIncomplete` also means that some records are not yet written, and the next leader takes it for an overflow.

**Still open.** No fix was attempted, for lack of time. Ignoring the flag is unsafe: the new leader does lack those records, so a freeze could overtake a waiting payment. A fix must hold back each reply until its record is in the log.

**Test.** `TestAFailoverJustAfterABurstHoldsBackNoUnrelatedFreeze` is expected to fail.
