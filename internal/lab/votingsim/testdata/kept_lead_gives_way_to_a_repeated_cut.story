# An operator's wish holds the lead against speed alone. A move that has been damped is late, but it comes.
The cluster starts. 10 s pass.
Call the leader L.
L is cut off from nyc. Within 3 s, one of the sites but L leads.
The network heals. 5 s pass. L takes the lead. 1 s passes.
L is cut off from nyc. Within 3 s, one of the sites but L leads.
The network heals. 5 s pass. L takes the lead. 1 s passes.
L is told to keep the lead.
L is cut off from nyc.
Within 32 s, one of the sites but L leads.
