# Sites that were only cut off have not restarted, so any majority of them will do.
The cluster starts.
For every three of the sites, called X:
For every one of X, called A:
X are cut off from everyone.
For 10 s, writes are refused.

The links from A to everyone but X heal.
Within 4 s, writes resume.
Within 5 s, three sites vote.
The cluster recovers.
