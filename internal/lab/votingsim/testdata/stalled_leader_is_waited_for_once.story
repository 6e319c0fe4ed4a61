# The leader hands over because its disk has stalled. Its successor, who needs it
# for every write, does not wait as long again before voting it out.
For every W of three, two, one:
The cluster is down to two sites and W witnesses. 6 s pass.
Each entry point sends a request every 20 ms. 300 ms pass.
Call the leader X. The disk of X stalls.
For 5 s, writes never pause for more than 1.7 s.
X is voted out.
