# Every other voter lags, so the fault is the leader's. They do not pass the limit at the
# same moment: at four sites it could drop the first two, with the panel to break the tie.
Either the cluster is down to 4 sites and three witnesses, or the cluster is down to 3 sites and three witnesses, or the cluster starts.
For every one of the voters, called L:
L takes the lead. Call the followers F. Call one of F X. We start counting.
Each write has 10000 bytes.
The links from L to the sites but X carry 0.1 Mbit/s. 400 ms pass.
The link from L to X carries 0.1 Mbit/s.
Within 4 s, one of F leads.
L has not said "proposing: dropped".
Within 2 s, writes resume.
Within 5 s, only F vote.
For 20 s, L does not lead.
