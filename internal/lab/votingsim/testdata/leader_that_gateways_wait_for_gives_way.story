# Its followers keep up with the little that arrives, so only its links to the entry points show the fault.
# The lead must not come back once they are idle.
The cluster starts.
Call the leader L.
Each write has 10000 bytes.
The links from L to the entry points carry 0.1 Mbit/s.
Within 5 s, one of the sites but L leads.
For 1 min, L does not lead.
