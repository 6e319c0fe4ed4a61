# Reconcile took an amount for a date or a title

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing [the last fix](bug-reconcile-misses-a-unit-in-front.md#the-second-fix).

**How it showed.** These wrong files matched the ledger. That fix had caused the first three.

| the file had | cause | fix |
|---|---|---|
| `a,Rent for March 1,200,1200.00`, read as 200 | `March 1` was excused as a date | A number that stands free at a cell's end is excused only if the whole cell is harmless |
| `settlement,700 Kč` above the header | A caption excused all but a bare number | It excuses only a note, a quarter, a date in words or an IBAN |
| `a,200,234¹` | The footnote counted as a fourth digit, so the cells made no number | A numeral that is no digit ends the number before it |
| `z,Smith, Ann,700` above a header of four columns | The amount was looked for further right only in a row with surplus cells | It is looked for up to the next empty cell too |

**Tests.** Those of lookalike_test.go.

**Cost.** `a,Paid on Jan 18,200.00,0.30` needs quotes or `--whole-rows` again, unless another row shows how the file is written. A title such as `Account,No. 7` must be removed.

**Still open.** `z,12:50 kr` and `z,Rs 1200/50` above the header pass for titles. So do `bank,Rupees 700`, whose id is a caption, and a row with another separator than the header's. `Refund-1,200` and `March 1,200` pass for two cells. Each has the shape of something common in right files, such as `order-12,200.00`. The tests require those to pass, so no pattern can refuse all of the one kind. Refusing every title with a digit, and every file that needs `--whole-rows` to be certain, would fix it, but would stop files that release 1.2.0 reads rightly. `TestAnAmountThatIsSpelledLikeADateOrAReferenceIsSeen` is expected to fail.

Index: availability | dates and captions excused amounts; partly open
