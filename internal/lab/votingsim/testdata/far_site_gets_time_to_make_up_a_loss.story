# Over a long link, Raft takes a second to find out what was lost and send it again.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
For 8 rolls of the dice:
Round trips from ash to chi take 300 ms. 5 s pass. We start counting.
Appends from chi to ash are lost. 900 ms pass. Messages flow again. 5 s pass.
The voting set has changed at most 0 times.
