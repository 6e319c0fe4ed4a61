# Late answers make the leader ask for longer promises, but nobody hears it ask.
# The answers that then arrive are to heartbeats that asked for short ones.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead. The clients stop.
Round trips from everyone to everyone take 2 ms. 300 ms pass.
Heartbeat replies from sjc and sea to chi are held back.
Heartbeat replies from ash and dal to chi are lost. 400 ms pass.
Heartbeat replies from ash and dal to chi get through. Within 100 ms, chi leads.
Messages from chi to everyone are lost. 80 ms pass.
Heartbeat replies from sjc and sea to chi get through. What was held back arrives.
Within 2 s, one of the sites but chi leads.
