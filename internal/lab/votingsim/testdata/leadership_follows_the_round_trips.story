The cluster starts. Within 10 s, chi leads.
We start counting.
Round trips from chi to the entry points take 120 ms.
Within 20 s, dal leads.
For 1 min, dal still leads.

The network heals.
Within 30 s, chi leads.
For 1 min, chi still leads.
The leader has changed at most two times.
The voting set has changed at most 0 times.
