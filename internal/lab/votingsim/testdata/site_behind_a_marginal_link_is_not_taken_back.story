# A round trip of 450 ms is good enough to keep a seat, and too near the limit for the status to count on.
# With the third site back, the status would say that no site can be lost.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Chi is told to keep the lead.
Round trips from ash to dal take 450 ms.
Dal returns.
For 20 s, only ash and chi vote.
The network heals. Within 15 s, dal votes again.
