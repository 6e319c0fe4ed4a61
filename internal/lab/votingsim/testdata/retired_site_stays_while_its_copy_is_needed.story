# The only other voter goes back to an old disk while a retired site is being voted out. That site is
# elected, and finishes the change. Its copy is now the only one, so it must still be sent the log.
Logs keep only 16 entries.
The cluster is down to sjc, sea and den. Sjc takes the lead.
The disk of sjc is backed up. 10 s pass.
Sea is retired. Everyone learns the layout.
Within 2 s, a change is half done. Within 100 ms, sea knows the seating.
Sjc returns on the backup.
Within 10 s, only sjc votes.
For 500 ms, sjc has not said "left for good".
Within 10 s, every voter can make itself whole. Within 1 s, sea is gone.
