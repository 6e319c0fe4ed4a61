# All links between sites are too thin, so only one site by itself can serve the demand.
Either the cluster is down to 3 sites and three witnesses, or the cluster is down to 4 sites and three witnesses, or the cluster starts.
Each write has 10000 bytes.
We start counting.
The links from the sites to the sites carry 0.1 Mbit/s.
Within 20 s, one site votes.
Call the leader L.
For 8 s, L still leads.
The leader has changed at most two times.
Within 1 s, writes resume.
