# A failover over real TCP

A model made every run here, on virtual AMD EPYC machines.

## The problem

On separate machines, the loss of the leader's site delayed a payment by up to 1.9 s. The demo showed 0.4 to 0.8 s, but its links are proxies, which hide TCP's windows.
[The table of waits](where-the-time-goes.md) suspected the new leader's cold connections, and no trace had confirmed that.

The kernel at hand has no `netem`. So [`bench/failover`](../bench/failover/run) delays IP packets in a TUN device, by the demo's round trips. It runs 21 real processes with the kernel's default settings, cuts off four leaders in turn, and samples `ss -ti`.

    go build -o bin/ ./cmd/... ./bench/failover/wan
    CONGESTION=cubic MTU=1500 GAP=6 unshare --net bench/failover/run bin out --writes 150000 --reads 600000 --accounts 100000

## Where the time went

These single runs had ten cores and half of the peak. An MTU of 775 halves the first window too. The figures are the slowest write in ms, by the sites before the loss.

| | five | four | three | two |
|---|---|---|---|---|
| CUBIC | 623 | 941 | 955 | 925 |
| BBR, with an MTU of 60,000 as on the separate machines | 790 | 861 | 1,274 | 825 |
| CUBIC, with every window open from the start (`WINDOW=1000`) | 491 | 607 | 574 | 816 |

**The guess was right, but there are two windows, and the separate machines met the other one.**

- **The congestion window.** Every connection of the next leader stood at ten packets. The one to a follower 62 ms away needed eight round trips to take the backlog.
- **The receiver's window.** With large packets, ten are plenty. But Linux enlarges a receive buffer only as the process reads faster, and the window stayed under 200 KB for 400 ms. On the separate machines one stayed under 170 KB for 900 ms, with 5 MB waiting. That is the "2 to 5 MB/s" which new leaders had read of their links.

This is the worst case of the first row, the loss of dal among four sites. The times after the election are from the samples, which are 50 ms apart.

| part | ms | |
|---|---|---|
| the slowest write was already under way | up to 60 | |
| silence, the pre-vote and the vote | 230 | The gateways are invited with the vote, and resend at once. |
| Raft looks for the end of a log | 140 | Writes need ash, which was too far away to vote. |
| slow start to that follower | 400 | The hop from the gateways overlaps it, and so do the executor's backlog and the first entry. |
| the round trip that commits, and the reply | 100 | The replies' own slow start adds little, since the oldest leave first. |

**Wrong guesses.** We meant to run the oldest batches first, but the sequencer's streams already take turns. The inherited tail took 5 to 30 ms to read. The gateways' windows held back only writes that were too young to be the slowest.
No trace had a second handover. With 100,000 accounts, none had cold fetches either.

## The options

- *A setting.* The manual already turned off the restart after idle. But a connection that has never been busy has no window to keep, and the receiver's is not affected.
- *Choosing BBR on the socket,* which keeps its window. Most distributions ship it as a module that an ordinary process cannot load.
- *Keeping every path warm.* With CUBIC, Linux halves a window every quarter of a second. Any follower can win, so we computed more padding than the log itself takes.
- *Several connections for one lane.* Sixteen would save four round trips, but frames would have to be put back in order.
- *`SO_RCVBUF`.* It turns off the kernel's tuning, and most kernels cap it at 208 KiB.
- **Opening the windows during the election.** Chosen. The links are idle for 250 ms then, and nothing is sent in calm times.

None but the last was built.

## What changed

**Receive buffers start at 4 MiB,** on the lanes for writes and reads. Linux enlarges a buffer to hold a low-water mark, so the transport raises that for a moment. Tuning stays on, and only a peer that was admitted gets this.

**[Package `warmup`](../internal/net/warmup/warmup.go) sends padding when the busiest log has been silent for 20 ms,** or for half as long again as its longest recent gap. That is about 40 ms after a cut, where an election begins after 200.
The padding is pulses, so no format changed. It fills a window, but never waits in front of a frame. Its size follows the measured rate and the kernel's round trip, so a link to a nearby proxy gets none.
A failover at half of the peak cost 1 to 12 MB in the whole cluster. Between failovers, on busy cores, 19 false alarms in 16 s cost 0.6 MB.

The first version had a store go by any frame of its own log. That log keeps talking without a leader, so the store stopped after a round trip. It now goes by entries.

