# Opening a long log

## The problem

A log read and checked every segment when it started, because that was the only way to learn where each entry lies. That took about half a second for each GiB.
An hour of the peak is tens of GiB, so an operator who kept a long log for the sake of absent sites paid for it at every restart. At the last site, that time is an outage. The goal was 2 s, whatever the size.

## The options

| | what a start reads of an old segment | cost |
|---|---|---|
| read more segments at once | 32 MiB | None, but four readers already take 2 GB/s, which is the disk's rate |
| an index file beside each finished segment | about 50 KiB at the peak | A new kind of file, with its own checksum, crash states, trimming and room on a full disk. An operator who puts back a segment must put back its index too |
| an index at the end of each segment | the same | A change of format, and one more write and sync when a segment ends, which is on the path of a payment |
| **the headers that are there already** | 4 KiB | The first read of an old segment scans it |

Only the last was built. Each header names the position at which the log stood when its segment began. If two neighbouring headers name the same term, every entry between them has that term.
So the log can answer every question about terms and positions, and can trim, without having seen those entries. It finds their offsets when one is first read, which is a site's or a store's catch-up, and never the path of a payment.
Logs that 1.1.0 wrote open in the same way.

A start still reads the oldest segment, the newest 256 MiB, every segment in which the term changes, and every entry that was not applied.
The last rule is the one that safety needs: damage to such an entry may take back an acknowledgement, and must be known before the site votes.

## What it gained

    go test ./internal/storage/wal -run none -bench AppendThenOpen -benchtime 131072x

| seconds to open, from a cold page cache, on two cores, one run each | 1 GiB | 4 GiB | 8 GiB |
|---|---|---|---|
| reading everything | 0.53 | 2.0 | 4.7 |
| from the headers | 0.20 | 0.34 | 0.23 |

The floor is the 320 MiB that is always read, which takes 0.17 s at the disk's rate. The rest grows by one random read for each 32 MiB, of which 16 are under way at once, and by 16 bytes of memory for each entry.
By extrapolation, a log of 72 GiB has 2,300 headers and opens in under a second. We did not build one that large.

Our first measurement showed almost no gain (3.6 s against 3.9). The benchmark never marked an entry as applied, so the rule above rightly made the log read all of it.

## What it costs

Damage to an old, applied entry used to be found at the next start. Now it is found when the entry is read, as it always was in a running log, and has the same effect: the log begins behind it.

Two headers cannot show that the log was reset within one term. The trim that runs every moment removes all segments before a reset, so the reset lies in the oldest segment, which is always read.
If that trim did not happen for 256 MiB of entries, the log would list entries that it never had, and report them as damaged when they were first read. It cannot return a wrong one, and a test checks that.

Index: from a command to its reply | opening a log of any length from the headers of its segments
