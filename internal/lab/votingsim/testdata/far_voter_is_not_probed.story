# Of four sites, two elect a leader with the panel, but a write needs three. X is too far away for its vote to count.
# If the winner had to find out where X's log ends, the first writes would take up to two more round trips to it.
For 8 rolls of the dice:
The cluster is down to 4 sites and three witnesses.
Round trips from everyone to everyone take 56 ms. 40 s pass.
Call one of the followers X.
# The others must have noticed the distance, or X itself could be the first to stand.
Round trips from X to everyone take 120 ms. 12 s pass.
Each entry point sends a request every 10 ms. 500 ms pass.
# A cut would leave the near sites with unequal logs, and the shorter one may then need the vote of X.
The leader dies.
For 1 s, writes never pause for more than 560 ms.
