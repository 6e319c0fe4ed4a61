# The leader loses two of four at once, so writes wait for them. Sjc still hears both,
# so the lead must move there before anybody is dropped.
The cluster is down to ash, chi, dal, sjc and the witnesses. Chi takes the lead.
Chi is told to keep the lead. 6 s pass. We start counting.
Chi is cut off from ash and dal.
Within 3 s, sjc leads. 3 s pass.
The voting set has changed at most 0 times.
