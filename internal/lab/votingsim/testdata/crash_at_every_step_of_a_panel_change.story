# A witness is unseated or seated, and at each step one host crashes, or all do.
For every N of 1, 2 and 4:
Either the cluster is down to N sites and three witnesses and then nyc dies,
    or the cluster is down to N sites and two witnesses and then the dead witnesses return.
At every step of the change:
For each of the living, and for all together, called P:
P lose power. 100 ms pass. P return.

# With a witness just dead, the restart is a second failure: writes may wait for it.
Up to 4 s pass, until writes resume.
The witnesses return.
Within 5 s, writes resume.
Within 20 s, the panel is the witnesses.
