# With the panel in every quorum, no suspect is the only link to an earlier one.
For every N of two, three:
The cluster is down to N sites and three witnesses. Call the voters L.
For every one of the voters, called X:
Either L lose power and then L but X return, or X returns on an empty disk and then L but X restart.
Within 10 s, writes resume.
The cluster recovers.
