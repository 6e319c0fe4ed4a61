# Promise 3 at its limit: the leader is cut off, and in the same lease its clock
# loses 500 ms on all the others. The judge sees any overlap of leases.
Either the election timeout is 1.2 s, or nothing happens.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
For 5 rolls of the dice:
1 s passes.
Call the leader L.
L is isolated. 50 ms pass.
Either the clock of L falls behind 500 ms,
    or the clocks of everyone but L jump ahead 500 ms,
    or the clock of L runs at 0.6 times true speed,
    or L is paused and then 2 s pass and then L resumes.
Within 4 s, one of the sites but L leads.
Within 1 s, writes resume.
