# Heartbeats that asked for short promises arrive after the leader has begun to count on long ones.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead. The clients stop. 300 ms pass.
Heartbeats from chi to everyone are held back. 70 ms pass. Heartbeats from chi to everyone get through.
Heartbeat replies from everyone to chi are lost. 350 ms pass. Heartbeat replies from everyone to chi get through.
1 s passes. Chi still leads.
Round trips from everyone to everyone take 2 ms. 200 ms pass.
What was held back arrives.
Messages from chi to everyone are lost. Messages from everyone to chi are lost.
Within 2 s, one of the sites but chi leads.
