# The headline: sites die one at a time until one is left, writes never stop for
# long, and the cluster grows back by itself.
The cluster starts.
For every order of the sites, called A, B, C, D and E:

A dies. For 15 s, writes never pause for more than 3 s. Only B, C, D and E vote.
B dies. For 15 s, writes never pause for more than 3 s. Only C, D and E vote.
C dies. For 15 s, writes never pause for more than 3 s. Only D and E vote.
D dies. For 15 s, writes never pause for more than 3 s. Only E votes.

# Even the last site may restart, since the panel shows that its disk is current.
E restarts. Within 3 s, writes resume.

The dead return. Within 20 s, five sites vote.
Within 1 s, the sites have every acknowledged write.
