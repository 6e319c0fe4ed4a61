# The tail of a write at the peak

On separate machines a write's p99 was 30 to 41 ms above a bare write's, and 34 above the floor even in calm seconds. One machine showed only half of that, because the demo's links are a proxy and hide TCP.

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

Index: speed, in the order of the work | where the slowest 1% of writes wait, stage by stage, and what was removed
