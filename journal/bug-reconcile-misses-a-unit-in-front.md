# A reconciliation missed a number behind a unit

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing the latest fixes.

**How it showed.** Under `id,balance,amount,note`, the row `a,Rs. 1,200,7.50` matched a payment of 200. So did `a,200,000円(税10%),` under `id,amount,note`. The payment `z,RM700` above the header was skipped.

**Cause.** [The last fix](bug-reconcile-splits-yen-before-an-empty-note.md) allowed any words after a number, but none before it, and no later digit.

**The first fix.** `numberIn` takes a text's first number, whatever surrounds it. It now lists what is not an amount (dates, times and references), so a spelling that nobody foresaw is refused.

The first version took a whole earlier cell for a unit, and would have joined the id and the amount of `Ann,10,250.00`. A number must begin in the first of the joined cells.

We considered the same rule for a cell by itself, in a title or after the amount. That would refuse titles and notes such as `Order 12`. There a unit in front has at most three letters. `z,Rupees 700` above the header is therefore still a title, but a file that writes any amount below the header so is refused.

**Tests.** `TestEveryCheckSeesAnAmountBehindAUnit` and `TestEveryCheckSeesAnAmountWhateverFollowsIt`. `TestDatesAndReferencesAreNoAmounts` has files that must still pass.

**Cost.** `a,Store 12,200.00,0.30` needs quotes or `--whole-rows`, unless another row shows how the file is written. A title such as `Batch,No. 7` must be removed.

## The second fix

That title still passed. So did `euro1,200`, and full-width digits after a comma. The list of harmless things was the right idea, but it was matched against the start of a cell's first number, and a match excused the whole cell. Any four letters counted as a reference.

Now every numeral counts, in any script and anywhere in its cell, unless it is within a date, a time or a known kind of reference. Those excuse only their own characters. Two more things are evidence:

- A title may have a number among words if its id's cell is a known caption, such as `Account`, or ends in a colon.
- `a,3,200.00,Rent 7` could be an amount with a word in front, which the number `3,200.00` has pushed on. It passes if any row's amount is surely in its place, since that shows how the file writes amounts. Without this rule, most files with a quantity and a note would need `--whole-rows`.

A row above the header is also seen if it has a cell of two lines, or an unquoted comma before its amount.

**Wrong guesses.** We first took a code such as `A1B2`, and any 20 hexadecimal digits, for references. The new test showed that the first excuses `euro700JPY10%`. A comparison with the old verdicts on about 700 files showed that the second excuses a long number.

**Tests.** `TestAnAmountThatLooksLikeATitleOrAReferenceIsSeen` and `TestNoTextAroundANumberAndNoScriptHidesIt` fail without the fix. `TestOrdinaryTitlesAndNotesWithNumbersPass` guards the other side. Against a real cluster, the three files that matched are now refused.

**Cost.** A title such as `Shop,Studio 54` must be removed, or get a colon. `a,cust12,200.00,0.30` is treated as `Store 12` was. A row takes 7 to 15 µs to read, as against 11 to 18 before, on a busy machine. Matching the list against every cell took up to 155 µs, so that is now done last.

An amount that is spelled out with no digit, such as `seven hundred` or `七百円`, is text. Above the header it cannot be told from a title, and below it the file is refused.

Index: availability | a reconciliation took the end of Rs. 1,200 for the amount
