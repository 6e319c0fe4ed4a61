# A reconciliation read 1,234円 as 1

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing the operator's tools.

**How it showed.** Without quotes, in a row that lacked its last cell, `1,234円`, `1,234/-`, `1,234Kč` and `1,234.00Dr` each matched a payment of 1.

**Cause.** [The last fix](bug-reconcile-still-reads-half-an-amount.md) allowed any word after a space, but only listed suffixes without one.

**Fix.** Any run of characters without a digit or a space counts as a suffix. Our first version took off two words, and so refused an amount before `345 Main Street`.

**Test.** `TestNoSuffixHidesThatACommaMayHaveSplitAnAmount`.

**Cost.** A few more right files need `--whole-rows`, such as one with only small, whole amounts before a note like `100th`.

This fix was incomplete, and [a wider rule](bug-reconcile-splits-yen-before-an-empty-note.md) has replaced it.

Index: availability | a reconciliation read 1,234円 as 1
