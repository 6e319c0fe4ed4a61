# A follower that could not outlive the leader gives its vote to a twin that could.

Ash and chi share a region. The cluster starts. The only sites left are ash, chi and dal.
Dal takes the lead. Dal is told to keep the lead. 5 s pass. We start counting.
Either ash is cut off from nyc and den, or ash loses a store.
For 14 s, writes never pause for more than 400 ms. Only chi and dal vote.
Dal dies. Within 2 s, writes resume.
