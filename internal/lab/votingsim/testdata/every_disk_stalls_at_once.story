# A stall that all disks share, as on one machine, is held against nobody.
For every N of 1, 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
10 s pass.
We start counting.
The disks of everyone stall. For 3 s, writes are refused.
The disks of everyone recover. Within 1 s, writes resume.
10 s pass.
The voting set has changed at most 0 times.
The leader has changed at most 0 times.
