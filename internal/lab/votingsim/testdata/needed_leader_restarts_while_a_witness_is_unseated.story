# The follower cannot hear the only witness. Another returns, the first loses its seat,
# and the leader restarts at each step of that.
The cluster is down to ash, dal and den. Ash takes the lead.
Dal is cut off from den. 15 s pass. Ash leads.
Nyc returns.
At every step of the change:
For 2 rolls of the dice:
Ash restarts.
Writes resume as promised.
