# A new cluster begins with one voter for each region, or with both twins of its only one.

Ash and chi share a region. Dal, sjc and sea share a region.
Either the cluster starts and then only ash and dal vote,
  or the cluster is founded without dal, sjc and sea and then only ash and chi vote and then the panel has two votes.
The voting set has changed at most 0 times.
