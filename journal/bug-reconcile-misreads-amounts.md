# A reconciliation misread amounts, and passed wrong files

Outdated in part by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md).

**Who found it.** An independent model testing the books.

**How it showed.** Five files that disagreed with the ledger passed. `12€50` and `12 50` were read as 1,250.00, `50¢` as 50.00, `1.5 MIO` as 1.50, and an unquoted `1,234.50` before an empty last column as 1.00.

**The cause.** The parser deleted every space, apostrophe and currency sign wherever it stood, and any three capitals at either end. A row could be wider than the header if its surplus cells were empty, but those may be the row's own last cells, pushed out by a split amount.

**The fix.** An amount is [one number](../internal/operator/reconcile/amount.go) with at most one sign, one currency sign and one code around it. Spaces and apostrophes must group thousands, and the code must be in ISO 4217 or be the `--asset`.
The same rule showed two more misreadings. The Swiss `5.-` was minus five, and `$50` without `--decimals` was 50 cents. Both are refused.

Refusing every row whose width is not the header's would have been simpler, but programs often add or drop a last separator. Such a row is refused only if another division of it gives an amount.
If all rows have exactly the header's width, `a,1,234.50` under three columns is taken at its word. Nothing tells it from an amount of 1 beside a balance of 234.50.

**A wrong guess.** We had taken 70 rewritten files with no misreading as evidence. Those were all other spellings of the right amount, and none was a similar spelling of another amount.

**The tests** are `TestOnlyWhatCannotChangeAnAmountIsDropped` and `TestARowWhoseCellsMayHaveShiftedIsRefused`.

**The cost.** A file with `¥500` needs `--decimals 0`. One with a code that `golang.org/x/text/currency` does not know needs `--asset`.

Index: availability | a reconciliation read `12€50` as 1,250.00, and an unquoted `1,234.50` as 1.00
