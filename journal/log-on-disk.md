# The log on disk, and the witness's state

## The problem
Every write waits for the log's sync at a majority of sites. And a voter that silently loses something it synced
takes back a vote or an acknowledgement. So the log must sync fast, make entries and voting state durable as one,
and tell a crash's torn tail from damage.

## Why no library
| library | why not | how we know |
|---|---|---|
| hashicorp/raft-wal | term and vote live in a separate BoltDB, so they are not atomic with entries; reads check no checksum | its README |
| tidwall/wal | no checksums, no state, and one lock is held across the sync, so readers wait | its `wal.go` |
| etcd's `wal` | replays from the start and cannot read by index, so entries must stay in memory; part of the etcd server module | from memory, not checked |
| Pebble | would rewrite in compactions what is only ever appended and dropped | reasoned, not measured |

We do use Pebble's `vfs`, for its crash clones and injected errors.

## Pre-written files
`go test -run xxx -bench Sync -benchtime 1500x ./internal/storage/wal`, three runs, ext4 on a virtual disk, load average 2.
One write and one fdatasync, in µs; the ranges are over the runs.

| file | 4 KiB p50 | 4 KiB p99 | 64 KiB p50 | 64 KiB p99 |
|---|---|---|---|---|
| growing | 170-240 | 312-477 | 182-239 | 347-426 |
| fallocated | 170-183 | 263-358 | 186-188 | 344-365 |
| pre-written | 100-128 | 163-221 | 140-145 | 245-257 |

Pre-written wins every run, and fallocate is no substitute. But on a quiet disk the gain is under 0.1 ms at the median. An early
trial saw 3 ms at p99 beside busy stores, which we have not repeated. So we take the gain where it is cheap: trimmed
segments are reused, a spare is filled with zeros in the background while the log still grows, and the writer never waits
for a spare. Filling doubles the bytes written until the log reaches its size. The first segment is not pre-written.

## Torn or damaged
A record is synced before the next is begun, so a bad record with any record after it is damage. That means searching
behind a bad record, in a reused file, among values that clients chose. Each record's seal therefore mixes in its offset
and a random salt of the segment. Each segment's header says where the one before ended.

What cannot be seen: damage to the last record before a power cut, if its
[receipt](drill-findings.md#damage-to-the-last-record-of-a-log-passed-for-a-tear) was lost too, and the loss of whole segments at the newest end. Both leave
an older log, which is what the voting rules suspect of every start. A clean close adds a record so that the first does not apply.

## Opening
We read and check every byte, four segments at a time. An index stored with each segment would be faster, but would leave
damage to be found when a peer is already catching up. `-bench AppendThenOpen -benchtime 65536x` wrote 4 GiB at 178 MB/s
(p50 248 µs and p99 1,034 µs a sync) and opened it in 0.9 s, from the page cache. From a cold disk it takes as long as reading it;
not measured. For logs of tens of GB, stored indexes are the next step.

## The witness
At the last site its sync is on every write's path. Writing a new file and renaming it takes two syncs. Two slots written in turn
take one, of the pre-written 4 KiB kind above.

## Can the tests fail?
We broke seven things by hand, one at a time: the record's sync, the directory's sync, the search behind a bad record, the replay of a
replacement that reaches into trimmed segments, poisoning, the check of a segment's end, and the turn of the slots.
Six were caught. The check of a segment's end was not, because a later entry usually reveals the gap. A lost vote leaves no
gap, and now has a test.

Index: on disk | the log's files, and telling a torn tail from damage
