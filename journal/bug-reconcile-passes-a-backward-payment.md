# A payment that went the wrong way matched

**Who found it.** An independent model testing the books.

**How it showed.** A file had three top-ups of 50.00. In the ledger the third went from the customer to the processor. `holdout reconcile --account visa` passed.

**The cause.** The comparison used the absolute value of the account's change, so that a file could list either what an account paid or what it got. That let each row choose its own direction.

**The fix.** One direction holds for the whole file. The majority of its positive payments and negative refunds decides it, and the command prints it.
A fixed direction would have failed one of two ordinary uses, since a processor's account pays its top-ups and a shop's account gets its sales. A required flag would have broken both.
So if every payment of a file went backward, only that printed line shows it. Without `--account` there is no direction to compare, because the file names no accounts.

Assets were dropped in the same way. The legs of one id in two assets were added up, and `€50` matched 50 dollars. Both are now differences. An `--account` that does not exist, with which a file without rows passed, is refused.

**The tests** are `TestAPaymentThatWentTheOtherWayIsADifference` and `TestAnAmountOfAnotherAssetIsADifference`.

**The cost.** `--account` takes one more sequential pass over the work directory. A file must write a chargeback or a withdrawal as a negative amount.

Index: availability | a payment that went the wrong way, or in another currency, matched
