# Labels reach the hosts at different times, and leaders with different layouts take turns.

The cluster is down to ash, chi, dal and the witnesses.
Ash and chi are labelled as one region.
For every one of ash and dal, called X:
X learns the layout. X takes the lead. Within 2 s, two sites vote. Dal votes.
Call the followers Y. Y takes the lead. For 8 s, writes never pause for more than 500 ms. Three sites vote.
Everyone learns the layout. Within 2 s, two sites vote.
Dal dies. Within 10 s, only ash and chi vote. The panel has two votes.
The labels are removed. Everyone learns the layout. Within 2 s, the panel has one vote or none.
Dal returns. Within 15 s, three sites vote.
