# One stamp that is far ahead stops every prune at that place

This is fixed: see [Prune infers nothing](prune-infers-nothing.md).

**Who found it.** A model that read the code after fixing [restores to a time](bug-restore-believes-that-stamps-rise.md). Another model then showed it on the real programs.

**How it showed.** All clocks were 40 days ahead for about 20 s, and a snapshot was taken. Three more followed the correction. `prune --keep 1s` deleted nothing, gave no reason and exited 0. With right clocks it deleted four snapshots of five.

**Cause.** `chooseRetention` stops at the first snapshot or segment that is not older than `--keep`. All that follows stays until that stamp is old, so the repository can fill up.

**What did not work.** We let it pass over stamps that are later than its own clock (60a91b5e). That freed the room. But if the clocks had been ahead and then behind, it took the snapshot that was behind for old, and deleted one within `--keep`. That a stamp is wrong does not show that its moment is old.

**Still open.** A fix seems possible. Manifests have the cluster's uptime, which no setting of a clock moves, so it could prove a snapshot's age. It compares only within one history, and so needs proof that no old disks or forced recovery lie between. That was not built.

**Tests.** `TestPruneGoesPastAStampThatIsFarAhead` is expected to fail, for a segment and for a snapshot. `TestAStampThatIsAheadDoesNotMakeItsSnapshotOld` passes, and fails with the attempt.

Index: availability | one stamp that is far ahead stops every prune at that place
