# An audit failed while old postings lapsed

**Who found it.** An independent model testing the operator's tools.

**How it showed.** An audit of sound books exited with TRIMMED, though nothing had interrupted it, just as an old payroll of 45,000 postings reached the retention.

**The cause.** [An earlier fix](books.md) allowed for lapsing only before the first page.

**The fix.** The audit [begins anew](bug-interrupted-audit-fails-for-good.md), up to 20 times. Skipping ahead instead would have broken the chain of every account with a skipped posting.
Beginning anew could hide a fault among the lapsed postings that were already checked, so the new report names the first of those, and fails.

**The test** is `TestAnAuditOutlivesItsNextPostingsAndForgetsNoFault`.

**The cost.** The pages before the lapse are read in vain. They are few, since a reader that is faster than the lapsing is overtaken only near its start.

Index: availability | an audit failed if its next page lapsed while it ran
