# Draining any voter, the leader too, costs no client half a second.
For every N of five, four, three, two:
For every W of three, two, no:
The cluster is down to N sites and W witnesses. 8 s pass.
Each entry point sends a request every 100 ms. 300 ms pass.
For every one of the voters, called X:
X is drained.
For 2 s, writes never pause for 400 ms.
X does not vote.
Either X dies, or nothing happens.
For 10 s, writes never pause for 400 ms.
X returns. Either the leader restarts, or nothing happens.
For 3 s, X does not vote.
# With no witness, the last site or the top-ranked of two needs an operator after a restart.
Any site that is a quorum by itself is vouched for, if it asks.
For 15 s, X does not vote.
X is undrained.
Within 10 s, X votes again.
