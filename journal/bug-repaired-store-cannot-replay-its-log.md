# A store that had once been repaired could not replay its log

**Found by** an independent model testing recent fixes, on real processes. Commit e27805f3 had caused it, and no release had it.

**How it showed.** The last site's store was damaged, and began again from a log that had every entry. After the first entries the log said that the rest were gone, and the cluster answered nothing.

**Cause.** The log took every store between the first entry and its last repair for [an old image of the disk](bug-losing-copy-returns-after-rebuild-after.md). We had reasoned that no crash takes a store back there, and forgot that a replay passes through.

**Fix.** While a database is empty, it notes its store's last repair. The note reaches the disk with the first batch, and is in each report. The log feeds a database that has the note.
An empty one gets no entry until it has, since a store on a new disk may hear of the layout later than it hears from its log.

We thought of two other fixes, and built neither. The log could remember having seen the store empty, but a restart of either process in mid-replay would strand it again.
Or it could feed any store that has no peer, but the last site would then pay from an old image.

A copy that was merely absent at a ruling still counts as repaired. It may have been wrong, and have been replaced by its catch-up before the scrub compared it.

**Cost.** One field in the report and one on the disk, both zero before format 8.

**Test.** `TestARepairedStoreReplaysItsWholeLogWithoutAPeer` fails without the fix. `TestAReplayIsFedOnlyIfItBeganAfterTheLastRepair` has the boundaries.

**Damaged again in mid-replay.** We had suspected by reading that such a store would wait for ever, and `TestARepairedStoreThatIsDamagedInMidReplayBeginsAgainWithoutAPeer` confirmed it.
A damaged database reports how far it had come, but cannot read its note. The log took it for an image, and never admitted that it had the first entry.

The log now goes by the reported flush, and a damaged database reports none. It hears the true base, but still gets no entry until an empty database has the note. If it is mended instead, it reports its flush again, and is judged then.
Having a damaged store claim the note would have been unsafe: entries sent on that claim could reach an image that had just been mended. A rebuild from peers now takes the note too, since its sources may stand before the repair.

Index: the operator's commands | a store that replayed its whole log was taken for an old disk image, and stranded
