# 650 million accounts, and a log's warm-up

## The question

With the target's 650 million accounts at one site, how much memory does it take, how long until a log that has just started is [warm](../docs/log-memory.md#warm-and-cold), and what is a payment's p99?

An earlier run with 200 million accounts had not got that far. After about a minute the metric of warmth stood at 13%.
We first read that as 13% of the accounts. Half of the metric is for ids, which load last, so it was 26% of them: about 0.9 million accounts a second, or 12 minutes for the target.

## The roofline

| limit, for 650 million accounts | time |
|---|---|
| reading their 16 GB from eight disks at 1 GB/s each | 2 s |
| eight stores walking Pebble at the measured 0.3 µs a record, for half of the time | 50 s |
| one goroutine at a time putting them into the tables, at the measured 0.2 µs | 130 s |

Scans of different stores share one lock with the log's own entries, so the last row is the limit of this design.

## The cause

We profiled a log that loaded 40 million accounts from two stores, on three shared cores. Half of the time under the lock went to growing tables.
A table grows by a fifth at a time, which suits accounts that are opened one by one. In a load it copies each record about six times, and faults in six times the final number of pages.

| option | why not, or why |
|---|---|
| The store says how many accounts a partition has | It knows only an estimate, and the message would change. |
| Double the tables during a load | That still copies each record twice, and can leave a table twice as large as it need be. |
| A lock for each partition | It would lift the limit above, but the budget, the filter and the position are shared. We did not want to change the locking of the table that payments read. Not built. |
| **Begin each table in the shape of one that is loaded already** | The hash is secret, so all partitions are about equally large. The pages can be faulted in before the lock is taken. |

A scan also rested after each page for as long as the store had taken. That rest now includes the time in which the log takes the page, since the store is idle then too.

| 40 million accounts from two stores, on three cores | CPU under the lock, in 5 s | warm after |
|---|---|---|
| before | 1.9 s | 44 s |
| with both changes | 0.8 s | 41 s |

**With two stores this gained next to nothing,** because each scan waits for one page at a time and the lock was never full. Other work also made the machine slower in the second run: the same build took 67 s instead of 45.
We did not time the two changes apart, nor the old code with 650 million accounts.

## The run

One run of `cff052a1`, on a virtual AMD EPYC with 32 cores and 128 GiB, without TLS or distance:

    STORES=8 SETTINGS="store_memory=5GiB log_memory=48GiB" LOAD="--writes 150000 --reads 600000 --duration 60s" \
      BUSY_ACCOUNTS=40000000 bench/prefill/one-site 650000000 -payments 10000000

| | |
|---|---|
| the build | 14.9 GiB in 138 s |
| until the log was warm | **258 s**, at 2.7 million accounts a second after the first half minute |
| the log's tables and filter | 31.3 GB, or 48 bytes an account. The whole process took 29.9 GiB. |
| each store | 3.8 to 4.0 GiB, and 0.8 to 1.3 cores at the peak |
| writes at the peak | p50 7.6 ms, **p99 24.4**, p99.9 82, worst 148 |
| reads at the peak | p50 5.2 ms, p99 36.7, p99.9 84, worst 126 |
| balances drawn evenly from all accounts, old ids and statements, without load | p99 5.0 to 6.9 ms |
| the same, in the first 25 s of the load | p50 5.2 to 9.3 ms, **p99 215 to 253** |

Every answer was right, and the audit of 40 million balances passed.

The warm-up takes twice its roofline. The lock was held for 55% of the time, and faulting in pages took another 0.7 cores outside it.

In most seconds a write's p99 was 14 to 24 ms. It was 383 ms in the load's first second, which is not in the load's figures but is in the checker's. Two stalls of under a second each, with waits of up to 148 ms, make the rest of the tail. We did not find their cause.

## What it does not show

- The load used 40 million of the accounts. `holdout bench` keeps 48 bytes for each account, and reads each before and after a run, which took 29 and about 20 s here. With all 650 million that would be 31 GB and 13 minutes, so we did not change it, and let the checker sample the others.
- The page cache held all 15 GiB.
- There were only 10 million ids. [The run with 3 TB](three-terabytes.md) times the loading of those.

Index: speed, in the order of the work | 650 million accounts at one site, and why a log loaded them so slowly
