# The leader commits with the panel while half the sites are gone. The judge counts
# the copies of each entry as it is released, through both halves of the shrink.
For every N of 2 and 4:
The cluster is down to N sites and three witnesses.
Each entry point sends a request every 20 ms.
If the voters are at least four, then call two of the followers X.
If the voters are fewer than four, then call one of the followers X.
X die at once.
Writes resume as promised.
