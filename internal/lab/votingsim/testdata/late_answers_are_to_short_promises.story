# Answers are late, so the leader asks for longer promises, but nobody hears it ask.
# The answers that then arrive are to heartbeats that asked for short ones.
Leadership moves for speed after 60 min.
The cluster starts. Chi takes the lead. The clients stop.
Round trips from everyone to everyone take 2 ms. 300 ms pass.
Heartbeat replies from everyone to chi are held back. 70 ms pass.
Messages from chi to everyone are lost. 120 ms pass.
Heartbeat replies from everyone to chi get through. What was held back arrives.
Within 2 s, one of the sites but chi leads.
