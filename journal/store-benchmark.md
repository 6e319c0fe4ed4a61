# A benchmark for the store's redesign

The phase `peak` has since given each build a cluster of its own: see [folded postings](folded-postings.md).

## The problem

The store is being redesigned in steps, and each step has to show its gain. The tools that we had could not show it.
`bench/measure` runs one build at a time, and this machine's speed changes more between two runs than a step gains. [Earlier runs](store-write-path.md) lasted 12 to 24 s, and so missed the compactions, which are the largest cost.
The load settled every hold within about a second, made no refund and had 100,000 plain keys, so a store seldom had to find any of those in its files.

`bench/store` now measures two builds at the same time. [The last section](#how-to-run-it) has its method.

## Choices

| question | chosen | rejected, and why |
|---|---|---|
| How are the reads of both builds measured? | Each build has a follower and a second site, and the lead moves between the second sites. A read costs the difference within a build, over the whole run. | With one site for each build, a leader's writes would have to be estimated from another time, when other merges run. A second run would not fit beside the first in a quarter of an hour. |
| In which order do they lead? | Old, new, new, old. | With halves, the later leader would read more files and have a warmer cache. |
| Is a return measured under load? | No. The load ends, the source comes to rest, and then the site starts. | In a minute of load the source uses about 50 core-seconds anyway. Subtracting that cannot show a cost of 2. So the figure is not quite the 56 core-seconds that a profile gave under load. |
| When does a restarted store answer? | When a client of the load gets a balance from the only copy. The load checks that answer. | The status says that it serves before any record has been read. |
| How is the kernel's cache kept from standing in for memory? | The store's files are evicted four times a second. | `bench/beyond` uses a cgroup, which needs privileges. A store that maps its files would escape eviction, so the table divides the folder's size by the peak of resident memory. |
| How do the accounts get there? | Through the gateway. | `bench/prefill` is faster, but writes the files of its own build, which the old one cannot read. |

The three additions to the load are options of `internal/lab/load`, so its ledger checks them like any other request. They are off elsewhere, to keep older results comparable.
The divisor for writes is the store's own count, which matched the clients' within 0.01%. A read is one command, which names 1.1 keys on average.

## First runs

Both builds had the same store here, apart from small fixes, so **a difference between the columns shows the noise**. The old build was release 1.3.0.
All processes shared five cores of a virtual EPYC whose other cores were busy. Each figure is from one run. None is of the peak at full size.

    go run ./bench/store -phases peak -scale 0.25 -duration 2m

| | old | new |
|---|---|---|
| CPU for a write, µs | 12.9 | 12.7 |
| in the last half | 15.3 | 15.0 |
| bytes to disk for a write | 574 | 576 |
| in the last half | 621 | 617 |
| CPU for a read, µs | 3.9 | 4.2 |

The followers read under 3,000 keys each, against the leaders' 5 million, so hedged reads do not blur the difference.

    go run ./bench/store -phases keys -duration 2m

| 10 million plain keys in 256 MiB | old | new |
|---|---|---|
| CPU for a request, µs | 105 | 99 |
| kB read for a request | 12.9 | 9.4 |
| a read's p50 and p99, ms | 6.9 and 212 | 7.5 and 280 |
| a write's p99, ms | 36 | 34 |

Filling took 140 s and the audit about 200, while tests shared the cores for part of the time. The old store was still merging when its load began.
So one run cannot tell apart costs that differ by a tenth, or tails that differ by a third.

That run claimed a folder of 25 times the store's memory, where `du` found 3 GiB against about 220 MiB. The count took a checkpoint's hard links for files of their own, as `bench/beyond` always had. Both now count each file once.

**A small scale overstates every cost,** because timers and wake-ups are spread over fewer requests. At a scale of 0.03 for 12 s, a write took 29 to 38 µs and a read 27 to 33. Use such a run only to see that everything works.
In the same run both stores answered 0.3 s after a restart, and a return after 120,000 missed writes cost its source 2.5 core-seconds.

## How to run it

    go run ./bench/store -phases peak               # or return, keys, accounts
    go run ./bench/store -scale 0.03 -duration 12s  # all four phases in about two minutes

This compares the stores of the checkout with those of release 1.3.0, which it builds from git. `-old` and `-new` take other releases, commits or binaries, and `-profiles FOLDER` keeps CPU profiles.
It needs Linux, and at full size about 32 cores. Each site has one log and one store, without distance or TLS. CPU time and disk bytes are the kernel's counts for the store's whole process.

The load is one store's share of the peak: 20 million accounts, and 75,000 writes and 300,000 reads a second. A quarter of the holds that get settled stay open for up to three minutes, and one transfer in 50 is refunded within that time.
A run fails if an answer or a balance is wrong, a rate is not carried, a vote is lost or a figure is missing.

| phase | what runs | figures |
|---|---|---|
| `peak` | Each build has its own two sites, in its newest format. Both get the load at the same time, for six minutes. | A write costs what the follower uses. Its bytes are also given by kind of file, from how those grow. A read costs what the leader's store uses beyond the follower's. |
| `return` | Each build has its own two sites, with a tenth of the reads. After three minutes one site is killed and misses 4 million writes. Halfway through those, the other's store is killed and started. The site returns after the load has ended, and a scrub follows. | A restart lasts from the start of the process until a client gets a balance. Its first reads are those due within 5 s of that. A return costs all that the source uses until the site votes. |
| `keys`, `accounts` | Each build has one site, whose store has 256 MiB for 10 million values of 256 bytes, or for 27 million accounts. It gets 2,500 writes and 5,000 reads a second for 90 s. Its files are evicted from the kernel's cache four times a second. | CPU and bytes read for a request, latencies, and the store's folder over its peak memory. |
