# Earlier runs of the drills

These were made before the placement policy, with clients that pipeline. [The drills](earlier-measurements.md#results) has the present results.

## Hours of chaos, the peak, and every long form

**The hour of chaos.** `holdout drill chaos/hour --seed SEED --writes W --reads R`, with four reads a write, each on an 8-core virtual machine. A seed repeats the choices and
not the timing, so no two runs are alike. Every run is listed. Promises 1 to 4 were kept in all of them. Five failed, each through a leader whose links were throttled, and each cause is fixed.

| commit | seed | writes a second | promise 5 | [the cause](drill-findings.md), and its own drill |
|---|---|---|---|---|
| a8a64ec | 1 | 3,000 | **no write for 14 s** | it stalled in bursts: `laggard/leader-of-3` |
| 8adb888 | 1 | 3,000 | **19 s** | it could not see its clients wait: `laggard/leader-to-clients` |
| 8adb888 | 1 | 15,000 | kept | |
| 92998da | 1 | 3,000 | kept | |
| 92998da | 1 | 15,000 | **110 s** | it dropped the only other voter: `laggard/leader-of-2` |
| 8efee36 | 2 | 15,000 | kept | |
| 7e4fdab | 1 | 3,000 | **15 s** | at four sites it dropped two, and then the third: `laggard/leader-of-4` |
| f75d3fc | 1; 3; 4 | 15,000; 6,000; 3,000 | kept | |
| f75d3fc | 1 | 3,000 | kept, but **the drill gave up** | it dropped the other voter, which could not catch up again: `laggard/narrow-of-2` |
| **7c369f1** | 1; 2; 5 | 15,000 | kept | after refusals, the full rate twice took 12 s, against an aim of 10 |
| **7c369f1** | 1; 6; 7 | 3,000; 3,000; 8,000 | kept | |

At 15,000 writes a second, a tenth of the peak, looking up every id afterwards takes half an hour more.

**At the peak**, 150,000 writes and 600,000 reads a second on 2 million accounts, every variant of the afternoon, laggard, flap, clocks, split, massacre, disks,
machine and maintenance drills that there was at ca590b8 has kept the promises. Twelve ran in their long form, and the rest with `--short`. The commits were from
828cfdb to ca590b8, and the 32-core machine had other work, with a load average of 12 to 80. `disks/flipped-ids` first failed to place its fault, and was corrected.
`growth/sixteen` overloaded the machine with its 80 stores, and **failed** with 703 errors, though no promise was broken. These aims were missed:

| variant, at the peak | figure | aim |
|---|---|---|
| afternoon/cut-leaders, short | leaders' losses cost 2.31, 3.25 and 2.70 s | 2 s |
| disks/restart | the leader's log cost 2.34 s | 2 s |
| laggard/two-million | 0.26 s, twice | 0.25 s |
| laggard/inside-of-3; leader-of-3 | the full rate after 36 s; 12 s | 10 s |
| laggard/two-million, massacre/with-leader | after 25 s of refusals, the full rate after 22 and 23 s | 10 s |
| split/entry-lost | waits of 1.75 and 1.51 s | 0.25 s |
| five of the six rolling restarts | waits of 0.64 to 2.34 s | 0.5 s |

The storm there carried 321,000 useful writes a second, with no election and no process over 790 MiB, and was over in 5.2 s. Useful reads and writes together were 80% of the capacity, which is a miss.

At 7c369f1, 33 short forms ran at the peak again, on a 32-core Xeon with no other work: all of the laggard's, and some of each of the other eight. None broke a promise, and **one failed**.
In `laggard/backbone` every link between sites is too thin. The drill waits for one site to be left, as happens under lighter loads. At the peak all five kept their votes for three minutes,
with no election: probably [the leader slows down before anybody is 1.2 s behind](drill-findings.md#a-needed-voter-that-is-just-too-slow-keeps-its-vote). Links are now measured, and it passes there with `--pipeline`. [The journal](measuring-links.md#the-drills) has the later runs of `laggard` and `grey`.

| missed at the peak, at 7c369f1 | figure | aim |
|---|---|---|
| afternoon/cut-leaders; kill-leaders | later losses cost 2.63 and 2.29 s; 2.21 and 2.03 s | 2 s |
| afternoon/mixed | a follower's loss cost 0.34 s | 0.25 s |
| split/two-two | 2.05 s | 2 s |
| split/entry-lost | 1.67 and 1.15 s | 0.25 s |

**Every long form but chaos**, 85 of them, ran at 7c369f1 on 8-core virtual machines, most of them two to a machine at 3,000 writes a second. All passed, and met every aim but these:

| variant | figure | aim |
|---|---|---|
| disks/full, old, empty and torn-tail | the leader's log cost 2.01 to 2.24 s, once in each | 2 s |
| laggard/leader | two changes of leader | one |
| storm | the full rate after 16.5 s; useful reads and writes together were 66% of the capacity | 10 s; 100% |
| growth/one-site | a read's p99 of 304 ms | twice 152 ms |
| growth/two-to-eight; sixteen | a write's p99 of 430; 1,672 ms, and more misses of that kind | twice 90 ms |

The last two had given 181 and 362 ms on other machines. So they were run against 919295d, on the same machines, three times each: 512, 256 and 362 ms against 430, 215 and 215,
and 1,217, 1,448 and 1,005 against 1,217, 2,048 and 1,024. Most of the difference is the machines, but `two-to-eight` may have become a little slower.

A kill keeps the page cache, so power was also cut by hand: the demo's virtual disk dropped its unsynced writes under load, three times with five
sites voting and three times with one. After each, every acknowledged transfer was looked up: 1,303,000 and 1,040,080 in all, and none was missing.

The sections below are from earlier commits, and have more detail.

## Afternoon, flap, split, massacre and clocks

Each of the 38 variants was run once, in its long form, alone on an 8-core virtual machine (AMD EPYC, 32 GiB) that held all five
sites, the links and the load: `holdout drill DRILL/VARIANT --seed SEED`, so 5,000 writes and 20,000 reads a second on 100,000
accounts. The commit was 7ae3d88 (4b5fc11 for `link-and-loss-of-5` and `-of-3`, `four-to-two` and `two-to-one`).
No promise was broken, no process crashed and every aim was met. Times are in seconds, and waits count from when a request was due.

### The afternoon

Five sites to one, 15 s apart, and back. No client saw an error. The first two columns of figures are the worst wait after each loss.

| variant | seed | promises | the leader, or one of two, is lost (aim 2 s) | another is (0.25 s) | full rate after (10 s) | a site returns (2 s) |
|---|---|---|---|---|---|---|
| mixed | 898777 | kept | 1.45, 1.55 | 0.11, 0.09 | 1.60 | 0.24 |
| kill-leaders | 705012 | kept | 1.42, 1.41, 1.59, 1.50 | – | 1.61 | 0.23 |
| cut-leaders | 886467 | kept | 1.51, 1.44, 1.66, 1.61 | – | 1.66 | 0.27 |
| freeze-leaders | 188861 | kept | 1.46, 1.42, 1.58, 1.53 | – | 1.59 | 0.31 |
| kill-followers | 61126 | kept | 1.27 | 0.22, 0.10, 0.12 | 1.23 | 0.31 |
| cut-followers | 264720 | kept | 1.32 | 0.23, 0.10, 0.09 | 1.33 | 0.18 |
| freeze-followers | 39019 | kept | 1.24 | 0.13, 0.12, 0.09 | 1.20 | 0.36 |

### The flap

Cut for 3 s and whole for 3 s, for two minutes: one link of the leader's, or all links of a follower or of the leader. In the
`-and-loss` variants another site is killed half way. The aim is at most two changes of the voting set and one of leader, and 95% of
writes within 2 s. A real loss is allowed one more change of the set, and one more of leader if the site that is killed leads by then.

| variant | seed | promises | changes of voting set and of leader | writes served within 2 s |
|---|---|---|---|---|
| link-of-5 | 297970 | kept | 0 and 1 | 100.00% |
| follower-of-5 | 974680 | kept | 1 and 0 | 100.00% |
| leader-of-5 | 99129 | kept | 1 and 1 | 100.00% |
| link-and-loss-of-5 | 125532 | kept | 1 and 2 | 100.00% |
| follower-and-loss-of-5 | 17466 | kept | 2 and 0 | 100.00% |
| leader-and-loss-of-5 | 872064 | kept | 2 and 2 | 100.00% |
| link-of-3 | 608827 | kept | 0 and 1 | 100.00% |
| follower-of-3 | 90341 | kept | 1 and 0 | 100.00% |
| leader-of-3 | 882546 | kept | 1 and 1 | 100.00% |
| link-and-loss-of-3 | 457067 | kept | 2 and 2 | 98.74% |
| follower-and-loss-of-3 | 302375 | kept | 2 and 0 | 100.00% |
| leader-and-loss-of-3 | 155953 | kept | 2 and 2 | 100.00% |
| link-of-2 | 938373 | kept | 1 and 0 | 100.00% |
| follower-of-2 | 371493 | kept | 1 and 0 | 100.00% |
| leader-of-2 | 386612 | kept | 1 and 1 | 100.00% |
| link-and-loss-of-2 | 375516 | kept | 1 and 0 | 100.00% |

The hardest is `link-and-loss-of-3`. Leadership moves to the site that reaches both ends of the bad link, and then that site is killed
just as a cut begins. The other two cannot elect until the link is whole again.

### The split

In `two-two` and `one-one` the leader's side keeps one witness, then two, none and all three; the waits are those on the side that has
most of them (aim 2 s). In `one-way` the leader cannot be heard, then cannot hear (2 s), and then the same for a follower (0.25 s).
The `unreachable-leader` loses all entry points, then one (10 s). In `entry-lost` the last site loses an entry point to a kill,
a cut and a freeze, and the waits are those at the other two (0.25 s).

| variant | seed | promises | worst wait in each case, s |
|---|---|---|---|
| two-two | 13075 | kept | 1.72, 1.37, 1.56, 1.38 |
| one-one | 28740 | kept | 1.46, 1.35, 1.44, 1.33 |
| one-way | 534172 | kept | 1.42, 1.70, 0.11, 0.10 |
| unreachable-leader | 93000 | kept | 1.38, 1.33 |
| entry-lost | 810862 | kept | 0.10, 0.10, 0.06 |

### The massacre

Writes must be refused for 25 s, and the status must name somebody whose return would help. For example: *no leader: chi has the
support of chi, dal, which is no quorum of the voting set ash, chi, dal, sjc, sea; service resumes when enough of ash, sjc, sea return*.
Then they are started, and nothing else is done. Clients retried every error until they had an outcome.

| variant | seed | promises | UNAVAILABLE | UNKNOWN | full rate after the return (10 s) |
|---|---|---|---|---|---|
| five-to-two | 254270 | kept | 157,287 | 3,115 | 3.17 |
| with-leader | 36037 | kept | 160,180 | 2,503 | 3.31 |
| three-to-one | 649635 | kept | 160,668 | 2,780 | 3.17 |
| four-to-two | 554078 | kept | 160,513 | 2,689 | 3.22 |
| two-to-one | 724828 | kept | 161,088 | 2,621 | 3.29 |
| false-majority | 661592 | kept | 180,557 | 2,813 | 4.43 |

### The clocks

The leader is cut off together with one gateway, whose clients go on reading from it while the others write to its successor.
Just then clocks err by 500 ms, in a step or spread over one promise: the leader's back, the other sites' and witnesses' forward
(these two could make leases overlap), the leader's forward, and the others' back (which delays the election; aim 3 s for all).
There was no stale read and no overlap. The variants `frozen` and `frozen-of-2` pause the leader together with its clock, and wake it
once its successor has served for a while. It still believes in its lease then, and must answer no read and not call itself writable.

| variant | seed | promises | worst wait in each case, s |
|---|---|---|---|
| step | 381734 | kept | 1.52, 0.92, 1.43, 1.97 |
| drift | 663516 | kept | 1.43, 1.00, 1.49, 2.51 |
| step-of-2 | 719791 | kept | 1.65, 1.38, 1.56, 2.20 |
| drift-of-2 | 550752 | kept | 1.47, 0.94, 1.52, 2.40 |

### At five times the load, and the misses

On the same machine with `--writes 25000 --reads 100000 --accounts 1000000`, once each, at commit 7f807b0 (the first row at 4b5fc11).
Every promise was kept.

| variant | seed | aims met | figures |
|---|---|---|---|
| afternoon/mixed | 54151 | 12 of 12 | worst wait 1.67 |
| afternoon/freeze-leaders | 36577 | 12 of 12 | worst wait 1.54 |
| afternoon/kill-followers | 544851 | 12 of 12 | 0.12, 0.23 and 0.10, then 1.34 for one of two |
| flap/leader-and-loss-of-5 | 769875 | 2 of 2 | 2 and 1 changes; 100.00% within 2 s |
| split/two-two | 191856 | 4 of 4 | worst wait 1.99 |
| clocks/step-of-2 | 968345 | 4 of 4 | worst wait 2.22 |
| massacre/with-leader | 141452 | **0 of 1** | full rate after **just over 10** |
| massacre/false-majority | 62844 | **0 of 1** | writes resume after 3.31, but the full rate only after **13.67** |

After a massacre there are over 25 s of requests to work off, while returning sites catch up on the same eight cores.

Two more runs missed aims, both on a 32-core machine that other work had overloaded (load average 80 to 115), and both kept the promises.
`afternoon/cut-followers` at the default load had waits of 0.26 to 0.34 where 0.25 is the aim. `afternoon/mixed` at 30,000 writes and
120,000 reads a second, on ten of those cores, had waits of up to 6.26 while a site caught up. Neither was profiled.

## Laggard, disks, machine, storm and chaos

Each long form ran alone on an 8-core virtual machine with 32 GiB, which held all five sites, the links and the load:
`holdout drill DRILL/VARIANT --writes 3000 --reads 12000`, unless another rate is given. They ran as the fixes landed, on commits up to
d491ddf. Four broke a promise or an expectation at first: `disks/stalled`, `disks/last-log`, `disks/last-store` and `storm`, and so did
the first `chaos/brief`. [journal/drill-findings.md](drill-findings.md) has the causes. The figures here are from after the
fixes, when every promise was kept. Times are in seconds, and a missed aim is in bold.

### The laggard

`two-million` ran at 15,000 writes and 15,000 reads a second. The site's links were cut to 0.5 Mbit/s, and it was voted out 1.83 s later,
26,735 writes behind: "1.7 s behind, and too slow to catch up within 5.0 s". No client waited over 0.19 s for that. When it was
2,010,744 writes behind, the others were killed one by one, with worst waits of 1.55, 1.57 and 1.36 s, and then the last. Alone with
all three witnesses and sound links, it refused for 25 s, and the status named the site to bring back. It voted again 18 s after that
one returned. The clients' backlog from the 25 s took **16.55 s** to clear (aim 10 s).

| variant | the voter's lag at the kill | full rate after (aim 10 s) |
|---|---|---|
| inside-of-5 | 1.31 | 1.42 |
| inside-of-3 | 1.34 | 3.14 |
| needed-of-3 | 1.36 | 4.10 |
| leader | – | 6.94, with **two** changes of leader (aim one) |

A throttled leader gives way once its writes have kept stalling for 5 s. In `leader-of-3`, where its links to the entry points are throttled
too, the full rate was back after 6.86 to 7.30 s in three runs. Under a load so light that no write waits 1.2 s, it keeps the lead.

### The disks

Each kind of damage befalls a follower's log, the leader's, a store of each and a witness; first at five sites, then at two. A process
whose sync fails, or whose write finds the disk full, must stop and say so, and damage must be noticed. Each must then get its full part back.
The table has the worst wait (aim 2 s).

| variant | five sites: the leader's log | any other | two sites: the leader's log | any other |
|---|---|---|---|---|
| restart | 1.51 | 0.36 | 1.59 | 0.58 |
| old | 1.53 | 0.37 | 1.76 | 0.97 |
| empty | 1.37 | 0.37 | 1.70 | 0.40 |
| torn-tail | 1.47 | 0.35 | 1.79 | 0.61 |
| flipped-bits | 1.37 | 0.36 | 1.65 | 0.55 |
| failing-sync | 1.60 | 0.21 | 1.84 | 0.78 |
| full | 1.43 | 0.29 | 1.88 | 0.97 |
| stalled | 1.49 | 0.88 | **2.78** | 1.31 |

The miss is two steps of 1.2 s: the leader hands over, and its successor must then vote it out. `gateway`, `several`, `flipped-ids`
and `power-cut` (at five, three, two and one sites) passed too. In `last-log` and `last-store` no good copy is left. No answer was
wrong, the cluster was not writable, and the status quoted the damage: "chi/log: its log was damaged, and moved to ...; another voter
must refill it, or the folder be restored".

Errors and stalls are injected from outside, through seccomp, and need no root: see [journal/disk-faults.md](disk-faults.md).
Where the kernel is older than 5.5, or a container bars seccomp, those variants and `chaos` say so and do not start.

### The machine

Stores are killed, and later frozen, for 30 s. No client got an error in any variant.

| variant | the sites with a hole are voted out after: killed, frozen | worst wait |
|---|---|---|
| follower | 10.06, 12.01 | 0.22 |
| leader | 11.38, 13.11 | 0.37 |
| three-sites | 11.47, 13.12 | 0.37 |
| every-site | need not be, as no site is whole | 0.37 |

Three more variants keep a store down for longer than `log_size` covers. In `last-two` its site must then serve alone, with every write. In `full-log` the log runs out of room, so that
the site is voted out, and later writes are refused. In `hot-spare` its partitions are rebuilt on its neighbour, and move back when it returns. [The journal](whole-voter.md#evidence) has their runs.

### The storm

The load is raised in steps of 4 s until the cluster falls behind, and three times the best rate is then offered for a minute, on 96
connections that retry after 20 ms. The load generator shares the eight cores.

| | measured | aim |
|---|---|---|
| capacity | 62,147 writes/s, with four reads for each | |
| useful writes a second | **49,400** | 49,718, which is 80% |
| useful writes and reads a second | 492,324 | 310,737, the capacity |
| elections | 0 | 0 |
| largest process | 616 MiB | 2 GiB |
| full rate after the storm | **25.51 s** | 10 s |

These clients never give up, and can hold up to 1.5 million writes when the storm ends. Until those are served, new ones wait behind them.

### Chaos

Every 15 s or so something more is broken, or something mended: any of the faults above, on up to five places at once, within the
[limits](../docs/guarantees.md#when-writes-are-refused). Writes must never stop for 10 s. Now and then all is mended, and a power cut, a massacre, a false
majority or a random split follows. The log is kept to 128 MiB, so that sites also return by copy.

| variant | seed | writes and reads a second | length | promises |
|---|---|---|---|---|
| brief | 3, which failed before the fixes | 3,000 and 12,000 | 625 s | kept; it drew no massacre, so the fourth was untested |
| brief | 7 | 10,000 and 20,000 | 641 s | all five kept |

## A wait that was the load's own

With ordinary clients, `split/entry-lost --short` showed latencies of 0.9 to 3.4 s after its second and third faults, and never after the first. The rolling restarts showed 0.75 to 2 s at a witness, always right after the gateway beside it.
A pool has connections for about twice its usual rate, so it takes seconds to work off what fell due while its gateway was away, and the next fault came a second later. In the long form, with 15 s between the faults, the latencies were 0.06 to 0.13 s.
Those aims now leave out the entry point that has only just returned, and are met.

Index: what the tests and readers found | the figures of earlier runs of the drills
