# A reconciliation can read 1,234.50 as 1

**Open.** No fix has been tried.

**Who found it.** The model that fixed [misread amounts](bug-reconcile-misreads-amounts.md), by reading.

**How it shows.** Under the header `id,amount,note`, the row `a,1,234.50` gives 1.00. A payment of 1.00 would match it, and one of 1,234.50 would be a difference.

**Cause.** The writer left out both the quotes and the last cell, so the row is valid CSV for an amount of 1 and a note of 234.50. It is refused only if another row has another width.

**What a fix would take.** Refusing every such row would also refuse right files that have a whole amount beside a fee or a balance.

**Test.** `TestAnUnquotedThousandsCommaDoesNotCutAnAmountShort` is expected to fail.
