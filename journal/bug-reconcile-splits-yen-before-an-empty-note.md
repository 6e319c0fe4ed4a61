# A reconciliation still read 1,234円 as 1 before an empty cell

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing backups.

**How it showed.** Under `id,amount,note`, the rows `a,1,234円,` and `a,1,234 dollars,` matched a payment of 1. So did `a,1,234円` with a space at its end.

**Cause.** Three checks ask whether a cell could be an amount: for rows of the right width, for rows of other widths, and for titles. [The last fix](bug-reconcile-splits-yen-and-rupees.md) widened only the first. It was the third fix to describe what may follow a number, and each description left something out.

**Fix.** All three checks use `numberIn`, for which anything after the last digit may be a unit. That gives up the last fix's exception for two words, since `345 Main Street` cannot be told from `234 Swiss francs`.

We considered refusing every row with a surplus cell if such a text follows its amount. That would refuse `a,12.50,2 coffees,` for no gain. So a text with words counts only if a comma at or before it can be part of a number.

**Tests.** `TestEveryCheckSeesAnAmountWhateverFollowsIt` tries each suffix on each check. `TestANoteThatCannotContinueTheAmountMayBeginWithANumber` has files that must still pass.

**Cost.** `a,12,345 Main Street` is now refused, unless another row shows how the file is written or `--whole-rows` is given. In a file whose rows differ in width, such a row is always refused. So is `a,1250,7-Eleven,` with `--decimals` above 0, unless `--decimal-mark .` rules out a decimal comma.

Index: availability | a reconciliation still read 1,234円 as 1 before an empty cell
