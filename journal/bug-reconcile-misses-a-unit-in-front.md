# A reconciliation missed a number behind a unit

**Who found it.** An independent model testing the latest fixes.

**How it showed.** Under `id,balance,amount,note`, the row `a,Rs. 1,200,7.50` matched a payment of 200. So did `a,200,000円(税10%),` under `id,amount,note`. The payment `z,RM700` above the header was skipped.

**Cause.** [The last fix](bug-reconcile-splits-yen-before-an-empty-note.md) allowed any words after a number, but none before it, and no later digit.

**Fix.** `numberIn` takes a text's first number, whatever surrounds it. It now lists what is not an amount (dates, times and references), so a spelling that nobody foresaw is refused.

The first version took a whole earlier cell for a unit, and would have joined the id and the amount of `Ann,10,250.00`. A number must begin in the first of the joined cells.

We considered the same rule for a cell by itself, in a title or after the amount. That would refuse titles and notes such as `Order 12`. There a unit in front has at most three letters. `z,Rupees 700` above the header is therefore still a title, but a file that writes any amount below the header so is refused.

**Tests.** `TestEveryCheckSeesAnAmountBehindAUnit` and `TestEveryCheckSeesAnAmountWhateverFollowsIt`. `TestDatesAndReferencesAreNoAmounts` has files that must still pass.

**Cost.** `a,Store 12,200.00,0.30` needs quotes or `--whole-rows`, unless another row shows how the file is written. A title such as `Batch,No. 7` must be removed.

**Still open.** Besides that title, `euro1,200` passes because `euro1` looks like a reference, and full-width digits after a comma are taken for a note. No fix was tried for those two. `TestAnAmountThatLooksLikeATitleOrAReferenceIsSeen` is expected to fail.
