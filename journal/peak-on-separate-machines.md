# The peak and the burst from ordinary clients, on separate machines

## The question
On separate machines, at the peak from clients that do not pipeline, over TLS and with the demo's distances, is a write's p99 within 25 ms of the floor? It was 57 to 96 ms over it.
Does the cluster carry the burst of 300,000 writes and 900,000 reads a second, and how slow is the slowest payment if the leader's site is lost in it? Is it on time again within 15 s of a total outage of 30 s?

One machine of 32 cores cannot answer this, since it [stops at 299,000 requests a second](rounds.md#why-one-machine-stopped-at-270000) from such clients.
