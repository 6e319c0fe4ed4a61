# Lax is being unseated, which seats ash. Ash and nyc are most of the new panel,
# and den and lax are most of the old one. Chi does not hear that the change has
# begun, so the new panel alone must not be enough to end it.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi and the witnesses. Ash takes the lead.
The clients stop.
Messages from the sites to lax are lost.
Within 3 s, a change is proposed.
Commit notices and later entries from ash to chi are lost.
Within 1 s, a change is half done. 800 ms pass.
Messages from ash to den are lost. 1 s passes.
Ash dies. Messages from chi to lax get through. The clients carry on.
Within 4 s, chi is elected. 1 s passes.
The cluster recovers.
