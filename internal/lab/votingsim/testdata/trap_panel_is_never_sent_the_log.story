# To Raft the panel is a voter that acknowledges nothing for a long time, and falls
# behind the start of the log. It must get no snapshots, and must still break a tie.
Logs keep only 16 entries.
For every N of 1, 2 and 4:
The cluster is down to N sites and three witnesses.
Appends and snapshots from the sites to the witnesses are held back.
10 s pass.
If the voters are at least two, then call one of the followers X.
If the voters are at least two, then X dies.
Writes resume as promised.
Nothing has been held back.
