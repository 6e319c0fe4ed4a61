# Steady LOOKUPs starved their connection

**Who found it, and how it showed.** An independent model testing clients sent 35 LOOKUPs a second on one connection. The median wait was 7.6 s, and a third failed.

**Cause.** A LOOKUP learns from its first fetch what else it needs, and then took back all reads of its connection. A new one did that before the second fetch of an older one had returned, again and again.

**Fix.** A read that must go again is only marked. No further read leaves, and once all that are under way have been answered, the unfinished ones go again together with those behind them. Reads that meet a long value, and the later pages of a scan, follow the same rule.
Sending only the one read again was rejected, because the reads behind it would be answered from an earlier position. Sending it through the log would let a flood of LOOKUPs slow payments.

**Cost.** A read may wait one round trip before it leaves. The script's median is now 0.10 s, against 0.08 s for a lone LOOKUP.

**Test.** `TestALookupThatNeedsASecondFetchRestartsNoEarlierOne`.

Index: availability | each LOOKUP's second fetch restarted the earlier ones
