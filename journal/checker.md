# Judging a cluster from outside

## The problem
A drill at peak makes 750,000 requests a second. Keeping that history and searching it afterwards is out of the question:
an hour at a tenth of that is 270 million operations, and a search for a linearization is exponential in what overlaps.
Yet one lost write among them must fail the drill.

## What was chosen
Nothing is kept. Each check is one that can be made as the answer arrives, and each covers what another cannot see.

| check | sees | does not see |
|---|---|---|
| the load's ledger and final audit | any answer outside what was possible, any unit missing at the end; all traffic | order among requests that overlap |
| the roll call | any id of the load that is unknown at the end, or in another state than its client was told | the integer that a repeat would get |
| rounds, with Porcupine | every anomaly, on two keys, three accounts and 48 ids at a time | the load's accounts |
| snapshots | a torn read, across every store | staleness |
| replays | a forgotten id, a second outcome | ids outside the sample (the audit sees their money, and the roll call their state) |
| tickets | a fork of history; a write without an id that is applied twice | a second leader that gets no write through |
| claims | a leader that would still take writes after its successor does | a site that lies about itself |

**Rounds on fresh keys, instead of Porcupine on a sample of the load's accounts.** With 100,000 accounts nearly all of
a sampled account's operations overlap with nothing, and there the ledger is already exact. A hot merchant's overlap by the
hundred, which no search finishes. And a long history must be cut somewhere to bound memory, which needs a quiet instant. Twelve
clients on a few fresh keys give contention that can be searched, and a history that ends by itself. This was reasoned; the
other way was not built.

**A closed circle for snapshots.** One command reads 10,000 accounts at most, so "conserved in every snapshot" cannot be asked
of 40 million. The first 10,000 of the load's accounts pay only each other, with the same mix as the rest.

**Every id is looked up at the end, though none is kept.** At first only a sample was, since an hour's ids would take a gigabyte. Now an id is
a serial number encrypted under a random key. To the cluster it is 128 random bits, and the load keeps one byte for it: what became of it.

**Ids are looked up before they are sent again.** A repeat of a lost transfer would carry it out, and make good the very
balance that the audit is to find wrong.

**Promise 5 is the longest gap in a span, not the time to the first write after a fault.** When a follower dies, the
first write succeeds at once, and the stall, if any, comes later with the change of the voting set.

## Planting two leaders
The other bugs are planted by a proxy that lies. Two leaders that both get writes acknowledged would take breaking Raft as
well as our rules, so the proxy plays that one too. But a real second leader needs no changed code at all: stop the old
leader's clock, far outside the 500 ms that we allow, and cut it off with one gateway. It never sees its lease end. The ledger,
Porcupine and the claims each catch it, and the audit shows what [the limits](../docs/guarantees.md#when-writes-are-refused) say, that no write is lost even then.

## Cost
The work that a trial adds to each request (`BenchmarkAttempt`) takes 135 ns with eight goroutines, so 7 million a second,
measured on a busy 32-core machine. An hour's timeline with a full queue of replays holds 34 MiB (`TestAnHourTakesLittleMemory`).

The whole of it was also run at peak, 150k transfers and 600k reads a second on a million accounts for three minutes, against a
throw-away server that answers from an array. Load and checker together kept the rate on 1.6 cores, sent no request more than 27 ms
late, and held 191 MiB after one minute and 210 MiB after three. That server refused the rounds, tickets and replays, whose
rates do not depend on the load's.

## Wrong at first
- Against that server, a Porcupine that had searched no history counted as evidence. A check without answers now leaves its promise undecided.
- An acknowledged write whose answer was wrong stayed merely *possible*, which gave the audit that much slack on both its accounts. A planted doubled transfer once hid there:
  the trial failed, but on promise 2 alone. Such a write is now owed like any other.
- A wait was charged to the span in which its request fell due. A request under way when the next site died then spoiled
  the previous, harmless loss: 1.39 s against an aim of 250 ms. Aims now count from half a second earlier, at both ends.
- `heal SITE` mends all of that site's links, those to sites that are meant to stay cut off too. The sites' own reasons on
  the page gave it away: one learned that it had been dropped three seconds before it was let back. The afternoon now heals link by link.

Index: how it is tested | judging a cluster from outside without keeping its history
