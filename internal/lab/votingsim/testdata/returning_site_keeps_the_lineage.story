# A site that starts over from a snapshot must know each earlier term and its mark, as the judge checks.
Logs keep only 16 entries.
The cluster starts. 2 s pass.
Call the leader A. A dies.
Writes resume as promised. 5 s pass.
A returns on an empty disk.
Within 15 s, A has a seat for its new disk.
Within 1 s, A has every acknowledged write.
