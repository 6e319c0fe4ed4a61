# With one voter left, a copy in another region is worth more than its own twin.

Ash and chi share a region. Dal and sjc share a region. The cluster starts.
The only sites left are ash, chi, dal and sjc. Only ash and dal vote.
Ash takes the lead. Ash is told to keep the lead. 6 s pass.
Dal dies. For 2 s, chi does not vote. Only ash and sjc vote.
