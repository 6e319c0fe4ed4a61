# A losing copy served again after its store had been down

**Found by** an independent model testing the fixes for disputes, on real processes. Release 1.2.0 has the bug too.

## How it showed

A store with wrong balances was down when the operator trusted the other site. After `rebuild_after` its partitions went to its neighbour. When it returned on its old disk, it was given some of them back, and served its old copy.
Status said HEALTHY, a balance was 1,048,576 too high, and a TRANSFER paid that out.

## The cause

Only its ruling keeps a losing copy out of service. The scrub ended the ruling once the layout no longer placed the partition on the suspect. But a layout deletes nothing, least of all on a store that is down.

## The fix

A store stays suspect until its copy agrees, it says under the present layout that it has nothing of the partition, or it has left the layout for good. Store numbers are never used again.
That one rule covers `rebuild_after`, a drain, fewer copies and any other move.

Reading the code showed four more ways back for such a copy:

| way back | what stops it now |
|---|---|
| A crash before the drop is on the disk | The store reports the partition as still to be dropped |
| A recovery from a checkpoint that has it | The same, and the store gives no digest of it. It deletes those checkpoints |
| A recovery or a rebuild from `previous`, after the new copy has agreed | The store reports it and gives no digest until `previous` is gone |
| A loser that is out of service supplied it as a last resort, to a store that nobody suspected | A last resort withholds a copy that has lost. It still gives an undecided one |

We thought of fetching anew every partition that is given back. A store that misses both layouts cannot tell that it was, so that needs a new field in the layout, and it leaves the other four ways open. The rule above needs no new format.

## Cost

A finding stays `repairing` for as long as its loser is down, unless an operator drains that store. A repair also waits until the loser has deleted its previous database.
If only a losing copy is left, and its store is out of service, a rebuild waits where it used to take the wrong records. Payments do no more work.

## An image of the disk from before the repair

A ruling that had ended left no trace. If an operator put back an older image of the disk, the log brought it up to date, and its wrong copy served until the next scrub. This was found by reading, and then reproduced with real logs and stores in virtual time.

From format 8 on, the layout keeps one position for each store: how far it had flushed when it was last cleared of a losing copy. No crash takes a store back before that, so one that reports less is on an old image.
Its log then tells it that the entries are gone. The log heeds the position only if it is in its own history, so a forced recovery or a restore that goes back before it strands nobody.

We first planned a list of repaired partitions, which the store would check itself. But the image has an old layout too, so the store could have served before it heard. We did not build that.

The cost is that such an image needs a peer even if the log still reaches back to it. If the log's disk is put back as well, it must learn the newer layout before it has fetched the entries up to the repair. Layouts pass at the first contact, but we have not tested that case.
`TestADiskImageFromBeforeARepairDoesNotServeItsWrongCopy` fails without the fix, and `TestOnlyARepairInTheLogsOwnHistoryKeepsAStoreFromBeingFed` has the boundaries.

### The image kept a wrong id, and could pass it on

At first the image caught up by difference. That replaces wrong balances, but removes no id and replaces no posting, so those were served until the next scrub. `TestADiskImageFromBeforeARepairDoesNotServeASurplusID` showed this.
Looking for the same mistake elsewhere, we found that the image also supplied other stores, as a last resort or while its own log was down. Nobody suspected those stores.

The store now has [one rule](../internal/store/repair/oldimage.go) for such a database. It inherits nothing from it, salvages nothing from it, and gives nothing of it to a peer. The only exception is a partition in an undecided dispute, where the store stays suspect.

| how the store learns of the repair | why that is not enough alone |
|---|---|
| From the layout | The image has an old layout, and a newer one can come after the log's first message |
| From its log, in each message while it is behind the repair | The log may be down while a peer asks |

So it takes both. The log tells even if it has been trimmed past the repair, which is the usual case with an old image. A repair that a forced recovery has undone counts in neither.

**Cost.** Such a store makes a whole copy where it made a catch-up, and a rebuild whose only source is such an image waits. The log's message has one more field, from format 8 on. It is absent once the store has flushed past the repair.
`holdout recover` still accepts an image whose log is lost, like a backup from that time, since an operator turns to it only when nothing else is left. Beside a log that has every entry, the image is [replaced by a replay](bug-site-image.md).

The test above, `TestAnImageFromBeforeARepairInheritsNothingOnItsLogsWord` and `TestNoStoreCopiesFromAnImageFromBeforeARepair` fail without the rule. `TestAStoreThatARecoveryTookBackBeforeItsRepairIsCopiedFrom` shows that it does not strand a recovery.

## Tests

Two new cases of `TestRulingsOutlastLeadersAndAbsences`, `TestALoserReportsAPartitionUntilNoCrashOrRecoveryCanBringItBack`, `TestALoserGivesNoDigestWhileItsPreviousDatabaseHasTheLosingCopy` and `TestALosingCopyIsNoLastResort` each fail without the fix.

Index: the last copy | a store that had lost a dispute was given its partitions back, and served wrong balances
