# A backup of release 1.3.0 that ran across the upgrade wrote a wrong snapshot of format 9

Index: backups | a store denies a caller that lacks the active format, and the stripped snapshots that exist are recognised

**Who found it.** An independent model testing the operator's tools.

**How it showed.** The old command was running at `finish-upgrade`, and its store then restarted. It went on at a later position, exited 0, and `verify` passed.
A cluster that was restored from that snapshot refunded a payment again. A prune with `--keep-postings 7y` deleted 1,000 of 2,000 payments.

**Cause.** The command checked the format only at its start, and passed the stores' answers through its own structs. So the manifest said 9, but lacked `first_in_fifth` and the run of postings in each layer.

**Fix.** Each request to an admin address states the caller's newest format, and a store denies a pin in a later one. A caller that states none counts as format 9, which stops release 1.4.0 at the raise to 10.
The pins of 1.3.0 and 1.4.0 are alike byte for byte, and 1.4.0's must go on working in format 9. But only 1.3.0 orders a part of format 9 on a base of format 8, so a store refuses that order.
A backup of 1.3.0 that has no base at all can still slip through in format 9, and such snapshots may exist already. So they are recognised too, as *stripped*:

- It has format 9, postings, no `first_in_fifth` and no run. `list` and `verify` call it unproven. A restore of exactly that moment needs `--unproven`, and one that replays any entry is sound.
- It replaces no earlier snapshot, the next snapshot is whole, and a prune keeps all its layers of history.
- Release 1.4.0 built on such snapshots, and the heirs have all their fields. An heir shows by a posting before its first run that is too young to have lapsed. It is restored as usual, but its layers are kept likewise.

We looked at the other long commands. A change of layout is made by the leader, a recovery decodes each layout with a check of its format, and prune checks each manifest's. Only a pin hands over something that the caller stores.

**What failed.**

- We first put the format into a field of the pin. A process refuses a field of a request that it does not know, so this release's command could not have backed up the last release's stores. A header has no such problem.
- That first version gave an ordinary refusal, which old commands retry for 90 s. With a retention of 40 s, the postings lapsed before the next backup began. Every release gives up at once on status 403.
- A missing `first_in_fifth` alone proves nothing: a store that has heard of the raise before its first entry gives a sound moment without it.
- We tried to tell an heir by the lapse times of its layers. The ids of a sound snapshot's oldest layer look the same, so every prune would have kept ids for years.

**Cost.** An old command must be run again after the raise. A wrong clock can make a sound snapshot of 1.4.0 look like an heir, which costs one whole snapshot, and room for its ids.

**Tests.** `TestACallerIsDeniedAFormatThatItDoesNotSpeak`, `TestNoPositionIsPinnedForACommandThatLacksItsFormat`, `TestAStoreBuildsNothingOfFormat9OnABaseOfFormat8`, `TestAStrippedSnapshotIsRestoredOnlyWithTheLogAfterIt` and `TestThePostingsOfAStrippedSnapshotOutliveIt`.
