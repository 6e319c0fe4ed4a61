# Twins whose links fail in turn do not pass their vote to and fro.

Ash and chi share a region. The cluster starts. The only sites left are ash, chi and dal.
Dal takes the lead. Dal is told to keep the lead. We start counting.
The link from ash to nyc flaps, 3 s down and 3 s up. 3 s pass. The link from chi to nyc flaps, 3 s down and 3 s up.
For 1 min, writes never pause for more than 500 ms.
The voting set has changed at most one time.
