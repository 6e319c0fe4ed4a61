# The tail of a write at the peak

On separate machines a write's p99 was 30 to 41 ms above a bare write's, and 34 above the floor even in calm seconds. One machine showed only half of that, because the demo's links are a proxy and hide TCP.

## The probe

A temporary patch noted when each batch passed each stage, and followed one write in 32. It is in the commit "bench: time each stage of a write, with a temporary probe".
A model ran the peak on a virtual AMD EPYC with 32 cores, with **all files in memory**. The last two pairs of columns have the kernel's TCP with BBR, TLS, an MTU of 60,000 and six threads a process, on 3 million accounts for 25 s.
Each pair is a stage's mean for all writes, and for the slowest 2%, in ms and in one run. Crossings and the release count from the quickest of the run, which moves the release by up to 2 ms between runs.

| stage | the demo, on a busy host | the demo, quiet | TCP, before | TCP, now |
|---|---|---|---|---|
| gathering, from the last packet that the gateway read | 1.1; 2.6 | 0.6; 1.5 | 0.8; 0.9 | 0.6; 1.0 |
| to the leader | 1.9; 4.9 | 0.6; 1.5 | 1.0; **6.1** | 0.8; 2.0 |
| listing, and the inbox | 1.4; 4.7 | 0.7; 1.3 | 1.0; 1.2 | 0.8; 2.0 |
| waiting for records, parked or not | 2.8; **18.5** | 1.0; 2.9 | 1.2; 1.7 | 0.7; 1.9 |
| running the batch | 0.5; 1.1 | 0.4; 0.5 | 0.3; 0.3 | 0.2; 0.3 |
| the entry's gathering and proposal | 1.6; 5.7 | 1.0; 2.0 | 1.0; 1.2 | 1.1; 2.1 |
| the release | 5.0; 12.5 | 2.6; 4.1 | 5.1; **20.3** | 2.6; 4.9 |
| back to the gateway | 2.1; 4.8 | 0.6; 1.3 | 0.7; 2.6 | 0.8; 1.7 |
| waiting for the connection's earlier replies | 0.1; 0.1 | 0.1; 0.1 | 0.1; 0.1 | 0.1; 0.1 |

The first row misses about half of the gateway's gap, because the kernel dates only a socket's last packet. So the tail had two owners: TCP, and on a busy host the stores.

## BBR pauses every busy connection

The machines' congestion control is BBR. When it has not seen a shorter round trip for 10 s, it allows four packets at a time for 200 ms, to drain its own queue. A bare write fits into four packets, and the peak does not. A write crosses four connections, and each may be paused for 2% of the time.

One flow sent 24,000 bytes every 2 ms for 33 s, over the kernel's TCP and a round trip of 20 ms. That is the leader's stream to a follower. The program is in the commit "bench: time a steady flow under each of TCP's congestion controls".
All sixteen flows ran at once on three cores of a busy Xeon, which gives them a common p99 of 10 ms. Each cell is how late a message was at the p99 and the p99.9, in ms, in one run.

| | MTU 60,000, as in the trials | and 0.1% lost | MTU 1,500 | and 0.1% lost |
|---|---|---|---|---|
| BBR | 14; 35 | 21; 35 | 16; 195 | 145; 227 |
| CUBIC | 10; 17 | 12; 27 | 10; 20 | 23,000; 24,000 |
| Reno | 10; 18 | 16; 32 | 10; 19 | 13,000; 13,000 |
| **BBR, restarted every 4 s** (kept) | 10; 17 | 16; 32 | 10; 21 | 14; 26 |

- **Choosing CUBIC lost.** It collapses on a link that loses one packet in a thousand, and a process without privileges may not choose it where BBR is the default.
- **A restart keeps what BBR is good at.** The process changes the socket to Reno and back. That keeps the window, and begins the ten seconds anew. A connection with a backlog or a loss is left alone, since the probe is meant for it.

## Two fetched keys in three were expired holds

The leader fetched 3,250 ids a second. Of those, 2,400 were holds that had expired a second earlier, and whose owners asked what had become of them. Each held up the rest of its connection.
A log now keeps [the holds that expired last](../internal/lognode/resident/expired.go), in 65,536 slots. It then fetched 880 ids a second, and 16% of the writes ran in a later part of their batch, against 27%.

We did not put them in the table of open holds, whose scans and evictions assume that every record there is open. Keeping all settled ids would cover less than half a second in the same memory.

## Writes leave twice as often as reads

A busy gateway [gathered for 4 ms](where-the-cores-go.md#the-result), mostly to spare the many messages of reads. It now has a round for writes alone in the middle of that gap.
The simpler cure is a gap of 2 ms for everything. In one run on the demo that gained 1.6 ms at the median for 0.9 cores, and the rounds for writes gained 2.2 for 0.4 over TCP.

## What each change gains

Each row adds to the one above, over TCP as described. They ran in this order, once each, and the first ran again at the end. Every balance was right. Latencies are in ms, and the floor is 40 at nyc and 68 at lax.

| | nyc: a write's p50 | its p99 | lax: its p99 | a read's p99 there | the servers' cores |
|---|---|---|---|---|---|
| before | 52.6; 51.3 | 73.5; 71.7 | 106.1; 106.4 | 79.0; 78.9 | 11.6; 10.6 |
| BBR is restarted | 51.8 | 61.8 | 89.7 | 62.7 | 11.7 |
| expired holds are kept | 51.3 | 60.6 | 89.3 | 62.0 | 11.3 |
| **rounds for writes** (kept) | 49.1 | 58.7 | 86.0 | 62.7 | 11.7 |
| the leader's gap is 1 ms (not kept) | 48.2 | 56.6 | 84.7 | 62.6 | 11.5 |

These are single runs of one build with switches, and none alternated with release 1.4.0. The BBR restart is in four of them, and the tail that it removes is in both of the others.
The expired holds' gain is within the noise on this quiet host, and only the counted fetches show it. The leader's shorter gap makes 590 entries a second instead of 380, each with a sync at every site. Files in memory hide that price, so it needs a trial on separate disks first.

## What stands in the way

- **A write's p99 is still 18 to 19 ms over the floor, and no stage owns it.** Its four crossings and the release take 8.6 ms of the slowest writes, and a bare write pays some of that. We ran no bare write here. The two gaps take about 4.
- **A repeated id still needs a store,** and the replies of its connection wait for it. Ten minutes of ids would take about 4 GB at every log. To fetch it during the entry's round trip, the leader would have to send a reply that is not in the log, and to run later commands before it knows that the id is no new one.
- **On shared hosts the lead moves,** for a few ms or for taken cores, and sometimes to a site that is 14 to 20 ms worse. Nothing here changes that.

**Wrong guesses.** We suspected the collector, but it takes under 2% of the leader's CPU on separate machines. A run with `GOGC=1500` was slower, probably from touching new memory. No write waited behind a read, since this load sends them on separate connections.

Index: speed, in the order of the work | where the slowest 1% of writes wait, stage by stage, and what was removed
