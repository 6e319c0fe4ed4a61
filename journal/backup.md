# Backups

This entry is about plain backup folders. [A later one](backup-repository.md) adds continuous backups in object storage.

## One position on many stores

A transfer touches three partitions, so files from different moments would make or destroy money. We weighed three ways, and built one.

| way | against it |
|---|---|
| Copy each partition when its turn comes, and keep the log from first to last, as a rebuild does | The backup must hold all the log of the hours that it takes, and a restore must replay it. |
| A Pebble checkpoint on each store | It ties the backup to the stores' number and their format, and leaves the files on the machines that it should outlive. |
| **Hold a view open on each store** | It keeps replaced tables and a window's worth of memory for as long as it runs. A store's restart ends it. |

Stores already read any position of the last two seconds, for reads that span partitions. So the command picks one that the leader has released
and no chosen store has passed, and each opens an ordinary view there. Nothing pauses, and nothing was added to the path of a write.
The view belongs to a lease and not to a connection, so that a broken link costs one partition.

## A restore does not go through the log

Sending the records as writes would need no new code in the stores, but would put terabytes through one executor and across the WAN, and the
cluster would have to refuse clients meanwhile. So each store is filled offline, from its own partitions' files.

That has a trap. A store with no data replays its log from the start, which is right in an ordinary cluster. In a restored one it would
serve a world without the backup. So a restored cluster's logs begin at index 2, as if trimmed, and an empty store copies from a peer.
Every log must agree on that, and every store on which backup index 2 stands for. Hence `restored_from` is in the cluster file, and not a flag
that could be forgotten on one machine. The test empties a store of a restored cluster, and the scrub then compares it with the others.

Only keys, accounts and ids are taken, by a list of what may pass. So streams, tombstones and the layout stay behind, and so will whatever is
added later. The log's time travels as the stores' time at index 2, where a new leader looks for it anyway when its log has none.

## Figures

The demo on an 8-core virtual machine (AMD EPYC), with 20 million accounts and 3.5 million ids, which make 595 MiB. One run each:

| | time | the command's peak memory |
|---|---|---|
| `holdout backup --rate 0`, from two stores | 6.7 s | 28 MiB |
| `holdout backup verify`, from the page cache | 0.4 s | 31 MiB |
| `holdout restore`, all into one store | 14.3 s | 176 MiB |

That is about 44 MiB/s from each store, and 42 into one. If those held, 3 TB on 16 stores would take a little over an hour each way.
**Nothing near that size has been run**, nor with cold disks. What a backup costs clients is in [the scrub's table](scrub.md#pace).

Index: on disk | one position on many stores, and a restore that bypasses the log
