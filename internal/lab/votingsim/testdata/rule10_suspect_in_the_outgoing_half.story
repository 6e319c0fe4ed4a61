# Only chi knows that dropping dal has begun. It dies; ash and dal elect under the
# old set; dal dies and ash forgets. All of the incoming half then answers chi.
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
For 5 s, writes are refused.
The cluster recovers.
