# The burst for ten minutes, from ordinary clients

## The question
From clients that do not pipeline, over TLS, is the burst of 300,000 writes and 900,000 reads a second carried for ten minutes? How many payments wait over 2 s when the leader's site is lost in it? [Last time](peak-on-separate-machines.md) it carried 266,000, and fell 12 s behind.

One machine cannot answer this, since such clients and their gateways need about a hundred cores.

## The answer
**Not on these machines. It carried 289,000 writes and 812,000 reads a second, and a quarter of the writes waited over 2 s or were never sent.** No answer was wrong, and all 40 million balances were right.
Nearly all of those writes were at nine gateways whose hosts took their cores. At the other fifteen, the loss of the leader's site made no payment wait over 0.6 s.

| gateways, by the cores of 7 that their host took on average | writes over 2 s, of 7.5 million each | a write's p50; p99 | the slowest write when the leader's site was lost |
|---|---|---|---|
| fifteen, under 0.7 | 0 to 263,000; 1.4% in all | 112 to 151 ms; 1.2 to 3.3 s | **0.49 to 0.60 s** |
| four, 1.2 to 1.7 | 1.6 to 2.9 million | 0.3 to 0.6 s; 8 to 20 s | 0.8 to 14 s, of backlog |
| five, 2.8 to 4.1 | nearly all | 60 to 83 s | about a minute, of backlog |

A [bare write](../bench/barewrite/main.go) beside the load had a median of 57 to 86 ms and a p99 of 108 to 143.

## The run
A model ran it once, on 39 virtual machines with the demo's round trips: five logs of 6 or 8 cores, ten stores of 4, and 24 gateways of 7, each with 8,000 connections from clients on its own machine. The build was a merge of the work then under way, which is nearly `5fd7ae06`. `min_link_rate` had its default, though this load needs 270 Mbit/s.

    bench/separate record run $HOST a --accounts 40000000 --writes 300000 --reads 900000 \
        --day 0 --backoff 0 --connections 8000 --warmup 20s --duration 600s

The leader's site was cut off after 240 s, and started again 40 s later. It voted 44 s after that.

## What the time went to
- **A gateway's share needs 3.6 cores:** 1.0 to compute, 1.0 in the kernel, and 1.6 for the clients and the tunnels. Five machines did not get that, and their clients had nowhere else to go. Real clients behind a balancer would have moved.
- **The executor ran for 81 to 89% of the time,** against 74% for the same writes from six gateways with pipelines. So it has too little slack to work off a pause, and a host that takes two of the leader's cores puts it behind.
- **The lead moved 15 times without a lost site.** Seven moves left a leader that was kept from running for 53 to 70% of the time, two blamed thin links, one a hole in a copy, and five went back to where writes wait less. Chi was left five times, and once taken back after 15 s. The late writes at the sound gateways probably come from those moves and from the slow spells before them; we did not tell the two apart.

The judge's own line says that only 56% were answered within 2 s, since it counts the reads that were never sent among the writes.

So the burst needs a cheaper executor, and a lead that does not hurry back. Whether calm machines carry it is still not known.

Index: speed, in the order of the work | the burst from clients that do not pipeline, and the loss of the leader's site in it
