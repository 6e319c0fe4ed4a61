# Both have thin links to the entry points, and to each other. They must not take turns for ever.
The cluster is down to two sites and three witnesses.
Call the leader L. Call the followers F.
Each write has 10000 bytes.
The link from L to F carries 0.1 Mbit/s. The link from F to L carries 0.1 Mbit/s.
The links from the sites to the entry points carry 0.4 Mbit/s.
We start counting.
Within 12 s, one site votes.
Within 1 s, writes resume.
For 30 s, the leader has changed at most two times.
