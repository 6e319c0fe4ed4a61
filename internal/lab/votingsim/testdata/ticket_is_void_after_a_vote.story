# To be elected clears a suspect too. Chi has stood in vain, so its term is ahead. It gets
# dal's vote, and is frozen. Dal forgets that, wins an earlier term with the vote of ash, and
# commits without ash, which has heard no heartbeat since it gave chi its ticket.
Leadership moves for speed after 60 min.
The cluster starts. Sea takes the lead. Sjc takes the lead. Sea takes the lead.
The clients stop. 300 ms pass. The disk of dal is backed up.
Pre-votes from the sites but chi to everyone are lost. Messages from chi to sjc and sea are lost.
Vote requests from chi to ash and dal are lost.
Sea restarts. An operator looks at sea. The operator vouches for sea.
Within 3 s, chi stands for election. Within 5 s, chi stands for election.
Vote requests from chi to dal get through. Within 200 ms, dal has voted for chi. 20 ms pass.

Chi is frozen. Messages from chi to dal are lost. Dal returns on the backup.
Pre-votes from dal to everyone get through. Heartbeats and appends from dal to ash and chi are lost.
Messages from everyone but ash to chi are lost. The clients carry on.
Within 4 s, dal leads. Within 1 s, writes resume.

Vote requests from chi to ash get through. Chi thaws.
2 s pass.
The cluster recovers.
