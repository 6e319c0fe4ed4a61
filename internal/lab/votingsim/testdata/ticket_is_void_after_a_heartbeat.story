# Chi stands on the tickets of ash and dal, gets dal's vote, and is frozen. Dal forgets its
# vote, and the old leader, sea, clears it with the help of ash, and commits without ash.
# When chi wakes, its clock says that no time has passed, and ash is free to vote.
Leadership moves for speed after 60 min.
The cluster starts. Sea takes the lead.
The clients stop. 300 ms pass. The disk of dal is backed up.
Pre-votes from the sites but chi to everyone are lost. Messages from chi to sjc and sea are lost.
Vote requests from chi to ash are held back.
Messages from sea to ash and chi are lost.
Sea is frozen. 50 ms pass. Either nothing happens, or ash restarts and then an operator looks at ash and then the operator vouches for ash.
Within 3 s, chi stands for election. Within 100 ms, dal has voted for chi. 20 ms pass.

Chi is frozen. Vote requests from chi to dal are lost. Dal returns on the backup.
Heartbeats from sea to ash get through. The clients carry on. Sea thaws.
Within 1 s, dal is clean. Within 1 s, writes resume.
Sea is frozen. 100 ms pass.
Either nothing happens, or ash restarts and then an operator looks at ash and then the operator vouches for ash.
2 s pass.

Vote requests from chi to ash get through. What was held back arrives. Chi thaws.
2 s pass.
The cluster recovers.
