# Moving partitions

A store must gain a partition while it serves the others, and give one up. At 3 TB a copy a partition is 12 GB: six minutes at the default
rate, and much longer when it shares that with others. The log holds a few minutes of the peak.

## Joining a copy to the log
Effects are blind, so a copy from any position is right once the log has been replayed over it. The difficulty is a copy that is *older*
than what the receiver has applied.

- *Pause the log, copy, replay.* What [rebuilds did](store.md#copies). The other partitions would stand still meanwhile, and the log must keep a whole partition's transfer.
- *A second database and a second feed for each move*, merged at the end. The log must still keep the transfer, and the merge is a second copy.
- *Small pieces, each written while the receiver's window still covers its position.* Needs nothing on disk. But the window is 2 s or less,
  and a slow link's socket buffers hold more than that, so just where it matters no piece would be in time.
- *The log wins.* Chosen; the others were set aside by reasoning, and only the first was ever built. The receiver applies the partition's effects from the
  start, and leaves a gravestone for each deletion. A copied record is written only if Pebble has neither the key nor a gravestone. Pieces come in key order, so
  that is one pass of two iterators, not a read for each key. [cursor.go](../internal/store/transfer/cursor.go) has the argument.

A piece may then be of any age, from any peer, and the cursor is just a key. The log keeps nothing for a move. The price is paid while a
partition arrives: each settled id may have been an open hold, and so costs a deletion and a gravestone in Pebble.

An `Apply` names the partitions that it was cut down to. A store begins to follow a partition only on an `Apply` that has it, and takes
none that lacks one that it follows. So neither end has to know when the other learnt of the layout.

## Settled ids
They have no key order, so their cursor is a block of the source's archive. It means something only to that source, until it restarts: a crash,
or an old disk, gives block numbers new contents. Then the ids of the partitions under way are sent again, and lie on the disk twice until they lapse.

Ids that settle during a long copy would come twice too, from the log and from the source. So a source remembers how far its archive reached at
past indexes, and stops there. Looking each id up at the receiver instead would cost [8 to 48 µs](id-storage.md#when-the-ids-outgrow-the-memory) once they outgrow the memory.

## Dropping
A partition leaves the reports at once, is answered for at least 2 s more, and is no longer followed once a peer has said that it has it on disk. It is cleared only when Pebble has passed that index,
or the window would write old effects into the next stay, where they would win. Clearing takes its records, its entries in the index of what is due,
its cached records (after the reads that began earlier have ended) and its filter of holds.

Partitions share the archive's blocks. We could have left dropped ids to lapse, as they stay true. But a store that was halved would keep its
disk full for a day, and a partition that the scrub has condemned must lose its wrong ids. So the manifest has, for each partition, the first block that counts.
When a fifth of the records are void, the rest are appended again and the old files deleted, at 16 MiB/s. Files by partition would make that free,
and would make each layer's one sync into as many as the store has partitions.

## What the tests found
`TestMovesAreExactAtEveryPositionAndAfterEveryCrash` shuffles six partitions among three stores under writes, cuts the power of either end, mostly in the middle
of a transfer, and compares reads at three positions with a naive twin. `-move-seeds` plays more histories.

Of 16 faults planted in the code, the tests at first caught 13. The survivors now have tests, and all 16 are caught:

- **Gravestones were never needed.** On loopback a piece is always younger than the receiver's Pebble, so the random test never met the case that the design is for.
- A source that had itself just got the partition left out its ids, as too recent.
- The highest position of a broken transfer was forgotten. An old test of just that had gone blind without failing: transfers now resume, so its broken source finished the job.

[A review](review-findings.md) then found two faults that none of this had: a resumed pull could vouch for ids that a crash lost, and a layout alone could delete the last copy.

## What a large move costs clients
The demo of [rebuild.md](rebuild.md), with over 2 GB a site and 768 MiB a store, whose cache holds under half of its accounts. `holdout bench --writes 10000 --reads 20000 --accounts 2000000`
runs while the leader's site grows from two stores to four, or shrinks again. One run each, p99 at lax in ms. Eight cores carry everything, two at most for a store, and were 87% busy during a move.

| | took | writes | reads |
|---|---|---|---|
| nothing moves | | 84 | 55 |
| growing, at first (over the move and the 48 s after it) | 26 s | 200 | 169 |
| growing, with rests (`f497baf`) | 20 s | 156 | 143 |
| shrinking, with rests | 32 s | 129 | 102 |
| shrinking during a slow backup of the same stores (over 38 s) | | 4,424 | 16,163 |
| the same, with a floor for blocks (`a305e5c`) | | 216 | 176 |

- **A rate in bytes was not enough.** Two shipments and the clearing of dropped partitions could keep both of a store's processors busy, and Go then looks at the network only every 10 ms.
  All that work now rests after each millisecond.
- **Once, reads stopped for 22 s** at the end of a shrink, and did not when it was repeated. We guessed at a long view: Pebble counts memtables against its cache, pinned ones too,
  a copy fills one after another, and with no room for blocks each cold read loads megabytes of filters. A backup during the move gave the same picture, and
  [a floor](../internal/store/db/pebble.go) ended it. What held a view the first time was not established; the scrub is the likely one.
- The disk came back slowly: 40 s after giving away half of 800 MB, the two stores had 615 and 532, and had been at 990 on the way.

## What is weak
- Up to a fifth of the archive stays void until it lapses. Salvaged ids are filed with new ones, and may keep their disk for one more retention.
- At low rates of writes a block has ids of many partitions, and is read once for each of them.
- Pebble frees a dropped range when it next compacts there, which we do not hurry.
- A condemned partition is fetched only from the stores that outvoted it. If they all die first, it waits for one of them, or for a restart.

Index: running it, and changing it | gaining and dropping a partition while serving: the log wins
