# Another process's file, put back by hand, was believed

**Fixed, but for what release 1.0.0 left without a name.**

**How it showed.** An independent review of [two-damaged-copies](bug-two-damaged-copies.md) found it by reading. The runbook has the operator put back a good copy of a damaged file, and every store has files of the same names.
In a test, a store with its neighbour's file of ids served, and said that a settled id was absent. A retry would have paid twice. Another's index did the same, and so did a store's own file from before a crash took it back.
A damaged store also told its peer that it had lost no id, where it had.

**Cause.** A checksum covered a file's name and the block's place, but nothing that the database knew of that very file.

**Fix** *(format 6)*. Each generation of ids draws a random salt of 32 bits, which enters the checksums of its blocks. The manifest of the ids keeps it, in the same batch as the store's position.
A run of the index and the list of the newest hashes have the salt of their last block. A wrong file now fails its checksums, which a start reads. Wrong records are damage, a wrong index is made again, and a wrong list says nothing.
An older copy of the right file is shorter than the manifest says, and was always noticed.

**Tests.** `TestAnotherStoresFileOfIDsIsDamage` and `TestAFileOfTheSameNameIsNotTakenForTheArchivesOwn` fail without the salt. The first also puts the right file back, and the store serves again.
`TestRunsOverGenerationsOfManySaltsOpenAgain` shows that a healthy start keeps its index. The other tests of package `ids` now mix generations with and without a salt.

**Cost.** Up to six bytes a generation in the manifest. One wrong file in 2³² has the same salt.

## The other files

The salt left out ids from before the raise, and Pebble's tables, which its MANIFEST knows by number and size alone. Only one of these fixes needs the format.

| another's | is now | test |
|---|---|---|
| table, or file of ids without a salt | refused by a list of sums: see package `store/sums`. A wreck does without it, and an index is made again | `TestAnotherStoresTableOfTheSameSizeIsNotBelieved` and `TestAnotherStoresIDsFromBeforeTheRaiseAreNotBelieved`, which were the expected failures; `TestAFileOfTheSameNameIsNotTakenForOneFromBeforeTheRaise`, `TestALargeFileIsJudgedByAllOfIt` |
| list of sums | refused by a number that the database keeps too | `TestAnotherStoresListOfSumsIsNotBelieved` |
| MANIFEST | refused, also in a wreck, unless each table begins and ends with the keys and sequence numbers that it says | `TestAnotherStoresManifestIsNotBelieved` |
| redo log, order of a recovery | not replayed, and void: each has a stamp of the cluster and the process | `TestAnotherClustersRedoLogIsNotReplayed`, `TestANeighboursAlignmentIsNotCarriedOut` |
| segment of a log | damage, by that stamp. One of 1.0.0 has none, so a log notes which of its own is the last without | `TestAnotherLogsSegmentIsDamage` |
| witness's state | refused, by the stamp or else the host | `TestAnotherWitnesssStateIsRefused` |
| witness's state that 1.0.0 wrote | taken for an empty disk *(format 6)*. A witness stamps its own as it starts, and notes that in `state-stamped` | `TestAStateWithoutAStampIsNotBelievedAfterTheRaise`, `TestAWitnessKeepsItsStateThroughARollBackAndARaiseThatItMissed` |
| `abandoned-era` | ignored, by the stamp | `TestAnotherProcesssAbandonedEraIsIgnored` |

By reading: `identity.json`, `layout.json`, `founding.json` and a gateway's hint name their cluster already, a checkpoint's label is compared with its database, and another's receipt can only make a store wait for its log.

The list has each table before the MANIFEST does, and each block of ids before a table makes it count. A file that is only damaged still opens, since a peer may need the rest: it fails its own checksums, and has one of its two ends.
Release 1.0.0 removes the list, as it does any `ids-*` that it does not know, so the list is never stale. The next start makes it again from those files that pass their checksums. A checkpoint has its own. Peers and backups send records, never files.

**Attempts that failed.** The first sums were CRC-32C, as the blocks' own checksums are. Over blocks that end in their checksum that is the same for any contents, and the tests showed it.
An identity in each table's properties was weighed: it would do nothing for the tables of 1.0.0, and could not tell a checkpoint's database from the one that it came from.

**Cost.** Two more syncs for each table or run that is written. A start reads both ends of each file, and all of one that is small or whose time has changed. So the first start after 1.0.0, or from a copy without the files' times, reads all the data.
A file of ids without a salt that was cut short now supplies none of its blocks.

## What is open

`TestATableThatIsExchangedBeforeTheFirstStartIsNotBelieved` and `TestAnotherClustersStateIsNotBelievedBeforeTheRaise` are expected to fail.

- **A file that is exchanged while 1.0.0 was the last to run in the folder,** or whose list was lost too, or which was damaged before it could be listed. No fix can exist. Take two stores of 1.0.0 that differ in one balance, and so in one table. The first with the second's table is, byte for byte, the second, which is healthy and must start.
  The same holds for the newest ids, and for a log's only segment. The bounds in the MANIFEST, and the host in a state, still catch most such files.
- **A witness's state that 1.0.0 wrote, in another cluster, for the same host.** Until the raise it cannot be told from the witness's own after a roll-back.
- **A file of over 1 MiB that has the listed time of change, to the nanosecond, and the listed 512 bytes at each end.** It is not read through. No test shows this: it takes a `touch -r`, on a file that differs only in its middle.

None comes of a crash, or of a whole disk that is old. Somebody has to put a single wrong file in a folder.

## The attempt to break it

An independent review of the list and the stamps looked for a healthy folder that calls itself damaged or foreign, and found none. It added the rule for a witness's state after the raise.

- **Run, on real processes:** forward from 1.0.0 under load with every process killed, back, an election, a move and a rebuild on 1.0.0, forward, the raise, and a kill of all sites. Whole clusters were started from a `cp -r`, and forced recoveries followed. The sweep that harms each file of a last site passed in its shapes `stopped`, `whole-log` and `two-copies`, with all six harms, and with two damaged copies: 1,143 cases.
- **Only read:** a crash between a table, the list and the MANIFEST; names that are used again; checkpoints with and without links; a full disk; the bounds of tables with deleted ranges. A stamp covers just what `identity.json` binds already, so no change of address alters it.
- **Suspected, not seen:** the list may name a table that an aborted compaction removed. Release 1.0.0 would have to finish a compaction under that number, and be killed, in the instant before it removes the list.
- **A hole in that rule, since closed:** a witness that was rolled back, missed the raise, and was killed between raising its folder and stamping its state started as an empty disk.
  It now removes `state-stamped` before its folder can be raised, and writes it again after the stamp: `TestAWitnessThatIsKilledBetweenTheRaiseAndTheStampKeepsItsState`. That costs two syncs at each start in format 5.

Of the salt, an earlier review looked for a healthy store that calls its ids damaged, and found none.

- **Run:** the tests of package `ids` under `-short` with a salt in every generation, crashes included, and the store's tests of its past and of going back.
  Also 12 archives with the raise between two appends, each taken six times through a checkpoint's links, other writes on both sides of it, and a new start, half the time with the index deleted. Each read and patrolled clean, and each checkpoint kept its runs and its list of hashes.
- **Only read:** a salvage, a patch, a rebuild, a move and a restore carry records, which get the salt of the generation that takes them. A salt that no manifest has goes with its file, as a stray.
  A folder names format 6 before its store can draw a salt, and the format never falls. So release 1.0.0 refuses the folder before it meets a salted file.
