# `reconcile` called a leg of 0 an extra payment

**Found by** an independent model testing exports and audits.

**How it showed.** A POST had a fee of 0, as the manual suggests. A reconciliation of the account of fees failed with `extra`, for an id that had moved nothing there.

**Cause.** Every transfer counted as a payment. Legs of 0 came later than that rule.

**Fix.** An id is extra only if one of its postings has an amount. Leaving such postings out altogether would have been shorter, but a file's row of 0 would then be `missing`. The same mistake let a leg of 0 in another asset make an id one of several assets.

**Test.** `TestALegOfNothingIsNoPaymentButMatchesARowOfNothing`. The fix costs one byte in each record of the work directory.

Index: the books | a fee of 0 failed a right file
