For every N of 3, 4 and 5:
For 4 rolls of the dice:
The cluster is down to N sites and three witnesses. 6 s pass.
Each entry point sends a request every 10 ms. 500 ms pass.
Call the leader L.
Either L dies, or L is isolated, or L is frozen.
For 1 s, writes never pause for more than 550 ms.
