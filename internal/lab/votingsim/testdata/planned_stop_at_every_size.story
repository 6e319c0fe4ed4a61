# A site that is asked to stop makes way first. At three sites and more, no client
# waits half a second, however long it stays away.
For every N of five, four, three:
For every W of three, no:
The cluster is down to N sites and W witnesses. 8 s pass.
Each entry point sends a request every 100 ms. 300 ms pass.
For every one of the voters, called X:
X is asked to stop.
For 1 s, writes never pause for 400 ms.
X has stopped.
Either X returns, or nothing happens.
For 5 s, writes never pause for 400 ms.
X returns. Within 7 s, X votes again.
