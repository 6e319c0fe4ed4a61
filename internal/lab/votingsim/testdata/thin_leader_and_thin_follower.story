# The leader's links to the entry points are thin, and so are a follower's to the sites. Only that follower loses its vote.
The cluster starts.
Call the leader L. Call one of the followers X.
Each write has 10000 bytes.
The links from X to the sites carry 0.1 Mbit/s.
The links from L to the entry points carry 0.1 Mbit/s.
Within 6 s, X is voted out.
One of the sites but L and X leads.
For 20 s, four sites vote.
