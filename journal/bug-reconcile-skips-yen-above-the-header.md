# A reconciliation took a payment of 7円 above the header for a title

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing backups.

**How it showed.** A file had been sorted with its header. The rows `a,7円` and `a,7.00 Dr` above it were skipped, and the file agreed with a ledger that lacked them.

**Cause.** The check of titles knew only some suffixes of amounts.

**Fix.** It uses [the same rule as the other checks](bug-reconcile-splits-yen-before-an-empty-note.md).

**Test.** `TestEveryCheckSeesAnAmountWhateverFollowsIt`.

**Cost.** A title with one number and then words in the amounts' column, such as `Created,8 January`, must be removed. Whole dates and times still pass.

Index: availability | a reconciliation took a payment of 7円 above the header for a title
