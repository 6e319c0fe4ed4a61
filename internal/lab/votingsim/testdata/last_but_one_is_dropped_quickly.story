For 4 rolls of the dice:
The cluster is down to two sites and three witnesses. 6 s pass.
Each entry point sends a request every 10 ms. 500 ms pass.
For every one of the voters, called X:
Either X dies, or X is isolated, or X is frozen.
For 1.5 s, writes never pause for more than 850 ms.
