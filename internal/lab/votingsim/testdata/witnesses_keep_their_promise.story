# Two of four hear no heartbeats and keep standing. The leader's lease rests on the
# other two, and on the panel.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal, sjc and the witnesses. Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats from chi to ash and dal are lost. Pre-votes from dal to everyone are lost.
Up to 3 s pass, until ash stands for election.
Messages from everyone to chi are lost.
Within 3 s, one of ash and sjc leads.
