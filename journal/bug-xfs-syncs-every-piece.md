# On XFS, a store syncs fully for every 512 KiB

**Found by** a model that reviewed the code.

**How it showed.** Writing 32 MiB through `pace.Files` made no `fdatasync` on ext4, and 64 on tmpfs, which stood in for XFS. The manual recommends both ext4 and XFS.
The harm is calculated, and XFS itself has not been measured. With syncs of 10 ms, a file is written at 51 MB/s at most, and with 100 ms at 5 MB/s. Each piece also flushes a disk that the log may share.

**Cause.** A store [hands each piece of a file to the disk](steady-disk.md) with Pebble's `SyncTo`. Pebble uses `sync_file_range` for that only on ext2, ext3 and ext4, and otherwise `fdatasync`.

**Still open.** No fix has been tried. The likely one calls `sync_file_range` directly.

**Test.** `TestAPieceCostsNoFullSyncOutsideExt4` is expected to fail. It writes to a file in memory, since a test cannot mount XFS.

Index: availability | outside ext4, each piece of a store's file waits for a full sync; open
