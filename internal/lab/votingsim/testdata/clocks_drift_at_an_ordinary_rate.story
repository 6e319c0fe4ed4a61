# Promise 3 at its limit: the leader's clock loses a tenth and all others gain a tenth, for long
# enough to be seconds apart. On short links an election adds next to nothing to the promise.
For every T of 200 ms and 600 ms:
The election timeout is T.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
Round trips from everyone to everyone take 1 ms. 6 s pass.
Call the leader L.
The clock of L runs at 0.9 times true speed. The clocks of everyone but L run at 1.1 times true speed.
For 3 rolls of the dice:
5 s pass.
L is isolated.
Within 2 s, one of the sites but L leads.
