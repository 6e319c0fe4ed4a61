# Reconcile passes a payment above the header whose cells are shifted

Outdated by [the rules that replaced all guessing in `reconcile`](reconcile-understands-or-refuses.md), which have their own tests.

**Who found it.** An independent model testing the fixes to reconcile.

**How it showed.** The rows `z,Smith, Ann,,700` and `Smith, Ann,settlement,z,700` above the header passed as titles, although the ledger had no payment `z`.

**Cause.** The unquoted comma shifts the cells. In the first row, the search for the amount stops at an empty cell. In the second, a word that counts as a caption lands in the id's column.

**Still open.** No fix was attempted, for lack of time. A stricter rule also refuses more titles: the same tester saw the present one refuse `Acme,Payouts,Page,1`.

**Test.** `TestEveryShiftedPaymentAboveTheHeaderIsSeen` is expected to fail.

Index: availability | reconcile passes a payment above the header whose cells are shifted
