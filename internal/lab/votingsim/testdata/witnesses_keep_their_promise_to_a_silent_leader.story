# While heartbeats arrive, they void every ticket. When they stop, only the panel's
# promise keeps the two that never heard them from electing within the lease.
The election timeout is 1.2 s. Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal, sjc and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats from chi to ash and dal are lost. Pre-votes from ash and dal to everyone are lost.
1.5 s pass.
Messages from chi to everyone are lost. 50 ms pass.
Pre-votes from ash to everyone get through.
Within 3 s, one of ash and sjc leads.
