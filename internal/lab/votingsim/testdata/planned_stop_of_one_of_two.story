# One of two keeps its seat through a quick restart, so that every write has two
# copies. The top-ranked of two with no witness is voted out first: the other could not do that without it.
For every W of three, no:
The cluster is down to two sites and W witnesses. 8 s pass.
For every one of the voters, called X:
X is asked to stop. Within 1 s, X has stopped.
Either X returns, or nothing happens.
For 5 s, writes never pause for 1.5 s.
X returns. Within 7 s, X votes again.
