# A lost POST with ALL in a later leg cannot be resent from its receipt

Fixed in format 9 by the first option, for up to 50 such legs: see [card holds](card-holds.md#the-amounts-of-later-alls). [A later fix](bug-lost-sweep-cannot-be-resent.md) removed that bound.

**What happens.** `POST payout LEGS seller fees 30 seller bank ALL` answers with `amount` 30 and `balance` 0, whatever the second leg moved. LOOKUP also gives only the first leg.
If a restore or a forced recovery loses that write, its postings are lost too. The runbook says to replace ALL by the amount that it moved, and the client was never told that amount.
RESEND refuses ALL, so nothing wrong is paid. Sent unchanged after `holdout resume-expiry`, the command takes what the seller has by then, which includes later earnings.

[The independent test of RESEND](testing-resend-from-outside.md) found this. `TestTheReceiptOfAPOSTTellsWhatEachALLMoved` shows two payouts of different amounts with the same receipt.

**Options.** None has been built.

| option | cost |
|---|---|
| The receipt lists what each later ALL moved | A repeat must give the same receipt, so the id's record needs the amounts too. That changes a stored record and a reply on the wire, in format 9 |
| Refuse ALL after the first leg | It breaks programs that follow the manual, and a fee before the rest is the main use of ALL |
| The client saves the postings, with XRANGE from the receipt's `cursor` | This works today and is in the manual. It takes a round trip, and a loss can come between the two |

The first is the fix.
