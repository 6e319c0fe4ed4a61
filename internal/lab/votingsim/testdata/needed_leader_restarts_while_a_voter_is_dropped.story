# Two followers cannot hear each other. A witness returns, which makes it worth dropping one
# of them, and the leader restarts at each step of that.
The cluster is down to chi, sjc and sea. Chi takes the lead.
Sjc is cut off from sea. 15 s pass. Chi leads.
Nyc returns.
At every step of the change:
For 2 rolls of the dice:
Chi restarts.
Writes resume as promised.
