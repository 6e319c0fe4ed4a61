# A pause has made the leader ask for long promises. Those on whom its lease rests restart,
# and cannot remember how long a promise they gave.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead.
Round trips from chi to everyone take 100 ms. 1 s passes.
Heartbeat replies from everyone to chi are held back. 400 ms pass. Messages flow again. 1 s passes.
Chi still leads. The clients stop. 300 ms pass.
Round trips from everyone to everyone take 2 ms.
Heartbeats from chi to ash are lost. 2 s pass.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
Dal, sjc and sea restart.
Within 4 s, one of the sites but chi leads.
