# The bad seconds are the virtual disk's own

## The problem

At the peak on one machine, [a write's p99 was 131 to 154 ms over the floor](where-writes-wait.md#after-the-stores-other-changes), and the tail was the logs' syncs. Bad seconds came in groups, about 35 s apart, at the usual rate of bytes. [Pacing](steady-disk.md) had not ended them.

## The probe

A script read `/proc/diskstats` every 20 ms, listed the growth and the deletions of all files ten times a second, and synced 4 KiB of its own every 10 ms. It is in the commit "bench: probe the disk at the peak, and without the product".
A model ran it on virtual AMD EPYC machines with 32 cores and one virtio disk, which has ext4 without a journal, mounted with `discard`.

| suspect | what we saw |
|---|---|
| Pages that somebody dirties and never syncs | The kernel writes those after 600 s here, and not after 30. No more than 373 MB were ever dirty. |
| Discards | We kept every deleted file open, so that nothing was discarded. The probe then lost 28.9 s in syncs of over 30 ms, against 5.3 s. |
| A store's flush or merge | Before each of the eight longest syncs, the disk had taken 190 to 370 MB/s, against 340 on average. |

**The first two runs are weak evidence.** Their CPUs waited 1,690 and 2,531 s for the host, so the load was not carried. They show only that the stalls need no discards and no burst.

## Without the product

Ten threads wrote pieces of 512 KiB at a steady rate, and synced each. Nothing else ran, and the CPUs did not wait for the host.

| the threads | MB/s | the probe's p99, ms | its longest sync | seconds lost in syncs of over 30 ms |
|---|---|---|---|---|
| overwrite the same 500 MB, for 75 s | 400 | 2 | 5 | 0 |
| append, for 75 s | 400 | 15 | **144** | **1.5**, in groups |

**Steady appends alone give the same stalls:** as long, as frequent, and in groups. A flush takes this disk 0.07 ms, so it ends in the host's memory. We infer that the host writes that memory back about twice a minute, and stalls the guest meanwhile. We could not look at the host.
[With a disk for each process](where-the-time-goes.md), the groups were absent and a sync took 0.7 ms.

## What the product could still do

The five sites write 400 MB/s to this one disk, and nearly all of it is new data.

| option, not built | MB/s | why not |
|---|---|---|
| Use redo files again, and neither create nor free them | 100 become overwrites | On a busy Xeon machine, overwriting 9 GB at 300 MB/s lost 0.4 s in 130, and appending and freeing lost 0.5. That host stalled little either way, and we did not try it on one that does. |
| Leave the blocks of postings out of the redo log | 40 fewer | [A reconstruction needs them.](folded-postings.md#the-choice) |
| Do not fill a log's spare segment with zeros | 55 fewer | The zeros keep a sync from changing metadata. They explain why the logs write 150 MB/s, and end once a log has reached `log_size`. |
| Give write-backs a rate | none | The stalls do not follow write-backs. |

We did not find the rate below which this disk is calm. The goal of 50 ms stays missed on it. A real site has a disk of its own, and a commit needs only the faster sites.

**Wrong guesses.** We first blamed the stores' merges, then their discards, and then the kernel's timer for dirty pages. Two minutes without the product would have shown that none of the three is needed, and should have come first.

Index: speed, in the order of the work | steady appends stall one virtual disk just as the peak does
