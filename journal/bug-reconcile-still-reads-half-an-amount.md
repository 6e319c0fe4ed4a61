# A reconciliation still read 1,234.50 CR as 1

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model that tested [an earlier fix](bug-reconcile-reads-half-an-amount.md).

**How it showed.** Without quotes, in a row that lacked its last cells, `1,234.50 CR`, `1,234.50 kr` and `1,23,456.00` each matched a payment of 1.00.

**Cause.** The check joined only two cells, and asked whether the parser would accept them. But a split cuts off the suffix that the parser refuses, and `1,23` is no number without its last group.

**Fix.** The check judges only the digits and separators of what looks like an amount, with any one word after it. It joins further cells for as long as they have two characters.

**Test.** `TestAnUnquotedThousandsCommaDoesNotCutAnAmountShort`.

**Cost.** A few more right files need `--whole-rows`, such as one with only small, whole amounts before a note like `30 days`. A date or a longer phrase is still taken for a cell of its own.

Index: availability | a reconciliation still read 1,234.50 CR as 1
