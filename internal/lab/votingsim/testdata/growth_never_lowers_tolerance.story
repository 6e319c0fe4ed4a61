# Two sites and a panel survive either loss. A third returns that hears only the leader.
# If it were taken back, the leader would be indispensable.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Dal is cut off from ash. Dal returns.
For 30 s, two sites vote.
The leader dies.
Writes resume as promised.