**A site that is too far away to vote tells where its log ends with its ticket.** Of four sites, two and the panel elect a leader, but a write needs three. The third had no ticket in time, so Raft probed it: one round trip to be refused, and one for a single message.
Its word is now taken as a vote's is, if the entry is of the term just before. No earlier leader can replace such an entry, and its acknowledgement commits nothing, so no rule of safety changed.
In the simulator, with that site 120 ms away, writes resume within 560 ms in all eight tellings of `far_voter_is_not_probed`, and before in none.
That story was narrowed after one of its first tellings failed, and leaves out [elections that need the far site themselves](bug-election-waits-for-a-far-voter.md). Those gain nothing.

The first version did this after every election ("voting: spare a site that was too far to vote Raft's probe"). Thirteen existing tests of the simulator then failed. In two, other random numbers had made the lead move for speed in the middle of the story, and we did not read ten.
**The last shows an open fault, with or without this change.** Of three sites, one has a link of 1.1 Mbit/s under a write of 4 MB, and another's disk stalls. Writes did not resume within 90 s in 74 of 150 tellings, which the dice of `huge_write_on_a_failed_link_costs_only_time` miss. They resumed after two to ten minutes. `TestWritesResumeWhenOneFollowerStallsAndAHugeWriteMustReachTheOther` shows it.
The rule now applies only after a tie, the one case in which it gains.

**The time between two followers' probes no longer counts as a gap of their link.** The last but one site is dropped after 500 ms of silence, or 2.5 times its longest gap. Probes come 200 to 240 ms apart, so a leader of less than a minute was dropped after 575 to 640 ms. The 500 ms stay.

## What it gives

The full peak, with 100,000 accounts and 16 cores for the whole cluster, in three alternate runs. Both sides have the executor's links and plans. The figures are the slowest write in ms.

| sites before the loss | CUBIC, MTU 1,500: before | after | BBR, MTU 60,000: before | after |
|---|---|---|---|---|
| five | (5,842), 1,151, 611 | (1,341), 645, 494 | (5,864), 1,122, 721 | (873), 568, 487 |
| four | (5,011), 1,102, 983 | (1,105), 732, 741 | (5,436), 1,623, 1,119 | (584), 677, 626 |
| three | (3,666), 941, 948 | (1,129), 532, 697 | (4,974), 1,757, 1,119 | (594), 675, 769 |
| two | (1,888), 928, 892 | (779), 736, 772 | (2,811), 830, 1,444 | (784), 784, 771 |

In the first pair the host took cores, and writes were already up to 4.7 s and 1.2 s late before the first loss. Only the third pair had a calm host. The processor time of the runs was the same within 1%.
We did not measure the two windows apart, nor the two changes to the voting core on real processes.

Two later runs of `9b4b1033` had no partner, and the host took cores again. From five sites down, CUBIC gave 1,927, 1,674, 627 and 1,134, and then 471, 743, 541 and 741. BBR gave 1,718, 722, 723 and 768, and then 663, 583, 566 and 783.
In the first of them, writes were up to 1.4 s late between the losses too. That does not explain its 1,134 at two sites, which we did not trace.

**On 21 separate machines,** with BBR, 40 million accounts and frozen leaders, each build ran once. The second has both windows and other work on speed, but not the two changes to the voting core.

| the slowest write, s | five sites | four | three | two |
|---|---|---|---|---|
| `41dcebf0` | 1.20 | 0.55 | 0.69 | 0.85 |
| `2c0a73d3` | 0.42 | 0.43 | 0.59 | 1.09 |

In the last loss, the host took 3.2 of the new leader's 8 cores.

**The burst,** with REFs and limits, lost its leader of five sites once on those machines. The slowest write took 0.66 s.
One machine of 32 cores could not show it. In three runs writes were 2 to 12 s late before the first loss, and the slowest took 8 to 13 s.

## What stands in the way

**The goal of 0.5 s is met only at five sites, and on separate machines at four. At two sites a calm host stays just under 0.8 s, and a busy one does not.**

- **At three sites the survivors can be 66 ms apart.** The pre-vote, the vote and the commit then take 200 ms after 230 ms of silence, and the write's own way adds 90. With open windows it took 574 ms.
- **Slow start probably still costs 100 to 200 ms there.** An election lasts four such round trips, and the peak needs six.
- **At two sites, the dead one is dropped only after 500 ms,** and that takes two round trips to the panel. A shorter wait would let a pause cost the last spare copy.
- **A planned handover is not warmed,** since no log falls silent. It has only the larger receive buffers.

Index: speed, in the order of the work | what TCP adds to the loss of a leader, and opening its windows during the election
