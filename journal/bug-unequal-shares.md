# Gateways got unequal shares of a full leader

**Who found it.** A model, in [trials on 21 machines](slow-parts-at-the-peak.md).

**How it showed.** Behind a leader's disk of 10 MiB/s, two of six gateways kept their whole rate, while another at times got no write through. With [the largest window](largest-window.md), the poorest still had only 47% of the richest's rate.

**Cause.** There were two. The worst cases were [a probe that met a stall](bug-a-stall-freezes-a-window.md). The rest is that each window aims at a horizon of its own.
At rest, a window's size goes with the inverse square of the distance between the queue and its horizon, which is some 20 ms. So 20 ms between two horizons make a factor of four, and probes leave them 300 ms apart.
Following half of the largest window did not count distance, was suspended during probes, and lapsed whenever one noisy answer looked like a queue of the gateway's own.

**Fix.** Each gateway states its window, its round trip and its delay. The leader turns the windows into rates, by the one mean delay of all, and answers with their max-min fair level. A window moves only within 95 to 115% of the size that carries that rate, or towards that band.
The level is a mean, so the windows' own rules still steer the sum, and they now all probe at the same seconds. A gateway divides its rate among its shards by the same function.

## The options

`TestThePoorestGatewayOfAFullLeaderGetsHalfOfTheRichestsRate` has six gateways 4 to 140 ms from a leader that carries 10 to 87% of their load, in one queue. The leader works steadily, in bursts every 100 ms as a capped disk does, or between stalls of 20 to 400 ms.
The table has the poorest's part of the richest's rate in the worst period of eight runs, over the four capacities. Each design that lost is in a commit whose subject begins "gateway: try".

| design | period | steadily | in bursts | stalls | |
|---|---|---|---|---|---|
| Half of the largest window | 3 s | 2 to 24% | 1 to 17% | 0 to 1% | The longest horizon sets the queue, at 0.9 to 2.3 s |
| A band round the mean of size over own latency | 3 s | 14 to 54% | 8 to 46% | 1 to 7% | Noise in a window's own latency took it for one with a queue of its own |
| The same, counting what probes cost each | 3 s | 0 to 65% | 0 to 57% | 0 to 7% | Fewer answers earned a larger window, and the queue ran away to 40 s |
| Cut whoever is far ahead of the poorest's measured rate | 3 s | 30 to 49% | 27 to 53% | 7 to 20% | A measured rate lags by a second, so the cuts overshot |
| Set each window to the mean at each greeting | 3 s | 28 to 72% | 49 to 66% | 23 to 43% | Growth between answers overshot a thin link, to 2.5 s |
| Add a pull towards the mean to each window's own change | 5 s | 38 to 65% | 38 to 45% | 7 to 33% | The horizons pull harder |
| **A band round the mean, by the delay of all** | 5 s | **67 to 74%** | **52 to 67%** | about 45% | With stalls it is **59 to 63%** over 20 s |

**On real programs,** a demo with six gateways was offered 120,000 writes a second on eight cores, while all logs were stopped for 90 ms in every 120. Each build ran twice, in turn, for five periods of 5 s.
The poorest had 15 to 68% of the richest's rate before, and under half in seven periods of ten. It now has 54 to 83%. Both builds carried about 33,000 writes a second.

**Fair queueing at the leader** would make shares equal with no help from the gateways, and does so for reads at the stores. It was not built. Behind a slow disk or link the queue is in the log, which has one order.
To move it before the executor, the leader would need a window of its own, with the same difficulty of telling a queue from slow syncs.

**Cost.** A leader that stalls is used to 92 to 95% in the model, against 93 to 97%, and one that works in bursts to 96 to 98%, against 99. The queue is shorter: 0.25 to 0.4 s against 0.9 to 1.3, unless the capacity has just fallen to a tenth.
A greeting takes about ten more bytes while writes queue. Between gateways the rule needs format 10.

**What is left.** Between long stalls a probe takes seconds, and does not end everywhere at once. So over 5 s the poorest can still get a little under half.

Index: availability | windows stay within a band round the fair rate, and five designs that lost
