# A second copy kept the right party to a dispute away

**Found by** an independent model testing the core, on real processes.

**How it showed.** During a dispute the operator asked for two copies at the site that was right. That site was then down for longer than the log reaches. Its stores returned intact and never served again, so only the wrong copy could be trusted.

**Cause.** A rebuild needed a source for every partition that the layout gave the store, and nobody gives a disputed one. [The earlier fix](bug-outage-bars-the-right-copy.md) spared only those that the store had.

**Fix.** A catch-up neither begins nor ends any later for a disputed partition in which the store has no copy and is no party. That partition arrives after the decision, as at a store that never left. This costs nothing.

**Test.** `TestAPartyReturnsThoughItWasGivenAnotherDisputedPartition` fails without the fix.

Index: the operator's commands | a party waited for ever for a disputed partition that it never had
