# From two sites to three, the leader dies. Ash knows that the growth is committed,
# so it needs dal's vote. Dal has the longer log, but believes that it is a learner.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Dal returns.
Within 15 s, a change is proposed.
Commit notices from chi to dal are lost. Later entries from chi to ash are lost.
The leader takes 2 writes, 200 a second.
Within 1 s, a change is half done. Within 1 s, ash knows the seating.
Dal does not know the seating.
Chi dies.
Writes resume as promised.
