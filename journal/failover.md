# A failover, as clients see it

## The problem

With [reads confirmed](confirmed-reads.md), the core's timers could be short, and a successor is elected some 250 ms after a death. What a client waits for is more than that:
the gateway must find the new leader, the leader must commit, and the backlog must drain. The aims are 600 ms for a leader's death, 1 s for either of the last two sites, and 200 ms for any other loss or a handover.

We first built the measurement. `holdout drill failover` goes from five sites to one in 20 s, on a new cluster each time, and prints the timeline of each loss that misses its aim.
Bringing sites back between losses would have measured the damping of their return instead, which takes up to 30 s. [performance.md](earlier-measurements.md#failover) has the present figures.

## Round trips that were spent for nothing

These are the fourteen handovers of `holdout drill maintenance/handover --short --writes 1000 --reads 4000`, one run after each step. The machine was shared and busy, and the
pairs of sites differ between runs, so the figures show a direction and no more. Before the first step we have only one handover, which took 380 ms.

| step | worst latency, ms |
|---|---|
| A candidate invites the gateways, and they send new writes too. They used to wait for the election, and then for the first release | 160 to 280 |
| Votes give a lease, so the winner proposes at once; and a vote tells where the voter's log ends | 150 to 250 |
| The successor invites the gateways while the old leader finishes its last writes | 120 to 210 |

The lease from the votes should have saved a round trip, and the timelines showed that it had not. Raft begins by *probing* each follower: it sends one message, and nothing more until that is answered. So the first
writes waited behind the term's empty entry. After a death it is worse, since a follower usually lacks an entry or two, and the probe is rejected first. Now a vote carries the end of the voter's log, and the winner
takes that as an acknowledgement. The entry is of an earlier term, so it commits nothing.

What is left of a handover is four legs: the old leader's last commit, its word to the successor, the vote, and the first commit. Between the coasts those alone come to over 200 ms.
We thought of two ways to save one, and built neither.

- The old leader could resign at once, and still count the acknowledgements that are on their way. That saves its last commit, 22 to 62 ms. But it is a second way for a write to be released, by a site that does not lead, and the model does not cover it.
  Resigning at once without that gains nothing: the writes that were under way then become the slowest, by the same amount.
- The old leader's vote could travel with its word. That saves a round trip at two or three sites only.

## At the peak, the gateways were in the way

At a light load the table was nearly met. At the peak, in one run of each variant, it was not:

| loss | worst latency, ms | what the timeline showed |
|---|---|---|
| the leader of five is killed | 3,882 | Elected after 257 ms. Writes resumed everywhere by 338 ms, and lax's worst was 418. But nyc's writes fell further and further behind |
| the nearest follower of three is cut off | 465 | Nothing paused, and nyc's reads took 55 ms at worst |
| a witness is frozen, at the last site | 1,094 | Nothing paused, and only lax's reads were that late |

We had expected the backlog, and a cold leader, to be the trouble. It was the gateways' own congestion control, which took a longer way for a queue.

- A gateway slows its pipelines to a least rate when answers are late. That rate was divided among its shards, but a few pipelines fall unevenly on them, and one shard had all of nyc's writes and half of the rate.
  Once a failover had made one answer late, the backlog could only grow. Now each shard may use the whole rate, unless there are other clients to protect. The count of those clients was also wrong: it included the first command of a pipeline.
- When a witness dies, the quorum for a read is up to 36 ms further away, and the window for reads shrank to nothing in trying to remove that delay. The window now goes by the stores' answers alone. A round waits in none of the queues that it controls.

After those fixes, and others to the same controls, twelve runs on a calm host met the aims in 59 of 60 deaths; the other took 610 ms. The earlier runs' host was busy, so not all of the gain is ours.
Eleven of twelve handovers missed, by 2 to 108 ms. Our sums had promised 170 to 225 ms for them, and had left out the backlog.

Reading the routes showed one more, which no run had met. A dead site's stores counted as serving for a second, and were the furthest along. A new leader, whose own stores are full with the backlog,
would have spilled reads to them. A store that has missed 200 ms of reports now gets reads only if no other has the partition.

## Before and after the placement policy

These are those twelve runs on a calm host, from before the placement policy that measures links. No promise was broken, and there was no election but those that the drill caused.

| ms | losses | least | median | most | aim | missed |
|---|---|---|---|---|---|---|
| the leader's site dies, at five, four or three sites | 18 | 421 | 494 | **610** | 600 | **1** |
| either of the last two dies | 12 | 640 | 804 | 907 | 1,000 | 0 |
| any other site dies | 18 | 76 | 116 | 150 | 200 | 0 |
| a witness dies, at the last site | 12 | 87 | 139 | 150 | 200 | 0 |
| a planned handover, to a voter drawn at random | 12 | 147 | **234** | **308** | 200 | **11** |

**The leader's miss.** sjc was killed, leaving ash and sea, which are 66 ms apart. ash was elected after 341 ms. Writes resumed at nyc after 419 ms, at den after 436, and at lax after 470.
The worst write took 538 ms. The worst read, at lax, took 610. We suspect, but have not shown, that it queued behind half a second of other reads.

**The handovers' misses.** Times count from the operator's order, which first spends a round trip on finding the leader. Writes go on until then.

| from, to | sites | the old leader resigns | the new one is elected | worst write / read at nyc | at den | at lax |
|---|---|---|---|---|---|---|
| chi, sjc | 3 | 49 | 114 | **202** / 186 | 184 / 143 | 186 / 181 |
| chi, dal | 3 | 53 | 89 | 150 / **205** | 128 / 111 | 153 / 144 |
| chi, dal | 4 | 71 | 118 | 206 / 198 | 215 / 171 | **223** / 192 |
| chi, sea | 4 | 48 | 117 | **229** / 207 | 212 / 177 | 226 / 188 |
| chi, sea | 4 | 75 | 127 | 223 / 200 | 218 / 179 | **230** / 197 |
| chi, sea | 5 | 51 | 119 | **234** / 201 | 221 / 176 | 217 / 187 |
| dal, sea | 4 | 83 | 139 | **237** / 206 | 202 / 191 | 209 / 192 |
| sjc, ash | 3 | 45 | 142 | 241 / 244 | 251 / 214 | **255** / 234 |
| sjc, ash | 3 | 45 | 140 | **261** / 251 | 251 / 221 | 258 / 226 |
| chi, sjc | 5 | 53 | 119 | **264** / 194 | 214 / 160 | 214 / 174 |
| ash, sea | 2 | 110 | 172 | 281 / 268 | 282 / 262 | 291 / **308** |

With the policy in place we ran each variant twice again, with new seeds, and repeated no run. All twelve passed, and the medians moved by 20 ms or less.
The bad ends are worse. Three of 18 deaths of a leader missed, at 678, 678 and 710 ms, and so did one of the last two sites, at 1,015 ms. Eight of twelve handovers missed, and the worst took 375 ms.

| ms | losses | least | median | most | aim | missed |
|---|---|---|---|---|---|---|
| the leader's site dies, at five, four or three sites | 18 | 376 | 490 | **710** | 600 | **3** |
| either of the last two dies | 12 | 683 | 790 | **1,015** | 1,000 | **1** |
| any other site dies | 18 | 99 | 126 | 185 | 200 | 0 |
| a witness dies, at the last site | 12 | 108 | 136 | 150 | 200 | 0 |
| a planned handover, to a voter drawn at random | 12 | 179 | **214** | **375** | 200 | **8** |

| the leader | sites | the new one is elected | writes have resumed everywhere | worst write | worst read |
|---|---|---|---|---|---|
| dal is killed | 3 | 310 | 442 | 519 | **678**, at lax |
| sjc is cut off | 3 | 335 | 460 | 559 | **678**, at nyc |
| dal is cut off | 4 | 234 | 415 | 497 | **710**, at nyc |
| sjc is frozen | 2 | 314 | 747 | 821 | **1,015**, at lax |

The host was busy in the first two runs, which had one of the 678s and the 375. The other three missed deaths were on a calm host, so the host does not explain them. All four look like the earlier miss:
the writes met the aim, and one entry point's reads came 119 to 213 ms after the worst write. Four misses in 60 against one in 60 are too few to say whether the policy has a part in it.

## Why reads come late: one cause, and not the one that matters

We had guessed that those reads queued at the new leader's cold stores. To check, we had a gateway log each read that was over 100 ms old, with its window and its store's latency.
The stores answered in 61 to 67 ms, on a round trip of 60. But the window had fallen from 32,800 reads to 8,200 while the leader was dead.

A window's ceiling is the number of commands answered in a second, so that a dead leader is not sent more than that. The rate behind it halved with every 250 ms in which nothing was answered, and a deep
pipeline's own limit followed the same rate. So the window was smallest just when it had a backlog to carry. At the peak, 8,192 reads in each 62 ms are 132,000 a second, where 200,000 arrive: the queue
went on growing until the rate had recovered. Writes never showed it, since they are a quarter as many. The rate now leaves outages out.

We took that for the answer, from one run at half the peak, and we were wrong. [At the peak](earlier-measurements.md#failover) the late reads are still there, and more often than before. We did not run the two versions
alternately, so the larger window may even have made them worse: more reads are now sent to a leader that cannot answer yet. The misses have a pattern that a queue would not give. They hit one entry point, near or far, by about
the 250 ms for which a gateway waits before it asks again. A second trace showed reads being given up and sent again while the new leader was still holding them for its first commit. The next thing to try is to stop that timer while the leader is taking over.

We looked at the handover again too. The old leader could tell its successor at once, and go on counting acknowledgements without a lease. That would save 22 to 62 ms, and still miss 200 ms between the coasts.
But the term after a resignation is the one that needs no tickets, and the model's argument for that starts from a leader that has resigned. We left it: a planned pause of a quarter of a second is not worth a new case in that argument.

## Why reads came late: the cause

The timer was only the trigger. A read leaves at once and its confirmation round a little later, and a leader can die between the two. The gateway then has the stores' answer, and will never have the confirmation.
After 250 ms it took that for the case in which it reaches the leader but no quorum, and moved every outstanding read of that connection into the write stream. At the peak those were 46,000 reads, behind the backlog of writes.
That strikes only a gateway whose read fell into that gap, which is why one entry point was late at a time.

We found this with the real servers at the peak in virtual time, at three sites and with seven seeds, on the code of release 1.1.0:

| | the worst read, ms |
|---|---|
| at the 10 entry points that moved their reads | 592 to 728 |
| at the 11 that did not | 403 to 499 |
| with the timer stopped during a takeover, as proposed above; three seeds | 612 to 708 |
| **moving reads only if the leader has spoken since the stores answered** (kept), at all 21 | 396 to 499 |

Commit ef9e3ae4 has that fix. It also starts a read's timer again when the takeover ends, since at two sites every waiting read was sent twice. `internal/gateway/upstream/failover_test.go` tests both.

On real processes we ran `holdout drill failover/kill-leaders --pipeline --writes 150000 --reads 600000 --accounts 500000 --seed 1` once with both changes and once without, on 32 cores of a busy host. Both runs kept every promise.

| the leader of so many sites is killed | without: worst write, ms | worst read | with: worst write | worst read |
|---|---|---|---|---|
| five | 401 | 514 | 477 | 518 |
| four | 497 | 527 | 505 | 496 |
| three | 550 | 606 | 545 | 594 |
| two | 815 | 1,015 | 821 | 888 |

At five sites the second run's election took 54 ms longer. Reads were 30 to 200 ms later than writes, and are now at most 67 ms later. **The goal that they be no later is still missed,** as are those of 500 and 800 ms for writes, by up to 45 ms.
At a light load no death had a later read than its worst write, so we suspect that the rest is the backlog of reads, which is four times as long. At three sites the election alone takes 380 ms, because the survivors are 66 ms apart.
The same drill at 300,000 writes and 900,000 reads a second had not ended when we stopped it after a minute, so we have no figure for the burst.

## A warm leader

A site whose stores were filling their caches already counted as cold, and the lead did not move to it merely for a shorter wait. Since 47a64287, so does a site whose log is loading its memory.
The election after a death still ignores that. Usually only the sites with the longest log can win it, and passing over a cold one would delay every payment, where a cold leader only has to fetch.

Index: who is in charge | what clients wait for after an election, and how the gateways throttled themselves
