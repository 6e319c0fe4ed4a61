# The backlog takes a few seconds to send. If the leader sent it again each time
# that it wondered where the follower was, the copies would fill the link for minutes.
Each write has 1000 bytes.
The cluster starts.
Call one of the followers X.
X dies. 10 s pass.
The clients stop.
The links from X to the sites carry 0.2 Mbit/s.
X returns.
Within 5 s, X has every acknowledged write.

The clients carry on. Within 1 s, writes resume.
Within 1 s, X has every acknowledged write.
