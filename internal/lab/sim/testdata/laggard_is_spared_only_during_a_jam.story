# A leader whose own links are full drops nobody for lag. That ends with the jam.
The cluster starts.
Call the leader L. Call one of the followers X.
Each write has 10000 bytes.
The links from X to the sites carry 0.1 Mbit/s.
Batches take 1 s to reach L.
For 4 s, X still votes.
Batches take 0 s to reach L.
Within 2 s, X is voted out.
L still leads.
