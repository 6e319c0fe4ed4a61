# Catching up by difference

## The problem

The default log covers under four minutes at the peak. A site that was away for longer copied everything again: 410 MB for 2 MB of changes in one measurement, and by arithmetic nine hours at 1 Gbit/s for 3 TB.
All that time the cluster has one copy fewer. The goal was to send at most 3% when 0.5% has changed.

A store has two kinds of data. Ids and postings are nearly all of it, are written once, and say when. Accounts, keys and open holds change, do not say when, and leave no trace when they are deleted.

## Records that change

Only the last option was built. The figures for the others are arithmetic, for records of 30 bytes of which 0.5% have changed.

| option | why not, or why |
|---|---|
| Keep the log or the redo log for longer | It grows with the writes and not with what differs: 72 GiB for each hour at the peak. It only moves the limit. |
| Stamp each record with its index, and keep tombstones | It changes the format on disk and slows every write. Tombstones need a retention, which is a new limit. Nothing would show that the result is right. |
| Send Pebble's newer tables | Compaction rewrites old records into new tables, and no two sites have the same ones. |
| Compare hashes of small buckets | With 8 records in a bucket, the hashes are 3.3% of the data and the changed buckets 4% more. No size of bucket comes under 3%. A tree of hashes does, but takes a round trip for each level. |
| **An invertible Bloom lookup table for each range** | It costs about 19 bytes for each hash that differs, whatever the size of the range, and one round trip. That is 0.6% here. It needs nothing on disk, and finds deletions like any other difference. |

The price is that both sides read all of these records. At the target that is 81 million accounts a store, or some tens of seconds. A store with 190 GB of plain keys reads all of them.

The sketch is sized from the ranges before it. If it is too small, one of three times the size follows, and once it would take half as much as the range, the range is sent whole.
A rateless sketch would never be wasted, but by our estimate it costs about ten times the CPU for each record, and nearly all records are unchanged.

## Ids and postings

Each carries the uptime at which it lapses, or the number of its posting, so "written after position P" is a test on the record that gives the same answer everywhere. Files that are older than P are not read. Incremental backups use the same walk.

Sending sealed files as they are was the first idea. But each site cuts its files elsewhere, a file of ids mixes all the partitions of its store, and the index is merged again and again. Two sites also need not have the same number of stores.

The cut holds only within one era, since a forced recovery uses times and numbers again. A source that was itself copied after P has its old ids in new files. It then reads them all, though it still sends only the new ones.

## Where the difference is applied

Changing the old database in place would leave, after a crash, something that is neither the old state nor the new one, in the place where `holdout recover` looks. It would also destroy a copy that peers may need as a last resort.
So the new database is made of hard links, and the old one is set aside as before a whole copy. To everything else, a store that is half caught up is a store that is half rebuilt: it offers a recovery nothing.

A copy lets the log win, which it used to know from the mere presence of a key. With old records present that no longer works, so every write to such a partition leaves a mark until the partition has arrived.

## What is proved, and when

| | how | before the site votes |
|---|---|---|
| the old data is of this history | a peer's lineage has both the old position and the new one, with their marks | yes |
| accounts, keys and holds are equal | a digest of each range, independent of the sketch | yes |
| the old files are intact | all their checksums are read, beside the transfer | yes |
| the old ids and postings are equal | they follow from the history, as for a store that never left. A scrub compares them a minute later | no |

Comparing the last before the vote would take about 40 core-minutes a store at the target, at both ends, against a goal of ten minutes for the whole return. The checksums take five minutes at 2 GB/s. From format 8 on, [the ids are compared first all the same](bug-site-votes-before-its-old-ids-are-compared.md).

## The roofline

A return can be no faster than sending what has changed, or than reading what is kept, since every old file is checked. The two run side by side.

| for one of the target's eight stores, after an hour at the peak | |
|---|---|
| 13.5 GB of new payments, over an eighth of 10 Gbit/s | 86 s |
| reading 625 GB at 2 GB/s | 310 s |
| walking 81 million accounts at 0.3 µs each, on four streams | 6 s |

So the disk is the limit at the target. For the small store below the same sum is 0.4 s, and the 3.1 s that it took are eight times that. We did not profile it. [The run with 3 TB](three-terabytes.md) has the figures at size.

## Measurements

`bench/regrow --accounts 2000000 --writes 130000 --duration 23s`, once, with two sites on four shared cores and two streams. The store had 684 MiB in 13.8 million records, and missed 15,000 of 3 million payments.

| | sent | time |
|---|---|---|
| a whole copy | 657 MB | 5.5 s |
| by difference | 3.4 MB, or 0.5% | 3.1 s |

The sketches travel the other way, and are not in that figure. We did not measure them.

Three sites of two stores then ran under load with a retention of 40 s. Two sites were left behind and returned, three times, and in each return five stores were killed, drawn from receivers and a source.
All twelve rebuilds went by difference, the scrubs found nothing, and the load's audit passed.

## What is not done

- One bad block in an old file costs a whole copy of that store. Only the partitions in that file would need one.
- A power cut between the two renames that exchange the databases also costs a whole copy.
- If the sources are lost for good during a catch-up, the old database is in `previous`, but `holdout recover` does not look there. That was so for whole copies too. An operator can [put it back](../docs/maintenance.md#the-last-voter-is-lost-during-a-rebuild), which we tried once on real processes.
- No store of more than [22 GB](three-terabytes.md) has caught up. The figures for the target are arithmetic.

Index: running it, and changing it | sending a site that returns only what has changed, and proving the result
