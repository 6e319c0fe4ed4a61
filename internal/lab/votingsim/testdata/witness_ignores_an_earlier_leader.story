# Heartbeats of a leader that has resigned reach the panel late. They must not take
# the place of its promise to the present one, which ash is waiting to see end.
The election timeout is 1.2 s.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal, sjc and the witnesses. Ash takes the lead.
Heartbeats from ash to the witnesses are held back. 200 ms pass.
Chi takes the lead.
The clients stop. 300 ms pass.
Heartbeats from chi to ash and dal are lost. Pre-votes from dal to everyone are lost.
2 s pass.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
The clock of chi falls behind 500 ms. 50 ms pass.
Heartbeats from ash to the witnesses get through. What was held back arrives.
Within 3 s, one of ash and sjc leads.
