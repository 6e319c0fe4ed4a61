# An idle cluster refuses HOLDS that follow payments

**Found by** an independent model that checked a record of all commands.

**How it showed.** One connection sent 50 payments a second, each followed by HOLDS of its payer, who had no hold. Then 87 to 89% of the HOLDS got UNAVAILABLE, and the payments were 3.7 s late, in three runs of three. With HOLDS of an account that did not change, nothing was refused.

**Cause.** Among writes, HOLDS is read ahead, and confirmed by a digest of the payer's whole record. So any payment voids it, even one that touches no hold. Each HOLDS then [costs a round trip, as a scan does](bug-scans-cost-a-round-trip.md), and a connection that falls behind is refused.

**Still open.** No fix has been tried. An empty page could be confirmed by the held amount still being zero, and any other by a version that only holds change.

**Test.** `TestAPaymentThatTouchesNoHoldLeavesHOLDSReadAhead` is expected to fail. It counts the reads, and so shows the cause of the refusals.

Index: availability | any payment voids a HOLDS that was read ahead, which then costs a round trip; open
