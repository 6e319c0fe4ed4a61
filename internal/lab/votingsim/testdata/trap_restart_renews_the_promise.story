# Ash hears no heartbeats and keeps standing. The three on whom the lease rests
# restart together. They cannot remember their promise, so they make it again.
The election timeout is 1.2 s.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats from chi to ash are lost. 2 s pass.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
The clock of chi falls behind 500 ms.
Dal, sjc and sea restart.
Within 4 s, one of the sites but chi leads.
