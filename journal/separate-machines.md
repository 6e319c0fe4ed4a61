# Leaving the one machine

Until now every figure came from one machine, whose links were a proxy and whose power never failed. The results are among [the earlier runs on capacity](earlier-capacity-runs.md#on-separate-machines). This is how they were got, and what surprised us.

## One verdict from several machines
The ledger bounds each answer by what was under way on its accounts, so it must see all their traffic, on one clock.

- *Ship every answer to one checker.* That is 750,000 records a second, and an order between machines that is only as good as their clocks.
- *A controller that tells each machine what to do, faults included.* It would have to know everybody's way to cut power.
- *Shares.* Chosen, by reasoning; the others were not built. Each machine has accounts of its own, and runs the whole checker on them. What is merged is verdicts,
  histograms and ticks, all of which add up. Faults are a text file of times.

The price: an account's load comes through one gateway, so the ledger no longer sees a read that is stale only at another. The rounds, snapshots, tickets and replays of
each share still go through all three. The hot merchants are divided among the shares.

Opening takes an unknown time, so a start cannot be given in advance. The shares meet in the cluster under test, on a few keys.

**The first trial failed its audit, with 2.4 million wrong balances.** We had started the next on the same accounts while it was still reading them back.

## What the demo had hidden
- **TCP.** The demo's proxy delays bytes after TCP has delivered them, so windows, pacing and loss never showed. With BBR, the machines' default, reads at lax had a p99 of 88 ms; with CUBIC
  and larger buffers, 61. But the tunnels lose packets, and the later runs with CUBIC had stalls of up to a second, which we did not see in two short runs with BBR. We suspected our own timers first.
  A probe beside the load showed no pause of the leader's or the stores' machines over 8 ms, and no sync over 11; in the one run in which we counted, the stalls lined up with TCP's retransmissions. That does not clear us of all of them: see [stalls](stalls.md). We set nothing in the code: it depends on the links.
- **A cold start.** After a power loss of all sites, writes trickled within 5 s of the start, but waits were normal only after 40 s. Reads missed the cache, and one goroutine had to fill it beside eight
  that served those reads. It is now filled on all cores, and the same trial took 15 s; other changes came in between, the next among them.
- **Slow is not stalled.** In that cold start a leader handed over because "its copy has had a hole for 1.2 s". A store calls itself stalled when a fetch takes 0.6 s, which was meant for a disk that hangs; a wide,
  cold fetch takes that long on a sound one. The time now counts from each 256 keys.

## Can the power loss fail?
We ran it once with the log's sync taken out. The leader's log then came back damaged, and was moved aside, and the cluster answered nothing more. So the fault does drop what is not synced.

## Memory
We expected something to grow with the data, such as Pebble's tables' metadata. Nothing did, visibly, up to 14 GB. But the budget was overrun all the same: 287 MiB of 256, and 531 of 512.
The shares added up to all of it, and forgot the program's own 23 MiB of code, and that Go's heap gets 96 MiB at the least. Those now come off first, with a thirty-second for malloc: 224 of 256, 476 of 512, 963 of 1,024.

That was not free. At 256 MiB the caches lost over a third, and the run that had kept a p99 of 15 ms to the end now ran out of disk reads at 13 times the budget. We kept the change, since a budget
that is overrun gets the process killed. At 24 GiB it takes 4% from the caches.

## Wrong guesses
- That one core would make a store the limit for reads. It answered 1.5 million a second from its cache, and four were more than the gateways could use. The stores had to be made to miss.
- That the executor ended at 300,000 writes a second, as on the shared machine. With a machine to itself the same code carried 440,000, and fell to 320,000 once a backlog had built up.
  The present one carries 460,000 to 520,000 under a backlog.

## The runs before hedging

Five sites on [the same machines](earlier-capacity-runs.md#on-separate-machines), with 40 million accounts and pipelining clients. [Later runs](slow-stores.md) had none of these stalls.

The p99 over the floor, in ms, at nyc, den and lax. The aim is +25.

| commit | | for | writes | reads | worst wait |
|---|---|---|---|---|---|
| `ddff200` | no TLS; TCP with BBR | 90 s | **+36, +36, +44** | +22, +21, **+42** | 0.14 s |
| `ddff200` | no TLS; CUBIC from here on | 60 s | **+30, +29, +30** | +16, +14, +15 | 0.14 s |
| `641885f` | TLS; during a scrub, and on a leader's machine that was short of CPU | 5 min | **+60, +54, +51** | **+43**, +23, **+35** | 1.16 s |
| `641885f` | TLS | 130 s | **+360, +29, +29** | **+318**, +15, +19 | 1.21 s |
| `641885f` | TLS | 5 min | **+151**, +18, +17 | **+263**, +14, +13 | 1.14 s |
| `143bf3c` | TLS | 4 min | **+499, +479, +393** | **+305, +324, +151** | 1.16 s |
| `45a1345` | no TLS; 16 stores of 4 cores at the leader's site | 90 s | **+71, +28, +28** | **+30**, +14, +13 | 0.56 s |
| `45a1345` | the same on one core each, which is too little | 60 s | **+759, +785, +760** | **+637, +701, +647** | 1.18 s |

**No run met the aim everywhere.** A few stalls of 0.3 to 1.1 s decide these figures: at `143bf3c` the median second had a writes' p99 of +13, +13 and +12.
In the fifth run we counted TCP's retransmissions each second. Every wait of over 250 ms came with some, and most timeouts were on nyc's machine. We did not count in the others,
and the worst stalls of the sixth struck all entry points at once, so a cause of our own is not ruled out for those.

**With [a control](../docs/trials.md#measuring) on every machine**, on other such machines, no stall of that size came back, and the tunnels lost next to nothing. But their hosts were busy,
and stole time from the leader's: the median write alone was 16 to 36 ms over the floor. A *stall* here is a wait of over floor + 130 ms. All runs had TLS, and logs of 4 cores at the other sites.

| | for | stolen from the leader | writes | reads | stalls | worst wait |
|---|---|---|---|---|---|---|
| `2a98b22` | 150 s | 0.5 cores | **+75, +72, +72** | **+48, +47, +47** | 2 | 0.22 s |
| the same, partly under Go's tracer | 80 s | 1.3 | **+87, +90, +92** | **+59, +61, +64** | 5 | 0.23 s |
| with the changes of `2436d3d` and `c8defa9`; four sites voting from here on | 4 min | 0.6 | **+87, +88, +92** | **+63, +64, +69** | 14 | 0.26 s |
| 0.1% of packets lost between the leader and nyc, and then ash | 100 s | 0.1 | **+88, +92, +66** | **+70, +74, +49** | 6 | 0.26 s |
| no loss; the leader's stores on eight threads, as since `685cefe` | 150 s | 0.4 | **+62, +81, +61** | **+45, +64, +44** | 1, at den alone | 0.21 s |
| on four again | 100 s | 0.3 | **+70, +76, +63** | **+47, +49, +41** | 4 | 0.24 s |

**These missed the aim too.** The stalls of 0.2 s were ours, in the stores. In the one run with eight threads they were gone, and the writes' p99.9 at nyc was +85, against +160 and +142. [The journal](stalls.md) has the evidence.

Index: speed, in the order of the work | one verdict from several machines, real power loss, and a store far beyond its memory
