# Leaving the one machine

Until now every figure came from one machine, whose links were a proxy and whose power never failed. The results are in [capacity.md](../docs/capacity.md). This is how they were got, and what surprised us.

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
