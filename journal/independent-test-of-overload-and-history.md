# An independent test of the windows, the stores' returns and long history

A model that had written none of this code tested it on real processes, from `676b9934` to `c9baf3ec`. Unless it says otherwise, everything ran on three cores of a virtual AMD EPYC whose other cores were busy, and each figure is from one run. That is far below the peak: no run had over 2 million accounts, or over 30,000 writes a second for long.

**No run lost a write or got a wrong balance.** Three faults showed. The first is partly fixed, and the second is open.

## An overload outlasted its cause

    holdout bench --pipeline --multiplex --day 0 --writes 19000 --reads 76000 --duration 40s

This load ran on a demo, at about two thirds of its capacity on a quiet host. All stores were paused for 5 s. The gateways then refused 25,000 to 40,000 writes a second each, and served every read. At 22,000 writes a second that went on until the load ended, 28 s later.
A build that printed each window twice a second showed two causes.

- **The gateway came to believe in a short timeout.** The clients' was 1 s, yet its haste crept from 0 to 79% in 20 s, and its window stayed at 32 KiB. That carried 1,700 writes a second, of 7,300. [This is fixed](bug-window-starves.md).
- **Reads do not yield when the cores are the limit.** Shedding empties the writes' queue, so it counted as standing in about one sample of ten. This is unchanged.

| two runs each, in turn | `676b9934` | `69cb163f` |
|---|---|---|
| writes answered within 2 s | 29%; 15% | 68%; 70% |
| millions sent again after UNAVAILABLE | 2.0; 1.3 | 0.22; 0.30 |
| refusals at the end | still going on | nearly over; over |

The host was noisy during those four, and the load was at times near the capacity before the pause. One earlier run of `676b9934` had recovered in 13 s, with 87%. At 22,000 writes a second, `69cb163f` took 37 s. The aim is 10 s.
In both runs of the fix, **one gateway of the three passed only 500 writes a second for 5 s after the pause,** with a window of 8 to 32 KiB, while the others passed up to 18,000. It had begun the outage with a small window. We did not find the cause, and did not see it fixed.

These recovered by themselves on `676b9934`: a pause of the leader, a pause of all sites under pipelines that do not time out, 8 s on one core, and a burst of 4.5 times the load. So did pools of connections after a pause of the stores.
On eight cores, four older scripts held there too. They show a retry storm on a thin link, a bulk load of 7.5 GB beside payments, a flood on thin links, and six bad neighbours, beside whom the worst wait was 0.32 s.

## Thin links at the leader cost more than they did

A demo took 10,000 writes a second for 45 s. After 10 s, `holdout fault throttle` cut the leader's links to the other sites to 3 Mbit/s, and 15 s later its successor was killed.

| | `676b9934` | `49777b22` | `c9baf3ec` |
|---|---|---|---|
| the slowest write, s | 1.4 | 3.4 | 3.8 |
| writes that waited over 2 s | none | 6.3% | 6.5% |

The likely cause is that [a reading must now stand for 3 s](min-link-rate.md) before it moves the lead, even if it is a thirtieth of the minimum. We did not trace it. It has [since been fixed](what-moves-the-lead.md).

## The audit failed sound books

A refund with AT lacked the pair `original` in the feed, because the gateway renders postings with code of its own. Once the original's id had been used again, `holdout audit` charged the refund to the wrong payment, and a run of 45 s got 1,405 false faults. After the fix that audit passed.

## What held

`holdout bench` checked every answer and balance during most of these, beside clients that each own their accounts and so know every reply. A scrub followed.

| faults | what else was checked |
|---|---|
| Power cuts at one and three sites. Each process had an ext4 image, which was shut down without a flush. Also kills, and full disks | With the stores' syncs disabled, the same script failed, so the cuts do lose unsynced data |
| Stores that returned behind the log, or with an old, empty or damaged disk, and crashed during the copy | A second refund, FIND, and statements in both orders, with the returned site leading |
| Leaders that were killed, paused or cold, with `log_memory` at 0, 8 MiB and its default | Late payments and DRAWS on ended holds |
| Failovers while stores were paused again and again, under long pipelines | The recorded replies were linearizable, and in each connection's order |
| Ids that were forgotten after 3 s and used again, while sites crashed | Six clients refunded with AT, DRAWS and neither, and never got more than was paid |
| Prunes and snapshots that were killed or ran side by side | Each export from the repository equalled the feed, or was refused for a hole |
| None | `export totals` equalled sums over the feed, also beyond 64 bits |
| Power cuts and returns, with cold logs afterwards | The newest ids of 80 rising series were repeated without a pause, and none paid twice. With so few ids a log loads them quickly, so we do not know how many met the saved ceiling |
| Syncs of 120 to 900 ms at a leader or a follower, slow stores, and a leader that seldom ran | No write waited a second. When all logs were slow and the leader's then stalled, the worst wait was 3.7 s. At two sites, a leader's syncs of 120 ms moved nothing, and writes took 0.2 s |
| A roll from release 1.3.0 to `c9baf3ec` at 5,000 writes a second. Two sites returned while the releases were mixed, and the format was then raised | No UNAVAILABLE or UNKNOWN, and the slowest write took 0.56 s. Only the restarts of the one gateway broke connections |

## Our own mistakes

- One recorded run was reported as broken because its background load made payments that the checker did not know. It was repeated with plain keys.
- One roll put release 1.3.0 back on a store that had been converted. It refused the folder, as [the manual](../docs/upgrades.md) says. The script now empties it, but its last run chose a gateway, so no store has gone back here.

Forced recoveries, restores, wrong clocks and TLS were not tried on the new code.

Index: how it is tested | an overload that outlasted its cause, a slower escape from thin links, an audit that failed sound books, and what held under power cuts and returns
