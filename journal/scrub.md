# Comparing the copies

Checksums find a disk that lies. They bless whatever a bug or a bad memory chip wrote, and four of five copies are never read by a client.

## What must not count as a difference

Equal copies differ in their order, in which lapsed ids they still have, and in ids that they hold twice: a rebuild can get one from its
source and again from the log, and the archive never looks before it appends. A sum of hashes ignores order, and lapsed ids are left out by the
log's time at the position. Repeats are the hard part, since a partition can have 50 million ids.

| way | |
|---|---|
| XOR in place of the sum | A pair cancels, so an id held twice looks missing. |
| A sketch that ignores repeats, such as the least hashes | It nearly always misses a single lost id. |
| A set in memory | 400 MB for one partition. |
| **Sorted runs of hashes in a scratch file, merged** | 8 bytes of disk an id, and about 13 MiB of memory. 312 ns an id at 20 million, on a busy machine (`go test ./internal/store/digest -bench . -benchtime 20000000x`). |

A digest kept up as entries are applied would need no reading at all. But it would need each record's old value, which a store never reads, and
it would vouch for what was applied and not for what is there.

## Who is right

A scrub that repairs wrongly is worse than none, so it needs more than half of the copies in service, not of those that happened to answer;
at two sites or more, since two copies in one site may have been made from each other; and the same result at a second position.
The loser refills from the majority alone. At two sites it can only raise the alarm.

The test plants a wrong balance, a missing id, an extra id and an extra key with no hook in any server: it restores one site's stores from a
forged backup, and lets their log bring them up to date.

## Pace

A store works for a millisecond and then rests in proportion, by the clock, so a slow disk slows the scrub and not the clients.

`bench/upkeep --accounts 4000000 --writes 15000 --reads 60000 --duration 30s`, with the whole demo on an 8-core virtual machine (AMD EPYC). So all
ten stores scrub on the cores that also serve, which is the worst case. The data grew from 5 to 9 million records. p99 at nyc in ms, in three rounds:

| going on without a pause | writes (floor 40) | reads (floor 18) | a pass |
|---|---|---|---|
| nothing | 56.2, 59.3, 58.6 | 28.9, 30.8, 30.6 | |
| **the background scrub**, resting 19 times as long | 56.5, 59.2, 58.3 | 29.5, 31.6, 30.7 | 25 s in the first round |
| `holdout scrub`, resting 3 times as long | 65.4, 67.1, 66.9 | 35.5, 36.1, 34.8 | 5 to 12 s |
| a scrub with no rest (`orderedRest = 0`; run apart, beside 56.1, 56.2 and 57.9 for nothing) | 83.2, 91.6, 96.9 | 51.7, 59.0, 61.3 | about 3 s |
| backups, at the default rate | 61.0, 60.4, 59.1 | 32.2, 31.5, 31.1 | 4 to 6 s |

The background scrub cannot be seen in p99. It can in p99.9, by up to 6 ms. It has not been measured at the peak.

## A cost that we had missed

The test ran out of time on two cores under the race detector, with a few thousand records. We had paced the records, and most of the work
was elsewhere: to find a partition's newest ids, a walk went through all million slots of the archive's table, for each partition. The table now
lists each partition's blocks. A scrub of 3,600 records went from 4.1 s to 0.7 s, on a busy 32-core machine. The figures above are from before that.

Index: on disk | comparing copies that differ physically, and what that costs clients
