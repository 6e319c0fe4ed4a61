# All links between sites are too thin, so each leader is jammed in its turn. The third must keep the lead.
Either the cluster is down to 3 sites and three witnesses, or the cluster is down to 4 sites and three witnesses, or the cluster starts.
Each write has 10000 bytes.
The links from the sites to the sites carry 0.1 Mbit/s.
Within 20 s, one of the sites has said "keeps the lead".
Call the leader L.
For 8 s, L still leads.
