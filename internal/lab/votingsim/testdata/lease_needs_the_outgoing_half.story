# From two sites to three, the leader keeps only the newcomer: most of the incoming
# half. Ash has not heard of the change, and the panel elects it under the old set.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Dal returns. 3 s pass. The clients stop.
Within 15 s, a change is proposed.
Commit notices from the sites to ash are lost.
Within 1 s, a change is half done.
Messages from chi to ash and the witnesses are lost. Messages from dal to the witnesses are lost.
Within 3 s, ash is elected.
Messages flow again. Chi is isolated.
Within 3 s, one of ash and dal leads.
