# When cores were short, reads did not give way to payments

**Who found it.** An independent model [testing overload](independent-test-of-overload-and-history.md), and then [a trial on 21 machines](slow-parts-at-the-peak.md).

**How it showed.** At 3.5 times the peak, payments waited up to 15.5 s and reads under 5 s.

**Cause.** Reads make way because their window has the shorter target. But short cores delay every answer, so the reads' probes found a slow machine, and lengthened their horizon until they had all the cores that they could get.
A second rule pinned them to a quarter of the writes' window. It needed the writes' queue to stand, which every refusal and every stall of 0.2 s interrupted, and it ended as soon as the pinned reads were prompt.

**Fix.** A shard notes when payments pass its gate after waiting over 100 ms, counted from the socket. Once that has gone on for half a second, and until a second after it ends, the reads' window is not probed. It aims at 25 ms beyond the delay that reads usually have, and keeps a quarter of what the writes have under way.
So no process has to say that its cores are short. Whatever reads share with payments delays the reads too, be it a gateway, a log, a store or a link. If payments wait for the leader's disk, reads stay prompt, and keep their rate.
The other shards of the gateway give way too, and from format 10 so do other gateways, which may serve only reads. The leader tells them only if several gateways meet its queue, or one thin link would hold all reads to the shorter target. That part was not run on real programs.

## The options

A demo ran on eight cores of a busy host, with 3.5 times 45,000 writes and 180,000 reads a second for 10 s, `--pipeline --multiplex --give-up 4s`. Each figure is one run, in thousands a second. The rows of a group ran in turn.

| | writes | reads |
|---|---|---|
| no reads are offered | 85 | |
| as it was | 49 | 350 |
| reads are pinned to the writes' bytes a second | 76 | 130 |
| to 0.3 of them | 70; 76 | none in time: they all met the clients' timeout in the queue |
| | | |
| no reads are offered | 103 | |
| as it was | 69 | 380 |
| **the shorter horizon** | **92; 88** | 125; 115 |

A pin did as well in the flood. We dropped it, because by our reckoning it lasts when it is not needed: once it is lifted, the backlog of reads makes them slow, and they are pinned again.
At first the reads kept only that quarter, which can be 8 KiB. In the drill `neighbour/floods` on three saturated cores, a light load of reads then waited up to 4.7 s. They now keep 128 KiB, unless the writes' own queue stands.
The usual delay was added for a gateway whose host took half its cores, where reads took 40 ms longer with no load to blame.

**Tests.** `TestPaymentsKeepFourFifthsOfTheirRateBesideAFloodOfReads` keeps 91% of the payments, and 76% without the fix. `TestReadsGoOnWhilePaymentsWaitForSomethingElse` guards the other side, and `TestReadsGiveWayToPaymentsThatWaitElsewhere` the leader's word.

**Cost.** Reads fall to about a third in such a flood, and their backlog takes that much longer to clear. They also give way to a pipeline of payments that sends as fast as it can.

## What is left

- **A refusal is not much cheaper than an answer at the gateway.** At 160,000 reads a second on three cores, an answer took its gateway about 2.7 µs and a refusal 1.5 to 2.2. Its profile is system calls and parsing, which an answer needs too. A refusal costs the logs and stores nothing.
  Charging refusals to the gateway's own work, so that it stops reading a flood, changed nothing that we could see, since in that run the clients timed out before they were refused.
- **Clients that never give up keep their backlog.** It clears at the cluster's spare capacity, and no rule of a gateway shortens that.

Index: availability | the reads' probes undid their shorter target when cores were short
