# Sites that returned at the peak made millions of payments late

## The problem

Release 1.1.0 carried the peak from five sites down to one without a payment waiting 2 s. When the sites returned and
needed whole copies, over 9 million payments waited longer than that, in three runs of three, and the cluster had not
recovered 100 s later. In two of those runs one gateway finished no write for 15 and 25 s after the next loss. No answer was wrong.

## How it is measured

    go build ./cmd/holdout && go run ./bench/peak -holdout ./holdout

The program offers 150,000 writes and 600,000 reads a second on 40 million accounts. It kills the leader's site four
times, leaves the last site alone until its log has been trimmed, and starts the four others together. Once all five vote,
it waits 8 s and kills the leader's site again. All runs below were on a 32-core AMD EPYC virtual machine with one disk,
which held every site, the links and the load.

The load needed a new kind of client. Pools cost too much CPU to offer the peak from one machine, and plain pipelines
never send again. With `--multiplex`, a pipeline sends a request again after 1 s, keeps its connection, and throws away
the late reply. That is hard on a gateway, which still has the first attempt and cannot see that it was abandoned.

Our first version kept 512 MiB of log, and in one run a site caught up from the log without a copy. The scenario now keeps
256 MiB. It fails if any store has taken no copy, which is how we noticed.

## The cause

Rows of 13 s showed that the trouble did not begin with the copies. With [the delay controller](bug-overload-never-ends.md)
in place, no request was late during the first 90 s of copying. Then, as the copies **ended**, the stores went from
16 cores to 23, and for 8 s every read was late.

A store filled its cache only after its last partition had arrived. That is also the moment at which its site begins to
vote and to offer itself for reads, and a read costs a cold store about thirty times as much. From the code, three things follow:

1. All eight stores began to read 20 million accounts each at the same time, on cores that were already full.
2. When the leader's own stores reported a queue, it sent a share of the reads to the other sites, without asking whether
   they were cold. Only hedged fetches checked that. A cold store that is asked warms with eight goroutines instead of one, which takes yet more cores.
3. If the leader died in that time, a cold site had to lead, with the backlog of the failover waiting for it.

The third does not depend on sites that share a machine.

## What each change gained

Each row adds to the one above it. They are single runs, so small differences mean nothing. *Stolen* is the time for which
the machine's CPUs waited for their host, summed over all of them.

| | writes over 2 s | reads over 2 s | worst write | longest without a write | stolen |
|---|---|---|---|---|---|
| release 1.1.0; one site took no copy | 10,540,470 | 11.2 million | 50.4 s | 2.4 s | 408 s |
| the delay controller, and all else up to then | 368,038 | 15.8 million | 10.2 s | 0.7 s | 4 s |
| no read spills to a cold store (`6a6a2ba`) | 1,534,637 | 7.3 million | 26.0 s | 4.6 s | 90 s |
| each partition is cached as it arrives (`b9cd27d`) | 0 | 341,698 | 0.9 s | 0.7 s | 33 s |
| the same, with the sites returning 15 s apart | 0 | 70 | 1.3 s | 0.8 s | 113 s |

The first two rows kept 512 MiB of log, and waited only 104 s for the sites.

**The change to the routes, by itself, made writes worse.** It cut the late reads before the final loss from 9.2 million to
0.6 million. But a store that nobody asks warms slowly, so the next leader was probably colder, and 1.5 million writes were
late after that loss. Filling the cache during the copy is the real cure. It costs one or two more cores while the copies
run, and they took no longer. We kept both, because a store is also cold after every restart.

A third change (`be410e4`) has the receiver step past the keys that the log has overtaken, where it used to seek in every
one of Pebble's runs. **Its gain was not measured by itself.** The one run for that purpose fell on a host that stole
3,211 s, about nine cores throughout. In that run the cluster could not carry the load: 8.9 million writes were late,
18 million requests were never sent, and one site took no copy.

## Old against new

Release 1.1.0 and `1890e90`, alternately, under the same load generator. Every store copied 700 to 760 MB, and every audit passed.

| run by run | 1.1.0 | new |
|---|---|---|
| writes over 2 s, of about 30 million | 2,671,767; 4,206,008; 3,538,593 | 0; 0; 0 |
| the worst write, s | 17.1; 28.2; 19.8 | 0.8; 0.8; 0.8 |
| reads over 2 s | 2.4; 14.6; 8.7 million | **14.7 million**; 0; 0 |
| the longest that a gateway went without a write, s | 0.74; 8.12; 3.18 | 0.76; 0.71; 0.70 |
| seconds until all five sites voted | 116; 107; 102 | 105; 102; 103 |
| before the first loss: a write's p99 over the floor, ms | 26; 45; 72 | 46; 46; 46 |
| before the first loss: the servers' cores | 17.5; 17.8; 17.4 | 18.4; 17.9; 18.1 |
| before the first loss: MB/s written to disk | 272; 285; 284 | 288; 284; 285 |
| stolen, s | 164; 236; 260 | 168; 96; 56 |

Before the first loss, all the changes since 1.1.0 together cost about half a core, or 3%. The latencies there are within
the old release's spread, but the host was busy enough to hide a small difference.

These runs did not reproduce the pauses of 15 and 25 s at one gateway; the longest was 8 s. An overloaded rehearsal on three
cores, with a timeout of 200 ms, did: 28 s with 1.1.0, and 7 s with the new code, in one run each. We attribute that
to [the gateways' windows](bug-overload-never-ends.md), but did not isolate it.

## Wrong guesses, and what was not built

- **That the copies themselves make payments late.** They fill the machine and raise a write's p99 by 100 to 450 ms, but once
  overload no longer fed itself, they made no write wait 2 s. The last site's two stores already keep to the rate for moves.
- **That catching up on the log does.** The first 13 s after the return, when that happens, were among the calmest.
- **That the load generator was the limit.** With the links it takes about five cores, and it keeps up in the new runs.
- **A copy that slows down when payments do** was not built. It would lengthen the time for which there is only one copy of
  the data, and most of the cores that it would free are the receivers', which in production are on other machines.
- **Copying to one site at a time** was not built. From the rates, the last site would have a second voter after about 25 s instead of 100.
  With the sites returning 15 s apart, it had one within 39 s. This is worth doing for safety.

## What is still open

**Reads can fall behind while four sites copy at once on one machine.** In one of the three final runs, the one with
the busiest host, 14.7 million reads waited over 2 s during the return. They had caught up when it ended. The likely
reason is that the machine has no core to spare and stores serve the leader's prefetches first, but we have not shown that.
Nothing here has been measured on separate machines.

Index: replies | sites that returned at the peak were read, and led, with empty caches
