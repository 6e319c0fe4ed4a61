# With the default settings, a slow or lossy network costs no election and no seat.
Leadership moves for speed after 60 min.
For every N of 1, 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses. We start counting.
Either round trips from everyone to everyone take 300 ms,
    or messages between everyone and everyone queue for up to 100 ms,
    or 1% of messages are lost,
    or round trips from everyone to everyone take 300 ms and then 1% of messages are lost.
For 2 min, writes never pause for more than 1.5 s.
The leader has changed at most 0 times. The voting set has changed at most 0 times.
The leader has not said "stopped leading".
