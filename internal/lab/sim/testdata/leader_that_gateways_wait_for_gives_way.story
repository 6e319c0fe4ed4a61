# Its followers keep up with the little that arrives, so only the gateways' word shows the fault.
# Idle, its links look sound again, and yet the lead must not come straight back.
The cluster starts.
Call the leader L.
Gateways wait 2 s for L.
Within 5 s, one of the sites but L leads.
For 1 min, L does not lead.
