# A log with old keys filled a gap, and the new key could no longer restore

**Who found it.** An independent model that tested [an earlier fix](bug-silent-log-leaves-a-gap.md).

**How it showed.** A site was down during a change of backup keys, and returned with its old cluster file. It filled an old gap. The new key had restored the newest moment before that, and no longer did. Status was HEALTHY.

**Cause.** The fill went on to the end of the segment after the gap. A restore could take either of the two, and took the one for the retired key. Nothing compared the filling log's keys with the snapshot's.

**Fix.** A fill ends with its gap, or at the first entry with data after that. And a log fills nothing while its recipients differ from the newest snapshot's. The first rule alone would not do: with the snapshot before the gap, the fill would end the alert and leave a restore that needs both keys.

**Tests.** `TestAFillEndsWithItsGap` and `TestALogWithRetiredKeysFillsNoGap`.

**Cost.** Such a gap stays until the log restarts with the right file, or until a snapshot has the log's newer keys.

Index: availability | a log with old keys filled a gap, and the new key could no longer restore
