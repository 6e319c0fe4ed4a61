# The leader's region dies. The new leader has not watched its own twin for long, but has nothing against it.

Ash and chi share a region. The cluster starts. The only sites left are ash, chi and dal.
Dal takes the lead. Dal dies.
Within 2.5 s, only ash and chi vote.
