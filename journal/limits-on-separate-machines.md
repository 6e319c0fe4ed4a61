# Limits and references with a disk for each process

## The question
Is the peak carried with limits on all 40 million accounts and a REF on every payment, for at most a quarter more CPU? And does the lead now leave [a sluggish disk](slow-disks-on-separate-machines.md#the-leaders-slow-disk) before payments wait 2 s?

One machine cannot answer either, since [its one disk is full](gates-at-full-size.md#limits-and-references) at that load.

## The runs
A model ran `28babca1` on [21 machines](where-the-time-goes.md#the-run), first with `--refs --limits` and then afresh without them, once each. `store_memory` was 4 GiB, and `log_memory` had its default. **The hosts were busy,** and took 0.6 to 1.3 cores from most machines on average. Dal led both times, and not the best placed site. The load saw no wrong answer, and all balances were right.

| the peak, for 150 s | plain | limits and references |
|---|---|---|
| writes a second | 150,000 | **150,000** |
| a write's p99 at nyc, den and lax, ms | 206, 211, 202 | 484, 443, 426 |
| the slowest write, s | 0.46 | 0.93 |
| cores of the logs; the stores; the gateways | 4.9; 6.4; 3.1 | 5.4; 7.7; 3.5 |
| MB/s that a log; a store wrote | 32; 28 | 37; 45 |
| the executor ran for | 52% | 61% |

**With a disk for each process that load is carried, for 16% more CPU** and 44% more bytes. Its tail is twice as long. The leader's host took 1.0 cores from it, against 0.6, so one run cannot say how much of that is ours.

**The trial's judge called the first run broken, wrongly.** It compared a repeated POST's whole receipt with the balance that the load had kept of the first answer. The 18 cases that it printed had equal balances. It now compares the balances, and passed a small run, but this run has no verdict on its repeats.

## The leader's slow disk
The same cap as before stalled the leader's disk for a second this time, so an older rule moved the lead, within 2 s. **So the new rule is still untried at the peak.** The slowest write took 2.26 s, and **36,000 waited over 2 s,** because the windows again shrank meanwhile. The lead then moved four more times within a minute: once for starvation, and three times for speed.

Index: speed, in the order of the work | the peak with limits and references on separate machines, and the leader's slow disk again
