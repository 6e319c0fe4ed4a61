# The voters split 2|2 or 1|1. Each witness is left with the left side (X), the
# right side (Y), both (B) or neither (Z). The judge sees to it that the two sides
# never both serve.
For every N of 2 and 4:
The cluster is down to N sites and three witnesses.
For every half of the voters, called L:
Call the voters but L R.
For every division of the witnesses into X, Y, B and Z:

L are cut off from R.
X and Z are cut off from R.
Y and Z are cut off from L.
1 s passes.

# A side can go on only if it has most of the panel, and then one of them must.
If X and B are fewer than two, then L do not lead.
If Y and B are fewer than two, then R do not lead.
If X and B are at least two, then within 3 s, writes resume.
If Y and B are at least two, then within 3 s, writes resume.
3 s pass.
If X and B are fewer than two, then L do not lead.
If Y and B are fewer than two, then R do not lead.

The network heals. Within 4 s, writes resume.
