# RESEND took a lost payment for a repeat of an older one with its id

**Who found it.** An independent model testing the books over long times.

**How it showed.** A standing order used the id `rent` again after it had been forgotten, which the manual allows. A forced recovery lost the second payment. Its RESEND answered an array and moved nothing, so the landlord had 100 of 200.

**Cause.** Going back had revived the first payment's id. The two commands are the same bytes, so the cluster cannot tell which one a client is sending. It assumed the first.

**Fix.** It no longer guesses. The log keeps the time of the fork, `Times.ForkedAt`, until expiry is resumed. The lost history cannot have aged by more than the log's time has moved since.
A RESEND that repeats an id from before the fork gets ERR if that much could have made the id lapse. The client compares LOOKUP's `time` with its own first attempt, and then leaves the write out or gives it a new id. A plain retry was answered as before, which was [the next bug](bug-recovery-revives-a-forgotten-id.md).

| option | why it lost |
|---|---|
| compare the posting's time with the present | Our first try. It needs no field, but a TRANSFER's record leaves its time to the posting, so the commonest payment passed |
| refuse any id in the older half of its retention. Not built | It misses a loss of over half the retention, as in the tester's script |
| refuse every repeat under RESEND. Not built | The runbook has clients resend more than was lost, so every recovery would need lookups |

The first fix asked this only of an exact repeat. The same tester then lost a sweep with ALL: its RESEND names the amount and got IDCONFLICT, whose remedy replayed the old sweep as a survivor.
The new error now comes before every other answer, including the SETTLED of an id that a RELEASE had barred.

**That fix had four faults,** which an independent model found on the real programs.

| case | what happened | fix |
|---|---|---|
| a second recovery interrupts the runbook | A write that had been resent between the two got the error. Its time was not that of its first attempt, so it got a new id and **paid twice** | The rule asked the wrong question. Only a time *before* the first attempt shows an earlier use, so a needless error now costs only a lookup |
| `id_retention` is raised after the fork | The check went by the longer setting, and a lost payment stayed lost | The log keeps the retention of the fork beside its time |
| the recovery is in format 9, and the leader changes before the upgrade | The time of the fork was gone, which read as no fork | Format 10 then assumes the earliest time, so each surviving write needs its lookup. A cluster that stays in format 9 has no such check after a change of leader |
| both uses of an id were lost | The second was taken for a retry of the first | The cluster cannot tell those apart, but the client's list can. The runbook gives the later a new id |

**Cost.** Two fields of format 10, during the pause. After a restore of a backup that is older than `id_retention`, each listed write that has survived needs that lookup.

**Tests.** `TestARESENDIsNotTakenForARepeatOfAnIDThatItsHistoryHadForgotten`, `TestAnOldIDGetsItsOwnErrorWhateverItWasUsedFor`, `TestAForkFromBeforeAnUpgradeHidesNoOldID` and `TestALongerRetentionAfterAForkHidesNoOldID`.

Index: the books | a RESEND of an id that the lost history may have used anew now gets ERR, where it silently paid nothing
