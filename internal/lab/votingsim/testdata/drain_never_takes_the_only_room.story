# The other voter's disk fills while a drain waits for that voter's copy. The drained
# site stays, and goes only once the other has room again.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Ash is drained. Chi loses a store. The stores of chi run short of space.
For 5 s, ash votes.
The stores of chi recover.
For 20 s, ash votes.
The stores of chi get more space.
Within 5 s, only chi votes.
