# All refunds of a hold share one bound

## The problem

A model that used Holdout as a new wallet would needed Lua for ordinary card work. It could not approve part of an amount, raise a hold without reading it first, or pay after the hold had expired.
A hold that several POSTs had drawn on could be refunded only payment by payment, so the wallet had to remember which one had paid what.

UPTO, BY and legs of 0 were small changes. LATE and DRAWS were not. They change what a hold has paid and been refunded *after it has ended*, and the record of a settled id is written once, into [an archive](../internal/store/ids).

## Where the sums lie

| option | result |
|---|---|
| Keep an ended hold changeable, in Pebble | Every hold would stay there for 35 days, which is what the archive was built to end |
| Put the sums into the record of the id's refunds | That record is keyed by the id. A late payment outlives its hold, whose id may then be used again. The new hold would overwrite the fact that the old one had a refund with DRAWS, and the late payment could be refunded twice |
| One record by the hold's number, also while it is open | Its sweep could not tell when the hold is forgotten, unless every CAPTURE fetched and rewrote it |
| **The hold's own record while it is open, and one by its number afterwards** | Chosen. A hold that is neither paid late nor refunded has no second record, and no HOLD, CAPTURE or draw fetches more |

The price is that LOOKUP of a released or expired hold now takes two round trips, as that of a captured one did, and that a POST on a hold keeps the hold's id and number in its own record.

**A record can now have four names.** A POST in a large command is described in place, with its id, its payer and its payee. With the hold's id that can come to 4,500 bytes, and a block of the archive has room for 4,088. A store would have stopped at such an entry, at every site.
We found this by reading the archive's limit before writing the field. Refusing such a POST would have broken a command that works today. Fetching the hold's id from the postings would have taken a third round of fetches. So in that one case the payee goes into the record of the POST's refunds, which everybody who needs the payee reads anyway.

**The leader fetches once for a batch.** A hold that the batch itself ends cannot have named its second record beforehand. Such a record can then only be in the overlay, and `TestAHoldIsPaidAndRefundedWithinOneBatch` splits one history at every command.

## Under RESEND

A refund with DRAWS may arrive before the payments that it gives back. It may also use up the bound, so that a refund of one payment finds too little until the next payment has come. Both get UNAVAILABLE, as a CAPTURE above its hold does, and not ERR.
A hold that had ended before format 7 has no accounts in its record. LATE could not check its first leg, so it gets SETTLED.

## The amounts of later ALLs

[A POST with ALL in a later leg could not be resent](bug-later-all-cannot-be-resent.md). Its receipt now ends with `all`, and its record keeps those amounts so that a repeat gives the same.
Such a receipt travels as ordinary pairs, so no encoding of a reply has changed. A gateway that answers a retry itself had taken `replayed` for the last pair, and now counts from the front.

The record must still fit in a block, beside three names of 1 KiB and a memo. That leaves room for 50 amounts. Reading them from the postings instead has no such limit, but every POST would then be a command that may need a second round of fetches.

## The audit

A posting does not say whether its refund had DRAWS. So the audit lets any refund that names a hold take all that the hold has paid, and takes each refund of a payment off its hold too.
It no longer checks the refunds of a CAPTURE whose HOLD is older than the oldest posting, since that hold may have paid more before.

## Evidence

The engine's naive book has all the options, and is compared through scripts, failovers, discarded entries, restores and forgotten ids. A second model, which knows only the manual, is compared with real processes in `TestCardsAndLimitsAgreeWithAModel`. One model wrote the engine and both of those.
