# Scripts fetched payrolls without paying for them

**Who found it, and how it showed.** The model that followed [a lead about LOOKUPs](bug-lookups-in-a-multi-never-finish.md). A script that declared the ids of 150 payrolls of 10,000 legs took 0.14 s at the price of a small one, and another client's payments waited up to 0.06 s.

**Cause.** A script may refund any id that it declares, so the leader fetched the block of each. Only a refund that really read a block was charged for it. A plain refund also fetched the block once before it had paid.

**Fix.** The record of an id tells how many postings its block has at least. If the command's limit on values is too low for those, the block is not fetched. A refund is then deferred, as it was before, and comes back with more paid.

Charging every script for each payroll that it declares was rejected. A script that only repeats or looks up its payrolls would have gone over its budget.

**Cost.** None. The record does not tell the length of the names, so a payroll of very long names can still be fetched at the price of short ones.

**Test.** `TestNoCommandFetchesAPayrollThatItHasNotPaidFor`.

Index: availability | a script fetched the block of each payroll that it declared, without paying
