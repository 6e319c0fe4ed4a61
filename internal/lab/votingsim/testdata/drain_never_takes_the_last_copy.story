# The other voter's copy gets a hole just as the drain is asked for. The drained
# site stays, and goes only once the other is whole again.
The cluster is down to ash, chi and the witnesses. Chi takes the lead.
Ash is drained. Chi loses a store.
For 20 s, ash votes.
The stores of chi recover.
Within 5 s, only chi votes.
