# Gateways hear of the largest window

A model made every run here, on four cores of a virtual machine whose host took up to a third of them. No answer was wrong.

## The problem

When cores were short, [one gateway passed 500 writes a second for 5 s](independent-test-of-overload-and-history.md), while the others passed up to 18,000. We paused all stores for 5 s and sampled the gates. All three gateways then had a latency of about 450 ms, but one window stayed at 400 KB while another grew to 3.3 MB. Its slowest write took 11.6 s, against 6.3 and 8.5.

A window aims at a horizon, which its own probes raise if the machine is slow. A probe that shortens the queue may not raise it, since some of that queue may be left. So once other gateways have a longer horizon, they keep a queue, each probe shortens it, and this window never learns.

`TestAGatewayThatJoinsALongQueueGetsItsShare` shows that the state lasts. A gateway joins an overloaded leader whose writes are 120 to 450 ms slower than the network. In 12 cases of 20, it has at most 2% of an equal share from 5 to 10 s later.

## The options

| design | least share of the 20 cases | why not |
|---|---|---|
| Believe a probe if the window is near its least | 0% | It has collapsed by then, and grows back over half a minute. |
| Believe a probe that leaves over half of the latency, and give the window its start again | 12% | After a fall to a thirtieth of the capacity, the latency stayed at 3 to 4 s. |
| The same with less growth, or a stronger bias towards small windows: 18 variants | 5 to 17% | Each failed a test of uneven latency, or of that fall. |
| The executor's turns by bytes, and not by batches | not in that model | In two saturated runs each, the least gateway had 94 and 90% of the mean, against 93 and 87%, and the cluster carried less. The queue is elsewhere when cores are short. It may still pay where the executor is the limit. |
| Follow the gateway with the highest rate | 38% | Rates are noisy, so every window thought that it was behind, and they pulled each other up. |
| Follow the one with most bytes under way | 47% | Between two stalls little is under way, just when a probe cuts the window. |
| **Follow the largest window** | **42%** | Chosen. |

No gateway can tell another's queue from its own, so each greeting now carries the size of its largest window and that window's delay. The leader answers with the largest of all. A window that has a queue grows to half of that, unless its own delay is over a quarter longer.

It grows by a quarter in a round trip. Doubling gave 48%, but a gateway behind a thin link then took 342 ms, where it takes 168 alone. It now takes 217.

## What it gains

In the model of a machine that runs in bursts, the worst shard of 95 phases had carried 76% of its load, and now carries 97%. That figure is of the version that doubled. A fall to a thirtieth settles as before.

**On real programs the gain is not clear.** The machine was calmer by then, and the fault showed in only one run. The builds ran in turn.

| | before | after |
|---|---|---|
| All logs stop for 100 to 150 ms at a time, under more writes than they carry: the least gateway's share of the mean | 93%; 62% | 94%; 84% |
| the writes a second in all, thousands | 60; 35 | 37; 40 |
| All stores pause for 5 s, under 26,000 writes and 100,000 reads a second: writes answered within 2 s | 75%; 74%; 81% | 76%; 80%; 77% |
| the slowest write, s | 7.3; 11.3; 6.5 | 11.7; 9.9; 8.4 |

## What is left

[Fair rates](bug-unequal-shares.md) have since replaced this rule.

Reads still do not yield to payments when cores are the limit, and nothing here shortens an overload. After a pause of 5 s at two thirds of the capacity, the backlog alone takes 10 s to clear. [Pinning the reads](bug-window-starves.md#what-is-left) would refuse most of them, and a refusal costs nearly as much as an answer.

Index: availability | a gateway starved beside others that had found a longer horizon, and came to follow the largest window
