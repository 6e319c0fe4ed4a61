# A second restore forgot the commands that waited

**Outdated:** [RESEND](resend.md) has replaced the waitlist and its runbook. The code and most tests that are named below are gone.

**Who found it.** An independent model testing [the stored waitlist](bug-resent-payment-is-overtaken.md).

**How it showed.** After a restore, a draw on an 8 s hold waited once. That cluster was backed up and restored too, and there the draw succeeded. The rest of the hold stayed open after `resume-expiry`, and a payment got a final NOFUNDS.
By the same cause, a freeze could overtake a payment that had waited before the backup.

**Cause.** Backups left the waitlist out, as they do streams, on the wrong assumption that it means nothing in another cluster. So a backup had the hold's extended deadline, but not its own.

**Fix.** The waitlist's records count as lasting, and a restore keeps their number. A restore now treats them as a forced recovery does. Their hashes stay valid, since a restored cluster has the backup's secret.
When stores are joined from different positions, the waitlist counts as incomplete if it was at the first or the last of them.

**Cost.** About 100 bytes in the backup for each waiting command. Only format 8 has such records.

**Tests.** `TestNoReprieveOutlivesItsCommand` and `TestNothingOvertakesAWaitingPaymentAfterASecondRestore` fail without the fix.

Index: availability | a backup left out the commands that wait to be sent again
