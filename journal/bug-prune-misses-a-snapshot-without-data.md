# A prune destroys a missing snapshot of format 7 that has no data of its own

This is fixed: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** The model that wrote [the last fix for missing manifests](bug-prune-believes-modification-times.md), by reasoning. Another model then showed it on the real programs.

**How it showed.** An idle cluster of release 1.2.0 took a snapshot, and then ran `backup --full` and a plain `backup` side by side. The plain one came last, and referred only to the first snapshot's objects. Its manifest was moved aside, and the present `prune --keep 0s` kept the full one and deleted those objects. Once the manifest was back, `verify` named a missing object. That happened in 3 runs of 3, and in none with the manifest in place.

**Cause.** Without a receipt, only data that no manifest refers to shows a missing snapshot. This one left none.

**Harm.** That snapshot cannot be restored. In these runs the full one had the same records.

**Still open, because prune cannot know.** The test checks that the repository without that manifest has exactly the objects that it had before the snapshot was saved. A prune that spares the snapshot must thus also free nothing in a repository that lacks nothing.

| way, none of them built | why not |
|---|---|
| Demand `--none-missing` whenever data of format 7 is to go | It is safe, but the scheduled prune of 1.2.0's manual would free no room. With the flag in the schedule, the losses that can be seen would pass too |
| Write receipts in format 7 | The snapshots at risk were written by 1.2.0, and [its prune would leave the receipts](bug-prune-without-a-receipt.md) |

**Wrong guesses.** A backup of 1.2.0 that was paused during the full one was taken for dead, and so made no snapshot. With the present program a full backup displaces the other. A key that was deleted and set again beside two plain backups left new objects, so prune refused.

**Test.** `TestAMissingSnapshotOfFormat7WithNoDataOfItsOwnIsSpared` is expected to fail.

Index: availability | prune destroys a missing snapshot of format 7 that has no data of its own
