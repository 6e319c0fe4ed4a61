# As in full_disks_cost_no_leader, but a huge write is still crossing, so the followers have yet to find their disks stalled.
Logs keep only 16 entries.
The cluster is down to three sites and three witnesses.
The stores of the voters stall.
15 s pass.
Call the leader X.
The links from the sites to the sites carry 3 Mbit/s.
The leader takes 1 writes of 1,500,000 bytes, 1 a second.
The disks of the voters stall.
The logs of the followers have no room to grow.
1 s passes.
The logs of X have no room to grow.
For 20 s, X still leads.
