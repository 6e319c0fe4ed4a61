# Dal's disk is slow, but not so slow that it is voted out. When the leader dies,
# dal's vote is needed, and takes longer to sync than one round of an election lasts.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
For every D of 600 ms, 900 ms and 1.1 s:
For 8 rolls of the dice:
The clients stop. 300 ms pass.
The disk of dal takes D to sync.
Either chi dies, or the living restart.
The clients carry on.
Writes resume as promised.
