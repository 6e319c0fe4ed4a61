# Of four sites, two elect a leader with the panel, but a write needs three. X is too far away for its vote to count.
# If the winner had to find out where X's log ends, the first writes would take up to two more round trips to it.
For 4 rolls of the dice:
The cluster is down to 4 sites and three witnesses.
Round trips from everyone to everyone take 56 ms. 40 s pass.
Call one of the followers X.
Round trips from X to everyone take 120 ms. 1 s passes.
Each entry point sends a request every 10 ms. 500 ms pass.
Call the leader L.
Either L dies, or L is isolated.
For 1 s, writes never pause for more than 560 ms.
