# Ash ends the growth, and then drops chi, which never hears of either. Nyc loses its disk.
# Chi is clean, and the last site of one half. But the new disk must not give it the other.
The cluster is down to chi and nyc. Ash returns.
Within 10 s, a change is half done.
Append replies from ash to chi are lost. 100 ms pass.
Commit notices from ash to chi are lost. Pre-votes from chi to everyone are lost. Heartbeats from chi to everyone are lost.
Within 5 s, ash is elected.
Within 1 s, a change is complete.
Chi is isolated.
Within 5 s, only ash votes. Within 1 s, writes resume.
Ash dies. Nyc returns on an empty disk. 1 s passes. The network heals.
Chi is clean. Chi does not know the seating.
For 10 s, nothing is answered.
# Not even once it is no suspect: an operator's word gives no disk a seat.
An operator looks at nyc. The operator vouches for nyc.
For 10 s, nothing is answered.
