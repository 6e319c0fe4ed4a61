# The new store against its gates

The redesign is now built: [accounts in sorted files](accounts-leave-pebble.md), [folded postings](folded-postings.md), [one table](one-table.md), a smaller index of statements, [steady writes](steady-disk.md) and [saved sums](saved-sums.md). Each of those entries says what its step gained by itself, mostly in small runs. This one has the whole at full size, beside release 1.3.0. A model made the runs, and every answer and balance was right.

**The gate for bytes is met. Those for CPU, the return and the restart are not.**

| at one store's share of the peak | gate | release 1.3.0 | now |
|---|---|---|---|
| CPU for a write, µs | 4.5 | 16.35; 13.54; 13.43 | **6.47; 5.50; 5.57** |
| bytes to disk for a write | 420 | 656; 640; 643 | 324; 322; 326 |
| CPU for a read, µs | 1.5 | 3.51; 3.32; 3.15 | **2.78; 2.74; 2.79** |
| a return's source, core-seconds | 20 | 42.3 | **21.7** |
| a restart until it answers, s | 2 | 4.5 | **2.1** |

The gates were set on a machine where the release took 11 µs for a write and 2.2 for a read. A write now takes 40 to 41% of the release's CPU, which is the share that the gate asked for. A read takes 79 to 89%, where it asked for 68.

## The peak

Three runs of `5ac7ea33` had both builds side by side, for six minutes, on an otherwise idle virtual AMD EPYC with 32 cores. Its CPUs waited 20, 3 and 4 s for their host.

    go run ./bench/store -phases peak

| | release 1.3.0 | now |
|---|---|---|
| CPU for a write in the last three minutes, µs | 17.95; 14.49; 15.25 | 6.66; 5.75; 5.99 |
| bytes a write: the redo log | 247 to 248 | 102 |
| ids | 79 | 65 |
| the index of statements | 73 | 13 |
| postings | 54 | 54 |
| accounts | in Pebble | 53 |
| Pebble | 185 to 201 | 33 to 37 |
| the follower's log, µs a write | 9.34; 7.66; 7.60 | 8.44; 7.96; 7.88 |
| the leader's log, with the reads | 22.93; 19.60; 19.46 | 23.09; 22.21; 22.51 |
| a read's p99.9, ms | 17.2; 17.8; 17.5 | 11.7; 10.3; 10.0 |

- **The table did not make reads cheaper.** They took 2.66 to 2.79 µs with the sorted files alone, and take as much now. We had expected the most from it. A read's cost is the leader's store less the follower's, so it includes messages and applying each entry alone. [A later profile](store-profile.md) bears that out.
- **The leader's log takes 13 to 16% more CPU than the release's** in the two quiet runs, and the follower's 4% more. Folded postings should have made both cheaper. [The executor also runs longer](where-writes-wait.md#after-the-stores-other-changes). [A later search](leaders-path.md) found the executor's cause, and that a plain transfer pays little for the new features.
- **The redo log's figure is the best case,** with one store a site. With more stores, each gets its own records beside the blocks.
- Six minutes do not reach the index's later merges. Its own benchmark gives 20 bytes with them, and 51 at the target's average load.

## The return

This is one run of `3d299fbc`, with 20 million accounts and 4 million missed writes. Both builds shared 14 cores of a machine that also ran tests, which probably explains the release's slow restart.

    go run ./bench/store -phases return

| | release 1.3.0 | now |
|---|---|---|
| the slowest first read after a restart, s | 4.4 | 1.3 |
| the receiver, core-seconds | 88.7 | 48.1 |
| seconds until the site votes | 27.0 | 18.5 |
| MB copied | 1,098 | 980 |

## Not measured

Accounts at ten times memory have no run of both builds at full size. [The table's entry](one-table.md) has a smaller one, and one of plain keys.

Index: speed, in the order of the work | the whole redesign of the store at full size, and the gates that it misses
