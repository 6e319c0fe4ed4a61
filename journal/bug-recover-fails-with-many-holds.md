# Many open holds stranded intact stores

Fixed.

**How it showed.** The last site had 1.5 million open holds. Its two stores stopped 2 s apart, with no write in between, and its log was lost. `holdout recover` said that a store "could not be read". The leaderless backup that it advised failed too. With 500,000 holds the recovery worked.

**Cause.** A hold's expiry may lie between such stores, so `recover` compares each account's held money with its open holds, which are on any store. Each store listed all such accounts, for eight partitions at a time, in a JSON answer that was cut at 4 MiB. The command kept them all in one map.

Two more faults lay behind that one:

- The order that aligns a store lists the accounts to correct, and had the same limit of 4 MiB. Many holds that expire together pass it.
- The backup's failure looked like the same bug, but had nothing to do with size. It pinned all stores at the furthest one's index, which the others never reach without a log.

## The options

Only the last was built. The figures of the others are estimates, for 20 million holds.

| option | verdict |
|---|---|
| Raise the limit, or stream the answer | About 1 GB on the network, and a map of over 1 GB in the command. |
| Stream into 256 temporary files, and sum up each | Exact, with one read of the stores. But it needs 1 GB of temporary space, which may itself be memory. |
| Ask about a slice of the accounts at a time | The stores would read all holds some 15 times, also when no account disagrees. |
| Compare sums of fixed size, and list only the buckets that differ | Chosen. One read if all accounts agree, and two if up to some 60,000 do not. At worst it is the option above. |

Each store hashes its accounts and holds into 2²⁰ buckets ([holdsums](../internal/api/holdsums/holdsums.go)). Plain sums would not do, since one account's excess of 30 and another's lack of 30 are just what a gap produces. So each amount is multiplied by a salted hash of its account, modulo a prime of 64 bits.

A leaderless backup now joins stores by the same proof and the same comparison as a recovery. It reads each store where it stands, and rewrites each file on the way, so the stores change nothing.
For stores of release 1.1.0 the commands fall back on the old list, one partition at a time.

## Measurements

All processes shared four cores of a busy AMD EPYC machine. In the first two rows, one site with two stores had 20 million accounts with one open hold each; the stores were stopped 2 s apart, and the log was deleted.
In the last two, 600,000 holds expired between the stops of a site's two stores, which left 300,797 accounts that disagreed.

| open holds | command | time | the command's peak memory |
|---|---|---|---|
| 20 million | `holdout recover` | 37 s, and 16 and 18 s with `--dry-run` | 131 MiB |
| 20 million | `holdout backup FOLDER --leaderless --rate 0` | 41 and 47 s | 119 MiB |
| 600,000 | `holdout recover` | 8 s | 131 MiB |
| 600,000 | `holdout backup FOLDER --leaderless` | 13 s | 86 MiB |

During the plan and the backup with 20 million holds, each store grew from about 700 MiB to at most 915 MiB, with a `store_memory` of 1 GiB. Each backup had all of the money.

The first runs at that size found two more faults. [The witness had forgotten its count of writes](bug-recover-denies-loss.md#a-witness-forgot-its-count).
And the command ended in an error although the recovery had worked, because the stores took 16 s to enter the new era, and it waited for 15. Our guess was a compaction that held up Pebble's start. A stack dump showed that each store was reading all of its records, to index their deadlines again.
The command now waits one more second for every 5 MiB of the largest store.

**What is left.** The accounts that disagree are kept in memory, and one store's order may have 1 GiB, which is about 20 million of them.

**Tests.** `TestJustTheAccountsThatDisagreeAreFoundWithinTheMemory`, `TestOnlyABulkOperationCarriesLongBodies`, and with real processes `TestStoresThatStandAnExpiryApartAreBackedUpAndRecovered`.

Index: the operator's commands | with a million open holds, neither `recover` nor a leaderless backup worked
