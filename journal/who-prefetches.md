# Who prefetches: the leader, or the gateways

A batch can run only once its records are at hand. **The leader fetches them, from its own site's stores.** That puts every
fetch on one site's stores and one more step on the one executor, so we built the other side too, and measured both.

## The other side
Commit `b957af9`, removed by `64fb2fd`. A gateway asks its nearest site's stores for the records that a batch names, and sends the
values along with the lowest position among the answers. The leader repairs them from its overlay, which we tripled to 24 MiB so
that it reaches back that far. If it does not, or the values did not come within 100 ms, the leader fetches as before.

- The nearest site is the first to answer an empty question, which all are asked four times a second.
- Keys do not travel with the values: the leader derives the same list from the commands, off the executor's goroutine.
- The accounts of a hold are known only from its record. The leader still fetches those, since a second round at the gateway
  would cost its round trip again.

## Figures

    bench/measure --accounts 1000000 --duration 8s --writes W --reads R

Three runs of each, alternately, on `59cc1ef` with and without the change. The machine had 32 cores and other work (load average
11 to 48), so the medians are firm and the tails are not. Every run passed its audit. Waits are of writes, in ms, at nyc, den and lax,
where the floor is 40, 42 and 68.

| | the leader | the gateways |
|---|---|---|
| **15k writes, 60k reads**: p50 | 45, 47, 73 | 52, 64, 84 |
| p99, best run | 52, 54, 81 | 59, 72, 92 |
| p99, worst run | 53, 55, 80 | 105, 116, 137 |
| cores: the leader's log; the busiest store; all | 1.4; 0.5 to 0.6; 7.6 to 7.7 | 1.1 to 1.2; 0.4; 7.9 to 8.6 |
| MB/s on the links | 10.0 to 10.1 | 11.8 |
| **150k writes, 600k reads**: p50, middle run | 52, 54, 80 | 58, 70, 90 |
| p99, best run | 64, 66, 92 | 71, 85, 103 |
| p99, middle run | 69, 71, 96 | 75, 86, 107 |
| p99, worst run | 910, 836, 977 (1) | 76, 95, 112 |
| cores: the leader's log; the busiest store; all | 1.3; 0.8; 9.5 to 10.6 (2) | 1.1; 0.6; 10.1 to 10.7 |
| MB/s on the links | 69 to 70 (2) | 83 |
| **500k writes offered**: thousands carried a second | 332, 339, 370 | 375, 406, 425 |

(1) The load average rose from 20 to 48 during this run, which carried 136k writes a second. (2) Without that run.

## Why the leader
The gateways' way adds the round trip to the nearest site to every write: 6, 16 and 10 ms, and the medians show just that. The aim at
a tenth of the load is floor + 8 ms, which den and lax could then never meet. It also puts a fifth more bytes on the links at peak.

What it buys is a fifth more at the ceiling, going by the middle runs, and a quarter off the busiest store. Both ceilings are above
twice the peak, so that is room we do not need yet. If the executor does become the limit, this is worth reviving for overload alone:
a batch that must queue anyway could prefetch at no cost in waiting.

Not built: have the nearest stores answer the leader directly, while the batch travels. By the round trips, that would add 3, 9 and 6 ms.

## Wrong guesses
- We first measured on `d5b494a`, on a quiet 32-core virtual machine, three runs of each. The ceilings were 126k to 138k for the leader
  and 132k to 154k for the gateways, and the gateways had the better p99 at peak in two runs of three. That told little about
  prefetching: tuning elsewhere, in the executor and in the gateway's limit for a connection, then more than doubled both.
- The message of `64fb2fd` says that the highest rate does not rise. It was written after the first pair of runs (370k and 375k).
  The next two pairs showed that it does.
- These runs have a million accounts, all cached. With cold data the leader's stores would do more for each fetch, and spreading that
  over three sites would be worth more. We have not measured it.

Index: from a command to its reply | the leader or the gateways: both built and measured
