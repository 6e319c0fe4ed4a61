# One slow store, and many stores

## The problem
A batch needs records from nearly every store of the leader's site, and a stream's batches run in order. So a pause in any store was everybody's.
The leader turned to another copy only after 200 ms of silence, and then to whichever had last reported the furthest position, however far away that was.
With one store stopped for 300 ms every 5 s, a write's p99 was 266 ms above the floor.

**The rig.** Virtual machines with AMD EPYC cores, joined by tunnels, with the demo's round trips and TLS. The leader's log had 8 cores and each of its two stores 4. Two more sites, ash and dal, had
6 cores each, and so had each of three entry points, which made a third of the peak from pipelining clients. With three sites the floor of a write is 36, 38 and 64 ms at nyc, den and lax. Every answer was checked.
Figures are in ms over the floor, at the worst entry point, and of single runs unless there are several. A store is paused with SIGSTOP. On one machine, the same is:

    STUTTER="0.3 4.7" bench/measure --pipeline --day 0 --accounts 2000000 --writes 150000 --reads 600000

## The options
- *Let the batches pass that do not need the store.* Not built. A batch at peak has some 400 keys, so with 64 stores it still needs nearly all of them. Single commands could pass, if the others
  were deferred as costly ones are. But a deferred command goes back to its gateway, which takes 18 to 46 ms more, and with two stores seven transfers in eight would.
