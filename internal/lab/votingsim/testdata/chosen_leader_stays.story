# Sea is the slowest place to lead from. It keeps the lead if it is told to, but
# not against a graver reason than speed.
The cluster starts. Sea takes the lead. Sea is told to keep the lead.
For 1 min, sea still leads.
Either sea is told that the lead may move, or sea is cut off from nyc, or sea loses a store.
Within 15 s, chi leads.
