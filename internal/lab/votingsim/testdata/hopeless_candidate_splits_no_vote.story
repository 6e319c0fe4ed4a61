# The old leader is too far away to win, but keeps asking. The other two must not
# spend their one courtesy on it, and then stand against each other.
The cluster is down to ash, dal, sjc and the witnesses.
Round trips from ash to the witnesses take 30 ms.
Round trips from sjc to the witnesses take 30 ms.
Dal takes the lead.
For 100 rolls of the dice:
1 s passes.
Round trips from dal to everyone take 700 ms.
Within 4 s, one of ash and sjc leads.
