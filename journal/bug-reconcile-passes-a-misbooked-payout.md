# `reconcile` passed a payout that was refused, or taken from another account

**Found by** an independent model testing exports and audits. Release 1.3.0 had reported both.

**How it showed.** Stripe's report had two payouts. The ledger had refused one, and taken the other from another shop. The command said that the ledger did not have them, and exited 0 with the shop 500.00 off.

**Cause.** A row for a fee or a payout is optional, since many ledgers do not book those. The report passed over one whenever no posting of the period, account and asset had its id. That took "not in the scope" for "not in the ledger".

**Fix.** Such a row takes the path of every missing row, and is passed over only if LOOKUP does not know its id. Ids are forgotten before postings lapse, so the pass over the period also notes an optional id that paid outside the account or asset.

That note first went only by a posting's own id. A second independent model found that it missed a payout which a POST had drawn from a hold. Both passes now take their ids from `keysOf`.

**Test.** `TestAPayoutIsPassedOverOnlyIfTheLedgerDoesNotHaveItsID`.

**Cost.** If the file has an optional row with an id, every payment of the period is looked up in the work directory, and not only the account's. A payout of another period whose id is forgotten is still passed over, with a line that says so.

Index: the books | an optional row was passed over without asking for its id
