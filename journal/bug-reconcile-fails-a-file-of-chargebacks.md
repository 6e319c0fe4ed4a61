# A right file with only chargebacks failed

**Who found it.** An independent model testing the fixes to backups and the books.

**How it showed.** With `--account`, each of three negative chargebacks was said to have gone the other way.

**The cause.** Without a positive payment, the other rows decide the direction. A chargeback is a plain transfer in the ledger, and voted as if it were positive.

**The fix.** A negative row votes for the opposite direction, as a refund does.

**The test.** `TestAFileOfChargebacksAgrees`.

**The cost.** [A batch that went backward as a whole](bug-reconcile-passes-a-backward-batch.md) now passes if it has only chargebacks, too. Before, such a file failed whether it was right or wrong.

Index: availability | a right file with only chargebacks failed
