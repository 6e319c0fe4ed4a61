# Several sites return to the last

A site's sources [now agree on who goes first](bug-sources-choose-different-sites.md), and [the return on 40 million accounts passes in most runs](returns-after-the-new-store.md).

## The problem

After a loss, the time until a second copy exists is the time in which one disk can lose money. Four sites that returned together shared 32 MiB/s at each store of the last site, and finished together.
The goal was that one finishes first, at the speed of the link or the disks, while a payment's p99 rises by 10 ms at most.

## Who goes first

| option | why not, or why |
|---|---|
| The leader names a site | Not built. All sources would agree, but copies must also work without a leader, and it needs a message through every log. |
| Each source serves whoever asked first | Not built. Two stores of the last site could choose different sites, and then neither site is whole early. |
| A fixed order | Not built. A site behind a thin link would hold up all the others. |
| **Each source applies one rule to what the requests say** | It needs no new message. [turns.go](../internal/store/transfer/turns.go) has the rule. Sources can still disagree when two sites are close to one of its thresholds, which costs time only. |

## How fast

A fixed rate is too low for 10 Gbit/s and too high for 200 Mbit/s. With no limit, TCP fills the queue in front of the link, and payments wait in it.
So the source times probes to the receiver, and backs off when the quickest of four is 5 ms late. In a model of eight stores on one link, that uses 92% of the link, with a queue of at most 12 ms (`TestCopiesFillALinkAndKeepItsQueueShort`).

**A guess that was not borne out.** The first version began at the old 32 MiB/s, which is more than a link of 200 Mbit/s carries. With such links, and all five sites on four cores, the p99 of writes was 449 and 378 ms in the first two seconds, against 83 before, and about 140 afterwards.
A copy now begins at 4 MiB/s, and its throttle lets 5 ms of data go at once, where it allowed 50. But the next run had the same spike, on a machine so busy that the p99 had reached 570 before the copy.
So the spike may come from starting twelve processes. Neither run shows that payments are protected on so thin a link.

Probes cannot tell a full link from cores that are always busy. In that second run the first site took 19.5 s for 115 MB, which is about the lowest rate.

## What one store sends and takes

`bench/regrow --accounts 2000000 --writes 130000 --duration 23s`, once, with both sites on four shared cores and two streams: 120 MB/s, or 2.5 million records a second.
The source used 0.6 cores and the receiver 1.6, of which 0.55 were under the lock that orders its writes. That lock is the roofline, at about 220 MB/s. Neither end was busy, so a source now has four streams.

| one run each, with four streams, while other work kept the machine and its disk busy | MB/s |
|---|---|
| the same data | 56 |
| 396 MB | 110 |
| the same, with bursts of 50 ms | 110 |
| the same, with no limit on the rate | 124 |

So four streams gained nothing without distance. We keep them for long links, where TCP's window limits each, though we have not measured that. The control of the rate costs the first 0.4 s.
We did not find out why the first run was slow. The rate swung between 30 and 280 MB/s within a copy, and we suspect the syncs at the end of each small partition.

At the target a store has 625 GB in about 9.4 billion records. Two hours need 87 MB/s and 1.3 million records a second, so by extrapolation an empty site takes 65 to 90 minutes, and 10 Gbit/s allow 67.
That assumes that the rate holds on a thousand times the data, where the source reads from its disk and the receiver merges more. A source that carried the peak on a shared machine gave only 61 to 66 MB/s a store, ramp included, which would be nearly three hours.
The index of statements is still sent entry by entry. Sending its runs whole would save the most.
[A later run with 3 TB](three-terabytes.md) fell short of these rates: its median store got 48 MB/s.

## Four sites at the peak

`LIMIT=35 FILL="--writes 200000 --duration 10s" bench/fourreturn --accounts 1000000 --writes 150000 --reads 600000`, on 32 cores and one disk that all sites and the clients shared. These runs still began at 32 MiB/s. Every audit passed.

| | first site whole, s | the others, s | p99 of writes in each second, ms: before | during the first copy | afterwards |
|---|---|---|---|---|---|
| `bb294fc6`, before | none within 35 | | 78 to 81 | 93 to 285 | |
| now, run 1 | 6.1, for 741 MB | 17, 19, 26 | 77 to 79 | 86 to 95 | 83 to 140 |
| run 2 | 5.5, for 731 MB | 16, 19, 25 | 76 to 79 | 81 to 97 | 82 to 126 |
| with `MBIT=1000` | 9.5, for 749 MB | 18, 21, 27 | 76 to 79 | 84 to 94 | 83 to 127 |

**During the first copy the p99 rose by about 9 ms in the median second, and by 19 in the worst, so the goal of 10 is missed in some seconds.**
It rose further afterwards. By then more sites vote, which adds a round trip, and the machine runs five sites instead of one. We did not separate those causes from the later copies.

## With 40 million accounts, the return fails

`go run ./bench/peak -holdout ./holdout` takes the demo from five sites to one at the peak, on 40 million accounts, and brings the four back together. It [passed three times](bug-returning-sites-overload.md) before postings and the changes above:
all five voted again after 102 to 105 s, and no write waited over 2 s. We had since measured returns only with a million accounts. At 1ea97e26 it **failed in both of two runs**, on 32 cores.

| | first run | second run |
|---|---|---|
| seconds that the CPUs waited for their host | 1,685 | 75 |
| a write's p99 over the floor, before any fault | 21 s | 96 ms |
| the servers' cores then | 20.4 | 20.4 |
| writes that waited over 2 s before the return | 2.7 million | 0 |
| and during it | 2.2 million | 2.6 million |
| reads that did so during it | 29 million | 23 million |
| the slowest write | 145 s | 151 s |
| MB that each returning store had copied | 64 to 397 | 278 to 682 |
| sites that voted after 150 s | 1 | 1 |

No answer was wrong, every balance was right, and no gateway went over 1.6 s without a write. The first run's host was too busy to say much. The second run's was not, so this is a regression.

**These were our first guesses.** [A later entry](bug-return-at-the-peak.md) has the profiles. The fastest copies ran at about 4 MiB/s, which is the least rate to which a source backs off. So the rate control probably took busy cores for a full link, as it did [with 3 TB](three-terabytes.md).
That does not explain the late payments. The demo's logs have the default `log_memory`, which holds only 15 million accounts, so many payments need the last site's stores, which also supply the copies. A profile of those stores is the next step.

Index: running it, and changing it | which of several returning sites is supplied first, and how fast
