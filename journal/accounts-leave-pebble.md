# Accounts leave Pebble

[A second independent test](independent-test-of-the-new-store.md) has since measured a slow disk, checked the changed tests, and tried moves and recoveries beside release 1.3.0.

The redo log has since [become smaller, and no longer waits for a write-back](folded-postings.md).
[A later entry](one-table.md) replaces the cache and the write-back table.

This was built as `54817c3e`, taken out again because a small run seemed to miss its gate for CPU, and brought back once a run at full size had met it. It has the fixes from [an independent test](independent-test-of-account-files.md). The figures here are those of `54817c3e`.

[The sorted files](account-files.md) hold a store's accounts and opening balances there. This entry is about the seam, the conversion and its guards. [The comparison of the designs](store-designs.md) says why this way came first.

## The seam

One type, `disk`, joins Pebble and the files into one order of paths, below the write-back table. Views, the comparison of a return and the filter of a chunk all read through it, where each had its own loop over Pebble.
So checkpoints, repair, digests and backups kept their code, and `transfer` changed by four lines.

| question | chosen | rejected, and why |
|---|---|---|
| When are a copy's accounts synced? | Every 2.5 s, and at the end of a partition's accounts. Until then the saved cursor lags. | A sync and a manifest for each chunk of 256 KiB would be 2,400 of each for 20 million accounts, under the lock that the log's writes need. We did not build that. |
| How does a write-back keep Pebble's batch sorted? | Accounts and opening balances have shards of their own in the table, and are written first. The manifest is then known before the batch is begun. | A key for the manifest behind all records needs only one pass. But a damaged database would then need the last table of a flush as well as the first. |
| What may a damaged copy leave out for a peer that has the later writes? | Each run names the era and index that its writes follow. | The index alone repeats after a forced recovery. |
| How do merges hold writers back? | Their backlog counts like Pebble's runs, so copies wait first, then gateways slow bulk loads, and last the store slows itself. | A second signal to the gateways. |

The third row mended one case of [a known bug](bug-two-damaged-copies.md) for accounts: a copy whose newest run has a bad block can now be patched. That case of the test failed because the bug did not show.

## The conversion

An old database opens as it is. Every change goes to the files, and a read falls through to Pebble. The database in use then copies a few partitions at a time, reads the image back, and compares it with a second reading of Pebble.
One batch lists the image and deletes the span. If the comparison fails, the store goes on unconverted and says so, because a stop would repeat at every site.

Release 1.3.0 is kept out twice. `identity.json` gets format 9, with the active format in a field of its own, so the message is clear and the cluster's format does not rise.
But an operator may write that file anew, and a full disk may keep the store from changing it. So the batch with the first manifest also has a field that the old release cannot decode.

`safe-to-stop --upgrading`, which `deploy/roll` asks before each site, makes each site after the first wait for a scrub, and refuses the last. It is asked before the site's first process, because a log and a store may share a machine, and so a binary.

## Measurements

The gate asks for at most 60% of the old CPU for a write, and no more than before for a read, in six minutes with 20 million accounts. Three runs of `54817c3e` had both builds side by side, on an otherwise idle virtual AMD EPYC with 32 cores. Every answer and balance was right.

    go run ./bench/store -phases peak

| | 1.3.0 | with the files |
|---|---|---|
| CPU for a write, µs | 14.49; 13.73; 13.34 | 7.03; 6.70; 6.77 |
| the same in the last three minutes | 15.10; 16.39; 15.69 | 7.33; 7.03; 7.34 |
| bytes to disk for a write | 650; 643; 631 | 539; 537; 540 |
| the same in the last three minutes | 671; 698; 679 | 546; 542; 550 |
| CPU for a read, µs | 3.14; 3.12; 3.97 | 2.66; 2.76; 2.79 |
| the leading store's peak memory, MiB | 3,160; 3,134; 3,151 | 3,106; 3,154; 3,105 |

**A write takes 49 to 51% of the CPU and 83 to 86% of the bytes, and a read 70 to 88% of the CPU.** That passes this step's gate. The whole redesign must reach 4.5 µs and 420 bytes for a write, and 1.5 µs for a read, and none of those is met.

A small run had misled us into thinking that the gate was missed. It was of 8% of that size, for 100 s, with all processes on three cores of an overloaded virtual Xeon. One at 15% passed the 9 GiB that it was allowed.

    go run ./bench/store -phases peak -scale 0.08 -duration 100s

| | 1.3.0 | with the files |
|---|---|---|
| CPU for a write, µs | 19.3 | 12.9 |
| bytes to disk for a write | 645 | 542 |
| CPU for a read, µs | 7.6 | 7.9 |
| the leading store's peak memory, MiB | 1,703 | 819 |

That is 67% of the CPU and 84% of the bytes. At this scale timers and wake-ups are spread over few requests in both builds, and the cache holds every account, so the run says nothing of reads.
In the new follower's profile, merges took 4% and write-backs 6%. The archives took 14%, putting records into the write-back table 11%, and the redo log 7%.

A second run, of the phase `return` for 40 s, had one sample of each figure:

| | 1.3.0 | with the files |
|---|---|---|
| a restart until it answers, s | 0.75 | 0.66 |
| a return's source, core-seconds | 4.1 | 4.2 |
| its receiver | 10.6 | 6.1 |

## Wrong guesses

- **"Accounts are never due", so the files left out the due time.** The engine agrees, but the store's test of moves gives any key a due time, and found accounts missing from a search for what has expired. The store now keeps whatever it is given, for one byte in each entry.
- **A resumed copy could save a cursor beyond its accounts.** A pull began with the last one's cursor as "saved", which held while chunks went straight to Pebble. A crash would then have lost accounts for good. All tests passed, and only reading the code again found it. The first chunk of a resumed pull now syncs.
- **Three of 13 faults that we planted in the seam survived at first,** and each could lose accounts. Two left the manifest or the old release's barrier out of a conversion's batch, which the next write-back hid even from a power cut at every write. Each now has a test that stops after that batch.
- **The new files first ended in `.records`,** like the archives'. Tests that spoil "the ids" then spoiled accounts. They end in `.sorted`.
- **Dead space was first tolerated up to 8 MiB.** A small store that dropped most of its partitions then never got its disk back. The limit is 64 KiB, and the file that takes write-backs is ended once it is mostly dead.

## What remains

This was the list at `54817c3e`. [A second independent test](independent-test-of-the-new-store.md) has since covered most of it, and [the gates](store-gates.md) have later figures.

- The benchmark's other phases at full size, the whole CI, and a conversion of 20 million accounts under load.
- The real release 1.3.0 is started on a converted folder, but not after every write of a conversion. There a test decodes the state as that release does.
- Moves, patches and forced recoveries beside the real 1.3.0. Scrubs, a whole copy into each release, and its restoring a new backup are tested.
- A faulty converter is planted only in the package's test, and not under a roll.
- The write-back now waits for the sync of its accounts, where Pebble flushed in the background. The disk is told to begin after each megabyte, but the effect on a slow disk, and on the redo log's bound of 2 to 3 s, has not been measured.
- `TestARecoveryIsForcedFromOlderFolders` failed once, while it shared three cores with several other clusters: the leader's answers came too late for a lease. Alone it passed six times of six. We take that for starved cores, and have not proved it.
- The tests of a rollback, and the independent check's, now leave out the stores. The guard of the roll changed two expectations. Nobody has checked those changes for being as strict.
- The bytes are still far above the 420 that the redesign wants. The redo log's 244 are next.

Index: speed, in the order of the work | the seam below the write-back table, the conversion in place, and its guards
