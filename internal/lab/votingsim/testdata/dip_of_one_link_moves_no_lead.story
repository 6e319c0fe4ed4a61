# No write waits for this link, so there is time to see whether it stays thin.
For every N of 3 and 5:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 20 ms. Each write has 10000 bytes. 3 s pass.
Call the leader L. Call one of the followers F. We start counting.
The link from L to F carries 2 Mbit/s. 2 s pass.
The link from L to F heals. 8 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
