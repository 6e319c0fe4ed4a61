# Found by the Spin model. Chi stands and gets dal's vote. Dal forgets it, and the
# old leader, sea, vouches for dal. If sea then completes chi's quorum, dal is clean
# and free to elect another site in the same term.
The election timeout is 1.2 s.
Leadership moves for speed after 60 min.
The cluster starts. Sea takes the lead.
The clients stop. 300 ms pass. The disk of dal is backed up.
Heartbeats from sea to ash, chi and dal are lost. The clock of sea falls behind 500 ms.
Pre-votes from the sites but chi to everyone are lost.
Vote requests from chi to the sites but dal are lost.
Heartbeats and appends from chi to everyone are lost.
Within 2 s, chi stands for election. Within 100 ms, dal has voted for chi. 20 ms pass.

Messages from chi to ash, dal and sjc are lost. Dal returns on the backup.
Heartbeats from sea to ash and dal get through.
Within 500 ms, dal is clean.

# Sea is asked while it leads, or once it has heard of chi's term and stopped.
Either nothing happens, or heartbeats from sea to chi get through and then within 200 ms, sea steps down.
Vote requests from chi to sea get through. 200 ms pass.
Heartbeats from sea to chi get through.
Messages from sea to ash, dal and sjc are lost.
Pre-votes from ash to dal and sjc get through.
Within 4 s, ash is elected. 1 s passes.
The cluster recovers.
