# TCP turns a lost packet into a gap, and a lost repeat into a longer one. A gap that is
# not far longer than the recent ones costs no copy, nor does a short one on a sound link.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi and the witnesses. Chi takes the lead. We start counting.
Messages from ash to chi are held back. 400 ms pass. Messages flow again. 5 s pass.
Messages from ash to chi are held back. 800 ms pass. Messages flow again. 5 s pass.
The voting set has changed at most 0 times.