- *Always ask two copies.* Not built. It doubles the stores' reads and adds some 15 MB/s to a link between sites, all the time, for what matters a few times a minute.
- *Move the route after a few milliseconds.* Not built. Most hiccups end sooner than another site can answer, so each false alarm would cost everybody 18 ms.
- *Have the gateway ask again.* It alone sees whether a read was answered, but its repeat takes a whole round trip more, and a pipeline waits behind it.
- *Hedge at the leader.* Chosen, as in Dean and Barroso's "The Tail at Scale". The late store keeps its questions, the nearest other copy gets them too, and the first answer wins, so a false alarm costs no latency.
  [The rules](../docs/architecture.md#a-slow-store) guard against the known danger, that hedges add to an overload: patience grows with the time of the quickest store, and full copies and links get none.

**Holds needed more.** Only a hold names its accounts, so a capture took two rounds, and each could go to the other site: 36 ms, of the 40 that we aim for. Now the accounts are asked for as soon as the hold has come,
while the slow part of the first round is still under way. And a store sends along the accounts that it has itself. If the second site divides its partitions differently, some captures still take two round trips.

## What it gives
| one of the leader's two stores | write p50 | write p99; the aim is +40 | read p99 |
|---|---|---|---|
| is paused for 300 ms every 5 s; before | +8 | +266 | +297 |
| the same, with hedging | +8 | +32 | +40 |
| and a follower feeds a store at once while it is read, and reads are probed every 4 ms instead of 10 (kept); two runs | +8, +9 | +29, +33 | +27, +28 |
| the same, after a drain had left the sites divided differently; two runs | +10, +9 | **+55, +51** | +37, +34 |
| runs for 5 ms in every 50; three runs, the first before that last change | +24, +29, +26 | +36, **+70, +43** | +42, +41, +40 |
| runs for 1 ms in every 10 | +26 | +38 | +38 |
| the same, divided differently | +41 | **+66** | +46 |
| runs for 5 ms in every 50, divided differently, while the host took 2.8 of the leader's cores | +59 | **+140** | +65 |

On one calm 32-core machine with five sites, before that last change, the pauses gave +35, and running for 5 ms in every 50 gave **+68**.

So pauses are met, and a store that stays slow is met only just, and not always. In the run with +43 we counted: 97 to 99% of the batches ran within 30 ms of their arrival, which is the 8 ms of patience and one round trip.
That leaves nothing for the usual tail of the rest of the path. The run with +70 had most of its seconds under +42, and a few far above.
To save the 8 ms, we tried hedging at once for 20 ms after a store has been late. At a tenth of the peak on a shared machine, alternately, the p99 was +38, +31 and +43 with that, and +33, +35 and +38 without. It was removed.

**Sites that divide their partitions differently are a real miss**, since any site that has added or drained stores is in that state. The second site's store has the hold, and its neighbour the account.
It could pass the question on to that neighbour, which would answer the leader. That takes a new message between stores, and is not built.

## Are the remaining stalls ours?
We ran the peak for 330 s on 24 million accounts, which ended with 40 million ids, with Go's tracer on the leader and both its stores throughout, and [a control](../bench/control) on every machine.
A write's p99 was +25 to +26, with the tracer's cost. In four seconds of the 330 it passed +65 at nyc, and the worst write took +109. No 10 s window can thus have come near the +100 that half of them once showed.

- We laid two of those four seconds beside the controls. In the worst, the leader's whole machine stood still: its control woke late, and TCP had no acknowledgements for 125 ms. In the other, ash's machine did, for 64 ms, and it is in the nearest quorum.
  For a third, we found only a resent packet. At times the host took a whole core from the leader's machine.
- The leader had no goroutine that waited or ran for over 24 ms, but for one, and three collections of over 12 ms.
- The stores had 28 such collections between them. Fetches waited over 24 ms for the window's lock at least four times, and finished answers as long for a thread at least five times.
  Hedges now cover both. The applier also no longer allocates a layer under that lock.
- The stores' writer keeps the sweep waiting for up to 80 ms while it fills Pebble's memtable. No fetch waits for that.

So we did not find the old stalls again, and cannot say which change removed them. They were seen on other machines, and never with a control beside them.

## Many stores
The leader's stores were spread over eight machines of 4 cores, so with 64 there were eight on each. Runs lasted 22 to 28 s, on 1 to 3 million accounts.

| stores | design | write p50 | write p99 | read p99 | the leader's cores |
|---|---|---|---|---|---|
| 2 | what was kept; two runs | +7 | +15, +15 | +11, +9 | 1.5 |
| 16 | a fetch for each store whenever there are keys | +20 | +42 | +27 | 2.0 |
| 16 | batches share fetches, at most 40,000 a second | +17 | +36 | +19 | 2.1 |
| 16 | and writes to and from each store are gathered (kept) | +15 | +27 | +16 | 2.0 |
| 16 | the same, but a prefetch ends the gathering at once (removed) | +15 | +27 | +15 | 2.1 |
| 16 | the same as was kept, with at most 17,000 fetches a second; on a busier host | +17 | +38 | +15 | 2.1 |
| 64 | a fetch for each store whenever there are keys | +92 | +211 | +87 | 3.4 |
| 64 | batches share fetches | +65 | +147 | +77 | 3.1 |
| 64 | and gathering (kept); nyc and den only, and nyc's audit was cut short | +28 | +57 | +28 | 2.8 |
| 64 | a prefetch ends the gathering (removed) | +32 | +75 | +37 | 3.1 |
| 64 | at most 17,000 fetches a second | +36 | +61 | +35 | 2.8 |

**The aim of 5 ms more than with two stores is missed, by 7 ms at 16 and by 37 at 64.** The cost is in packets, and not in the executor, which was 45 to 65% busy. In the design where a prefetch ends the gathering, a round of fetches took 1.3 ms from the leader and back
with two stores, 2.6 ms with 16, and 5 to 6 ms with 64. A batch waits for the slowest of each of two rounds, so its time in the leader went from 2.7 ms to 6.5 and to 17 to 21. At 16 stores, the thread of the tunnel on the leader's machine was 75% busy,
so a real network should do better. We have not measured one.

What is left to try is to keep a hold and its payer's account in one partition, or to have the capture name the accounts. Either would remove the second round, and either changes a format.
The feeds now share the decoding of each entry, which we did not measure alone.

**On one machine** the same load does much worse, because the simulator of the links carries every store's answers to every gateway on four threads, and the cores are shared. With 16 stores at the leader's site the p99 was +66 and +70,
and with 64, before the stores gathered their answers, +420 to +900.

## The peak on one machine
The aim is +15. On a calm host two runs of 12 s gave +27 and +29, with reads at +12. On a busy one, whose CPUs waited 15 to 26 s for their host, two gave +49 and +52. **It is missed.**

| tried, on the calm host | write p50 | write p99 | the logs' cores |
|---|---|---|---|
| as it is; two runs | +10.3 | +27, +29 | 4.7 |
| gaps of at most 0.9 ms at the gateways and 0.7 at the leader | +9.4 | +28 | 5.1 |
| and a quarter as many collections | +10.0 | +32 | 5.1 |

So the tail is neither the gaps nor the collector. On the busy host we then timed every stage, and listed the episodes in which any was slow. Nearly all the long ones came while the stores flushed or deleted tables, and in them every stage was slow at once:
syncs, fetches, and the executor's own steps. All ten stores take the same writes, so they flush within the same second or two. They now start their timers at random, but their memtables still fill together.
Pacing the flushes and the deletions, and putting all data in memory, were tried only on the busy host, where the noise was larger than any gain. The median alone is +10, so the aim needs a shorter path too.

## Wrong guesses
- That many stores hurt by making batches ask for more at their turn. We counted, and none did.
- That gathering made things worse. In the first runs without it, two of the three load generators had not started. We nearly removed it for that.
- That the log's change of segment, every 1.6 s at peak, was the spike. On separate machines no sync or change took 5 ms in a trace of 8 s, and on one machine they were few beside the flushes.

Index: speed, in the order of the work | one slow store is nobody's problem: hedged fetches, and what many stores cost
