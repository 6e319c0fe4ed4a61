# As in rule10_suspect_in_the_outgoing_half, but ash learns of the change by gossip,
# writes it down, and starts again. Its disk now looks current, and still is not.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
The clients stop.
Messages from dal to the sites are lost.
Within 3 s, a change is proposed.
Commit notices from chi to the sites are lost.
Within 1 s, a change is half done. Within 1 s, chi knows the seating.
Chi dies. The disk of ash is backed up.
Messages flow again. Messages from the sites to the witnesses are lost.
Within 4 s, there is a new election. 300 ms pass.
Dal dies. Ash dies. 100 ms pass. Ash returns on the backup. Chi returns.
Messages flow again. The clients carry on.

Within 1 s, ash knows the seating.
For 3 s, writes are refused.
Ash restarts.
For 5 s, writes are refused.
Ash is still suspect.
The cluster recovers.
