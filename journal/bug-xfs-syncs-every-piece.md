# On XFS, a store synced fully for every 512 KiB

**Found by** a model that reviewed the code.

**How it showed.** Writing 32 MiB through `pace.Files` made no `fdatasync` on ext4, and 64 on tmpfs, which stood in for XFS. The manual recommends both ext4 and XFS.
By calculation, syncs of 10 ms capped a file at 51 MB/s, and those of 100 ms at 5 MB/s. Each piece also flushed a disk that the log may share.

**Cause.** A store [hands each piece of a file to the disk](steady-disk.md) with Pebble's `SyncTo`. Pebble uses `sync_file_range` for that only on ext2, ext3 and ext4, and otherwise `fdatasync`.

**Fix.** A store [calls `sync_file_range` itself](../internal/store/pace/writeout_linux.go), on any file system. Durability never depended on it, since every file is still synced at its end.

A model wrote 256 MiB to XFS on a loop device, three times each way in turn, beside a second file that was synced every 2 ms. The machine was busy.

| | before | after |
|---|---|---|
| full syncs for the pieces | 512 | 0 |
| MB/s | 262; 329; 358 | 680; 787; 878 |
| flushes of the device, with the neighbour's | 1,414; 1,368; 1,354 | 98; 76; 76 |
| the neighbour's sync, median in ms | 2.0; 1.7; 1.5 | 6.0; 7.1; 6.2 |
| its p99 | 5.0; 7.0; 9.6 | 7.6; 11.6; 8.5 |

**Cost.** The neighbour's median rose. A loop device keeps writes in its host's cache until a flush, so the neighbour's flush now carries what the store's had. A drive with a volatile cache may do the same. A real drive with XFS was not measured.
ZFS ignores that call, so there a file is no longer handed over in pieces. The manual does not recommend ZFS.

**Test.** `TestAPieceCostsNoFullSyncOutsideExt4` writes to a file in memory, since a test cannot mount XFS.

Index: availability | outside ext4, each piece of a store's file waited for a full sync
