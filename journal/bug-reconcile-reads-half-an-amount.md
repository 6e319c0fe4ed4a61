# A reconciliation could read 1,234.50 as 1

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** The model that fixed [misread amounts](bug-reconcile-misreads-amounts.md), by reading.

**How it showed.** Under the header `id,amount,note`, the row `a,1,234.50` gave 1.00. A payment of 1.00 would match it, and one of 1,234.50 would be a difference. A decimal comma, as in `a,12,50`, did the same. A split number in an earlier column put its second half in the amount's place.

**Cause.** The writer left out both the quotes and the last cell, so the row is valid CSV for an amount of 1 and a note of 234.50. It was refused only if another row had another width.

**Fix.** A row that has both readings is refused, with its line. Refusing every such row would also refuse most files that have a whole amount beside a fee, so the rest of the file may settle the question:

| some row has | so the writer |
|---|---|
| an empty last cell | drops no cells, and a split row would be too wide |
| an amount with a comma, in quotes | quotes its commas |
| an amount such as `2500` | does not group thousands with commas |
| an amount such as `12.5` | has no decimal comma |

Quotes or a space between the two cells settle one row, and `--decimal-mark` or minor units rule out one use of the comma. For a file that is still in doubt, `--whole-rows` says that no row lacks a cell.

**Test.** `TestAnUnquotedThousandsCommaDoesNotCutAnAmountShort`. We also ran 67 generated spellings of one file against a real cluster. 53 gave the expected result, 14 were refused with their cause, and none was misread.

**Cost.** A right file needs `--whole-rows` if all its amounts are under 1,000, and a whole one stands before a number of three digits.

**What is assumed.** One program wrote all rows of a file. Text with an unquoted comma, in a row that also lacks its last cell, is noticed only if it moves something other than a number into the amount's column.

Index: availability | a reconciliation could read 1,234.50 as 1
