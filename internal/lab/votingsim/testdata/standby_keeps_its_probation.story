# A standby that has long been healthy votes as soon as its region is the last. Making way for another region is held against nobody.

Ash and chi share a region. The cluster starts. The only sites left are ash, chi and dal.
Ash takes the lead. Ash is told to keep the lead.
We start counting. 6 s pass. Ash has not said "took back".
Dal dies. Within 1.5 s, only ash and chi vote.
3 s pass. Dal returns. Within 10 s, only ash and dal vote. 300 ms pass.
Dal dies. Within 1.5 s, only ash and chi vote.
