# Two blank sites and one that is behind must not outvote those who have the writes.
The cluster starts.
For every two of the sites, called X:
Call one of the sites but X B.
B is isolated. 1 s passes.
The sites but X and B die.
X return on an empty disk.
The network heals.
For 20 s, writes are refused.
