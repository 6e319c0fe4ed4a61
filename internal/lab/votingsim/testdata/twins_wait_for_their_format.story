# Release 1.1.0 cannot read the panel's second vote.

The format is 6. Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
For 2 s, the panel has one vote or none.
The format is raised. Everyone learns the layout. Within 1 s, the panel has two votes.
