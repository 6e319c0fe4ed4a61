# Stores with slow disks stopped all writes, where they should slow them

**Found by** a model that ran [trials at the peak on separate machines](slow-parts-at-the-peak.md).

**How it showed.** With 6 MiB/s at every store, release 1.4.0 ran at full speed for 20 s, and then answered no write or read until the disks recovered.
Since [writes wait for the redo logs](bug-slow-stores-lose-more.md), the stop came after 3 s and spared the reads. No write was answered for 27.75 s, and for 9.5 s with 15 MiB/s at one store of the last site.

**Reproduced** with [caps on the laboratory's disks](disk-faults.md#caps). The last site took 50,000 writes a second, and its busier store had 2 MiB/s, which is the peak's ratio. Writes stopped for 4 s, ran for 3.5 s, and stopped for 11 s.

**Cause.** Every limit between the stores and the leader was a gate that is open or shut. Each bounded an age or a size, and none knew what the disk carries.
While the gate was open, the writes that had queued at the gateways ran at several times the peak, so each opening gave the disk many seconds of work. Three things made that worse.

- The redo log trailed by 1 s on purpose. When a disk fell to a quarter of the load, that was already 4 s of work.
- Each file had one piece under way, so beside a flush or a merge the redo log got a third of the disk.
- While a sync was under way, the redo log appended more. That blocked on the same disk, and delayed the news that the sync had ended.

**Fix.**

| part | what it does |
|---|---|
| A store reports [a gap between writes](../internal/store/db/writegap.go), and the leader [keeps to](../internal/lognode/sequencer/pace.go) that of each partition's best current voter *(format 10)* | The gates stay as bounds, and are seldom reached. The gap is the longest of three: for the redo log, the buffer and the sorted runs |
| The log tells each store what all stores of the site have applied, and the redo log takes that at once *(format 10)* | The trail served only to go back to a slower neighbour. It stays for entries that a neighbour lacks |
| The redo log [goes first](../internal/store/pace/precedence.go) on a slow disk | The other files then fall behind, so the buffer's rule sets the pace, and that has seconds of slack |
| It appends during a sync only once that has taken 1 s | A sync that hangs still leaves the kernel all but the last 1.25 s |
| A read of accounts or keys shows that it goes on after 4 records, and not 256 | A store said that it did not serve if a step took 0.6 s, so reads of over 2.3 ms each got writes refused at the last site. We found that by reading. Reads of the archives still go in steps of 256 |
| The scan of checksums rests nine times as long as it has worked | It read 8 MiB/s, whatever the disk had |

A model made these runs on four busy cores. Each is one run, with the cap at about a quarter of the need.

| | longest time with no write answered |
|---|---|
| before, at the last site | 11 s; 6 s in the drill's short form |
| the first two parts alone | 5.5 s; 3 s at half of the load and the cap |
| all parts | 0.5 to 1 s; 0.25 and 0.5 s in the drill's short form |
| all parts, with five sites capped alike | 0.5 to 1 s, and no vote or lead changed |
| the final code on eight cores: five sites at 40,000 writes a second with 1.6 MiB/s; one at 60,000 with 38 operations a second | 0.25 s; none. No read stopped |

[On separate machines](slow-parts-on-separate-machines.md) at the peak, one trial had no time without an answer in either case. It carried 51,000 writes a second with 6 MiB/s at every store, and 99,000 with 15 MiB/s at one store of the last site.
The earlier code had carried 43,000 and 133,000 in its bursts. We did not trace the second difference.

**A rule that lost.** The first estimate of the redo log's speed was the bytes of the last round over its time. It passed the runs above. But a model of syncs that take 500 ms, on a disk with bytes to spare, fell to 3% of the load:
a small round takes as long as a large one, so it lowers the estimate, which makes the next round smaller still. [The estimate](../internal/store/db/redospeed.go) now takes the last round's length for latency, and falls quickly only for time beyond that.

**Options that we did not build.**

| option | why not |
|---|---|
| The store applies the log more slowly, and the leader's gate for lagging stores does the rest | It needs no format, but reads wait for the store too, and that gate also opens and shuts |
| The leader alone measures what was logged in the last 2 s | By arithmetic it notices a fall to a third only after 1.3 s, and must then stop for over 2 s |
| Smaller pieces on a slow disk | They would cost more operations, which may be what is capped |
| No bound on the redo logs while three sites vote | That weakens a promise, and does nothing for the last site |

**Cost.** If the redo logs of all voters take over 250 ms for a round, writes are slowed for a moment, although the disks may only have stalled. For about 20 s after that, a sudden burst doubles its rate every 250 ms, and does not run at once.
Until format 10 is active, nothing is paced.

**What remains.** The leader learns of a slow disk after about 0.4 s. A buffer whose spare quarter fills sooner than that still fills up, and reads then wait: 1 to 1.6 s with a `store_memory` of 256 MiB at 50,000 to 80,000 writes a second.
A disk that carries under a fifth of the load, or under 1 MiB/s, can still stop writes for over 1 s at a time. The bound of 3 s on what a recovery loses comes first.

**Tests.** The drill `slow/last-store-bytes` runs in CI, and fails on the earlier binary. `slow/store-bytes`, `slow/store-operations` and `slow/last-store-operations` are run by hand.
`TestADiskThatTurnsSlowStopsNoWriteForASecond`, `TestSlowSyncsAloneDoNotLowerTheRate`, `TestAStoreWhoseReadsAreOnlySlowGoesOnServing`, `TestWritesRunAtThePaceThatTheStoresAskFor`, `TestWritesGoAtThePaceOfEachPartitionsBestCurrentVoter`, `TestASegmentWaitsForItsTrailOnlyIfANeighbourLacksIt` and `TestAnUrgentFileGetsMostOfASlowDiskAndOthersStillMoveOn` cover the parts.

Index: availability | gates that open and shut stopped writes for 28 s behind slow stores; the stores now report a rate, and the leader keeps to it
