# Chi is the best place to lead from. While its stores fill their caches, speed is
# no reason to move there, for they could not carry the reads.
The cluster starts. Sea takes the lead. Sea is told to keep the lead.
The stores of chi are cold. Sea is told that the lead may move.
Within 15 s, dal leads.
# For the first ten of these minutes, no second move for speed is allowed in any case.
For 11 min, dal still leads.
The stores of chi recover.
Within 15 s, chi leads.
