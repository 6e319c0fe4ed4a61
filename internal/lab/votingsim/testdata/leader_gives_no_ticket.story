# A leader heeds no heartbeat, so nothing would void a ticket that it gave. With sea's ticket,
# chi would stand and get dal's vote. Dal forgets it, and sea clears dal. If sea then
# completed chi's quorum, dal would be free to elect another site in the same term.
Leadership moves for speed after 60 min. A silent host is dropped after 60 s.
The cluster starts. Sea takes the lead.
The clients stop. 300 ms pass. The disk of dal is backed up.
Pre-votes from the sites but chi to everyone are lost.
Vote requests from chi to the sites but dal are lost.
Heartbeats and appends from chi to everyone are lost.
Heartbeats from sea to chi and dal are lost.
Up to 3 s pass, until dal has voted for chi. 20 ms pass.

Messages from chi to ash, dal and sjc are lost. Dal returns on the backup.
Heartbeats from sea to dal get through.
Within 500 ms, dal is clean.

Vote requests from chi to sea get through. 200 ms pass.
Messages from sea to ash, dal and sjc are lost.
Pre-votes from ash to dal and sjc get through.
Within 4 s, ash is elected. 1 s passes.
The cluster recovers.
