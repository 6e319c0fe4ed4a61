# A window starved, and a backlog outlasted its cause

A model made every run here, on virtual machines whose other cores were busy. No answer was wrong.

**How it showed.** [One return of three at the peak](returns-after-the-new-store.md#with-the-windows-one-run-of-three-failed) never cleared its backlog. We could not have that host again, so we looked for states that last.
On three cores, all logs were stopped for 100 to 300 ms at a time, with 50 to 200 ms between. One gateway's window for writes then stayed at its least, 32 KiB, for 20 s, while another's had 2 MB and served all its load.
An independent model paused all stores for 5 s at 70% of the capacity. 28 s later the gateways still passed only 1,200 to 3,000 writes a second, of 7,300 each.

There were three causes. We cannot tell which of them struck at the peak, since the gates' metrics were not read in that run.

## Uneven latency passed for a queue

Each late answer shrank the window, and only a probe could raise its horizon. A probe compared one answer with one other. Under stalls the second was often the quicker by chance, so the probe seemed to have removed a queue, and the horizon fell from 460 ms to 143.

A standing queue delays every answer, as CoDel assumes too. So a window now remembers its *dips*: answers that came much sooner than those just before them, outside a probe. It shrinks only by the latency in a dip, and a probe must beat that.

`TestAWindowCarriesTheLoadWhileLatencyIsHighAndUneven` has twelve shards and a leader with room for twice their load. The table gives the part of its load that the worst shard had answered in 20 s, as the least of 16 phases.

| design | the machine runs in bursts | syncs take 100 to 600 ms | |
|---|---|---|---|
| as it was | 12% | 3% | |
| The least latency of the last 0.5 to 1 s, dip or not | 65% of 8 phases | 95% of 8 | It lags behind a queue that is rising, so a flood of reads no longer made way for writes |
| Dips, which only stop the shrinking | 50% | 62% | |
| Dips that last twice as long | 71% | 99% | After a fall to a thirtieth, the latency was still 1 s after 30 s |
| Every window grows by up to a quarter on a dip | 94% | 98% | Reads took the writes' probes for dips, and got a third of a shared link |
| **Only the writes' window does** | 94% | 98% | |

A window that is pinned forgets its dips for the same reason. Skipping the probe while a dip is known gained nothing clear.

Our first model did not show the fault, because its commands went on travelling while the machine stood still.

## A false timeout kept the window small for good

The independent model logged a timeout of 1 s being read as ever shorter, until the target was 21 ms. Busy cores added 50 ms. The window sat at its least, and each refusal prolonged the guess. That is [an old bug](bug-backlog-looks-like-a-short-timeout.md) in a new form.

- **The haste was subtracted from the horizon,** even from one that a probe had raised. It now only lowers the target, and a window that misses the lower target probes. So a wrong guess costs the queue, and not the throughput. In `TestHasteStarvesNoWindowOfALatencyThatIsNoQueue` a shard got 9% of its load, and now clears its backlog.
- **A full socket hid the age of its commands** while the gateway read on to refuse them. It now counts as held back. We found that by reading, and did not trace the false samples.

## A small window was trusted again

After the capacity fell to a thirtieth, the windows shrank until every answer was prompt. Two seconds of that gave each its start of 512 KiB back, and the latency went to 5 s again, every 10 s. A window that is still wanted now has to grow instead.
In one phase of eight, the first fall still takes 27 s to settle, because a probe at its onset raises the horizon to 1.4 s.

## On real processes

Five sites shared eight cores, with clients that send again after 1 s and never give up. All logs were stopped for 2.1 s, and the trouble then lasted 18 s. Each cell is one run.

| | before | after |
|---|---|---|
| **Logs that stop again and again,** at 24,000 writes and 48,000 reads a second | | |
| writes answered within 2 s | 78% | 85% |
| the slowest | 21 s | 13 s |
| **24 busy processes beside them,** at 30,000 and 120,000 | | |
| writes answered within 2 s | 19% | 59% |
| the slowest | 47 s | 35 s |
| the backlog, when the run ended over 10 s after them | had not cleared | had cleared |

## What is left

- **A storm of retries takes cores.** While those are short, a refusal costs nearly as much as an answer, and the backlog grows whatever the windows do.
- **Reads do not make way when cores are the limit.** They are pinned only while they are slow themselves. Pinning them at the peak would refuse most of 600,000 reads a second, and start a second storm.
- **Gateways can still get unequal shares of a leader that is really full,** since each finds its own horizon. With stalls and three times the capacity on offer, the worst shard of the model got a fifth of an equal share or less. They now [follow the largest window](largest-window.md).

Index: availability | three ways in which a gateway's window stayed small after its cause had gone
