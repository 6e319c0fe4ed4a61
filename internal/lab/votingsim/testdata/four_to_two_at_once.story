# Half of the voters vanish together. The panel breaks the tie, and since each
# acknowledged write was on three of the four, the two that are left have them all.
The cluster starts.
For every one of the sites, called X:
X dies. Within 5 s, four sites vote. 5 s pass.

For every two of the voters, called Y:
Y die at once.
For 10 s, writes never pause for more than 3.5 s.
Only the sites but X and Y vote.
The cluster recovers.
