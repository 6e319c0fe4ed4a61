# Found by the Spin model. Chi stands and gets dal's vote. Dal forgets it, and helps
# the old leader, sea, to commit. Sea then resigns. If that freed ash to complete
# chi's quorum, chi would lead without those entries.
The election timeout is 1.2 s.
Leadership moves for speed after 60 min.
The cluster starts. Sea takes the lead.
The clients stop. 300 ms pass. The disk of dal is backed up.
Heartbeats and appends from sea to ash, chi and dal are lost. The clients carry on.
The clock of sea falls behind 500 ms.
Pre-votes from the sites but chi to everyone are lost.
Vote requests from chi to the sites but dal are held back.
Within 2 s, chi stands for election. Within 100 ms, dal has voted for chi. 20 ms pass.

The clock of chi falls behind 500 ms.
Messages from chi to dal are lost. Dal returns on the backup.
Heartbeats from sea to ash get through. Messages from sea to dal get through.
Within 800 ms, dal is clean.

Heartbeats from sea to chi get through. Within 200 ms, sea steps down. 50 ms pass.
Vote requests from chi to ash get through. What was held back arrives.
100 ms pass.
The cluster recovers.
