# An emptied last witness strands no change to or from the last site.
The cluster is down to chi and nyc.
Either ash returns, or den returns, or ash returns and then within 10 s, two sites vote and then 1 s passes and then ash is drained.
At every step of the change:
Nyc returns on an empty disk.
Writes resume as promised.
Within 15 s, nyc has a seat for its new disk.
