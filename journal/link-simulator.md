# The link simulator and the clock fault

## The problem
Every wait that we report is compared with the network's floor, and every drill depends on a cut being as silent as a
real one. So the demo's network must be precise, cheap, and unable to leak news. It must also need no privileges,
which rules out `tc netem` and network namespaces, and stay out of the servers, or we would be testing other code than we ship.

## Where it sits
- *A forwarded port for each pair of place and process.* The servers would need no support, but each place would need its
  own cluster file. Not built.
- *One HTTP CONNECT proxy a place.* The port dialled tells the source and the request tells the target. The cluster file stays
  the same everywhere, and the servers gain only a standard feature. Chosen.

A proxy ends TCP, so it can leak what a network would not: it learns at once that a peer refused or died. The rule against
that is that every signal (a dial, its refusal, a close, a reset) travels along the simulated wire like bytes do.

## Precision
`go test -bench . -benchtime 3s -cpu 4 ./internal/lab/links`, one run each on a shared 32-core machine with a load average of 11.
The excess is that of a round trip set to 6 ms, and includes four loopback hops.

| waiting with | median excess | p99 excess | one stream over 66 ms |
|---|---|---|---|
| Go's timers | 526 µs | 4.5 ms | 967 MB/s |
| a timerfd for each direction of a connection | 165 µs | 2.9 ms | 1,001 MB/s |

A write makes two round trips, and the target at low load is the floor plus 8 ms, so the timerfd is worth its few lines.
The p99 figures are too noisy to compare. The stream is at the limit that its window sets: 32 MiB in 33 ms.

## Throttles
One queue for a link would put a heartbeat behind minutes of backlog at 0.5 Mbit/s, and a slow site would look dead.
Connections instead take turns of 5 ms, as TCP flows share a bottleneck.

## A wrong guess
At first, bytes that a cut had caught in flight began their delay again when it ended, like a retransmission. The test that
sends one stream through every fault hung: with a flap shorter than the delay, nothing ever arrived. They now wait where they are.

## The clock fault
A paused process can answer no request, and a step must outlast a restart. So each place has a 32-byte file that the demo and
its processes map, under a sequence lock. "Stands still instead of going back" is judged in each process, from the last value
that it read. One floor for the whole place, set at the moment of the step, would hide a step back from a paused
leader for a while after it wakes, and that is the case that tests the lease.

## What it does not model
Loss, congestion control and acknowledgements. In a one-way cut an open connection carries the other direction for ever,
where real TCP would stall; a new connection cannot be made either way.

## A storm of dials
With two demos on two busy cores, some never elected a leader. Starved processes time out all their connections at once; each
lane then dialled eight times a second, and the simulator set aside 256 KiB of queues for every dial. With every place isolated,
a demo used 1.95 cores doing nothing else. Dials now back off (in `transport`), and the simulator allocates only for a connection
that is made: 0.51 cores, measured side by side over 5 s at a load average of 74. An idle, healthy demo used 1.5 cores in that
run and 0.9 in a calmer one (0.28 of it in the simulator). That is still too much.

Index: how it is tested | the demo's delays, cuts and clocks
