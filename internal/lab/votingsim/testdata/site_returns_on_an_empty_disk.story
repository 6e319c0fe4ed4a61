# It has forgotten its votes and its entries, so it is dropped, and joins anew.
# If the others have trimmed their logs, its stores copy from a peer first.
Either nothing happens, or logs keep only 16 entries.
For every N of 2, 3, 4 and 5:
The cluster is down to N sites and three witnesses.
5 s pass.
For every one of the voters, called X:
We start counting.
X returns on an empty disk.
For 4 s, writes never pause for more than 3 s.
X is voted out.
One of the voters has said "enrolled the new disk of X as a learner".

Within 15 s, X has a seat for its new disk.
Within 1 s, X has every acknowledged write.
