# Whose stall is it?

## The problem
[On separate machines](separate-machines.md) a few stalls of 0.3 to 1.1 s decided the p99, and we could not say whose they were. So we ran the peak again with
[a control](../bench/control) on each of 21 machines, and laid every wait of over floor + 130 ms beside what the controls saw. The runs are in [separate-machines.md](separate-machines.md#the-runs-before-hedging).
The binary was built without cgo, as [deployment.md](../docs/deployment.md) has it, so Pebble's cache was on Go's heap.

**The question that we came with is still open.** In 820 s of steady load no wait passed 0.27 s, so there was nothing to line up. These were other machines, whose tunnels lost
12 of the controls' datagrams in the five runs without added loss. That fits the network being to blame before, and does not prove it. We found three faults of our own instead.

Two things went wrong with the method. The control misread the kernel's `tcp_info` until late in the second run, so we use nothing of that from before. And a slip in a restart left one of sjc's
stores down from the third run on, so four sites voted. The floor is the same.

## Stalls of 0.2 s: too few threads
They struck all entry points at once, often about 15 s apart, and the controls at the leader's site saw no pause or silence that came near them. Go's tracer, on the leader and its stores, showed no single culprit.
In a store of four cores, the writer, a flush and the collector each kept a thread for 20 ms at a time, and the goroutine that sends finished answers stood runnable for up to 31 ms.
The stores collected every 12 to 15 s.

| the leader's stores, on 4 cores, in the order of the runs | for | stalls at several entry points | writes' p99.9 at nyc, over the floor |
|---|---|---|---|
| 4 threads | 240 s | 13 | +160 |
| 8 threads (kept) | 150 s | 0 | +85 |
| 4 threads | 100 s | 4 | +142 |

With more threads than cores Linux decides who runs, and it favours one that has slept. That is our explanation; we did not trace the run with eight, and there was only one.
It was made with `GOMAXPROCS=8`, which is what [the code](../internal/store/storeconf/threads.go) now sets. The hosts' load drifted, so the medians of these runs cannot be compared.

The applier once held the window's lock for 31 ms, with every fetch behind it. [Hedging](slow-stores.md) now covers such pauses.

## The lead went to a cold site
We replaced the leader's machine, to be rid of a busy host, and the next run had waits of 7.8 s. The site had voted for 5 s, was the best placed, and took the lead, and with it all reads.
Its stores were still filling their caches, on one core since nobody had asked them anything. A plain restart of the site did the same.

- *Keep it from voting until it is warm.* That trades safety for speed. Not built.
- *Wait longer before any move.* Filling takes as long as the cache is large. Not built.
- *Stores report that they are cold, and the lead does not move there for speed.* Chosen. Any graver reason still moves it, and so does an operator.

| the best site restarts, and takes the lead at peak | it leads after | worst wait from then on | reads |
|---|---|---|---|
| before | 11 s | 8.6 s | none for 6 s |
| after | 27 s | 0.37 s | no gap |

One run each. Before the move, with the second-best site leading, the later run had waits of up to 0.59 s. Story `cold_site_waits_for_the_lead`. A cold site can still win an election.

## Prefetches did shut out reads
We had [put prefetches first](drill-findings.md), and reasoned that their bounded number could not starve reads. But the leader asks again as soon as it is answered. Now, while reads wait, they are
[owed a third of the workers' time](../internal/store/share.go). It is time and not fetches, whose costs differ too much. Reads that have had their share leave prefetches to go first, as before.

| twice the peak for 60 s, which these machines could not carry; one run each | worst read | worst write | refusals | fewest reads at nyc in a second, of 400,000 |
|---|---|---|---|---|
| prefetches first | 41 s | 6.0 s | 368,000 | 27,000 |
| a third for reads (kept) | 15 s | 6.1 s | 1,900 | 56,000 |

Writes pay for it: their median at nyc went from 0.7 to 1.4 s. The second run also had four voters, and gateways that refuse less readily (`4088fe9`), which may account for the refusals.

**We guessed that this was also why the storm misses its aim for reads and writes together, and were wrong.** `holdout drill storm --writes 3000 --reads 12000`, in turn on two 8-core virtual machines, six runs each way:

| | useful writes a second | of the capacity; the aim is 80% | with reads; the aim is 100% | full rate again after |
|---|---|---|---|---|
| prefetches first | 93,000 to 153,000, mean 118,000 | 110 to 168% | 57 to 173%; missed twice | 7.0 to 18.6 s |
| a third for reads | 87,000 to 144,000, mean 106,000 | 125 to 170% | 58 to 220%; missed four times | 4.6 to 23.3 s |

The later runs were worse on both machines, whichever the code. The share does not help there, and may cost a tenth of the writes. That miss stays unexplained.

## Lost packets
With 0.1% lost each way between the leader's site and nyc, for 53 s, the median second's p99 of writes was 107 ms at nyc, and 109 at den, which lost nothing. Then the same between the leader and its
nearest follower, for 42 s: 111 and 122. TCP sent some 50 packets again on each of the two links, and timed out twice in all. So single losses do not explain a stall of a second, and we built no hedge.
These tunnels carry packets of 60 kB; with ordinary ones the same rate is many more losses. Losses in bursts were not tried.

Index: speed, in the order of the work | a control beside the load: which stalls were ours, a cold leader, and a share for reads
