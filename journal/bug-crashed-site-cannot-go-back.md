# A site that crashed could not go back to what it set aside

**Fixed.**

**Who found it.** An independent model that tested the operator's tools on the real programs.

**How it showed.** A site took 100 payments alone, and lost power before its stores flushed. A recovery from another site gave the payments up. The site returned, and set aside only its log. After the manual's four steps its stores refused to start, and `holdout recover` advised a backup.

**The cause.** Each process judged only its own position. The stores' last flush was from before the fork, so they cut their redo logs and went on in the new era. The log was trimmed, and is of no use without stores that stand where it begins.

**The fix.** A store that enters an era with a database of the era before first links that database, its checkpoints and its redo log into `lost-TIME-before-ERA`. It does so if its redo log goes past the fork, or if its site is not the one that the era goes on from. In the second case its log may say that it set nothing aside (`Apply.NoLostLog`), and the store then deletes the links.

| option | why not |
|---|---|
| Keep a copy only if the redo log goes past the fork | The redo log can be 3 s behind the log, and a store that was down has none of those writes |
| Move the database aside, and refill the store | The recovery may count on this very store for partitions that the chosen site lacks, and a refill can take hours |
| Keep the links at every site | They come to take as much room as the data, at sites that lost nothing |
| Wait for the log's word before linking | The database must be linked before it enters the era, and the store must answer a survey without its log |

The copy is made once for each era. A second one, made after a restart, would lack the redo log's tail, and an operator could pick it.

**The tests.** `TestAStoreThatCrashedBeforeTheForkCanGoBackToWhatFollowedIt`, `TestNoCopyFromBeforeARecoveryStaysAtASiteThatGaveUpNothing` and `TestALogTellsItsStoresThatItSetNothingAsideOnlyIfThatIsSo`.

**The cost.** A field in format 10. In formats 8 and 9 the log cannot say it, so the links stay until an operator deletes them. They also stay if the store restarts before it hears from its log, or if that log still has a `wal-lost-TIME` from an earlier recovery. A store whose disk has no room even for the links does not enter the era until it has some.

Index: the last copy | after a crash, a recovery set aside a log without the stores that it needs
