# A process whose folder was deleted went on voting

**The problem.** Linux lets a process write and sync a file that has been unlinked. After `rm -rf` of its folder, a log went on acknowledging writes until it next began a segment, and a witness for ever. Status counted both. A model that read other systems' incident reports found it.

**The fix.** `datadir.Guard` wraps the file system of a log, a witness and a store. It keeps the device and inode of each path that the process relies on, and follows the process's own creations, renames and removals. It looks at three moments.

| when | at what | why |
|---|---|---|
| between a voter's sync and its acknowledgement | the file just synced | no acknowledgement rests on an unlinked file. A lookup by path also sees a rename or a mount above it |
| before any change of a path | that path or its directory, and `identity.json` | the folder now there may be another's, in which a trim would delete segments. A file written into an emptied folder would also make the next start refuse it |
| four times a second | the next 200 paths | closed files, and idle processes |

On a loss the process exits at once, as in a crash. Its next start already has a rule for each missing file, so nothing new decides what a loss means.

**Cost.** `BenchmarkConfirm` takes 0.9 µs on ext4, once for each sync of a log, which all payments of a group share. The lookup is `statx` without times, since from Linux 6.13 a query of the times makes the next write update the inode. That reason comes from reading, and was not measured.

**Options that were only argued.**

| option | why not |
|---|---|
| `fstat` and a link count of zero | it misses a rename, a mount, and a file that a checkpoint also links |
| inotify | it misses a mount and the rename of a parent, has a limit for each user, and comes after the acknowledgement. It would also need the wrapper, to tell the process's own deletions from others' |
| stay up, without a vote | that is one more state for each server and for status. A supervisor's restart rebuilds the copy with no operator |

**What it costs elsewhere.** A last site whose table is deleted now stops within seconds, where it could have served from the open file until the checksum scan came to it.

**What it does not see.** A file that is overwritten or truncated in place keeps its inode, and is left to the checksums. An older segment or a table can be gone for one round of the patrol, which is a quarter of a second for each 200 files.

**Tests.** `TestAGuardNoticesWhatOthersTakeAway`, `TestNoWriteToAnUnlinkedSegmentIsAcknowledged`, `TestNoStateInAnUnlinkedFileCountsAsSaved` and `TestAProcessWhoseFilesAreTakenAwayStopsAndComesBackAsANewDisk`.
