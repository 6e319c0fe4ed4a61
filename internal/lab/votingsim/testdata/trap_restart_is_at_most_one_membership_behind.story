# Two changes follow each other while dal's disk is slow, so that it syncs several
# entries at a time. The commit index reaches the disk with them, never after.
The cluster starts. Chi takes the lead.
For every D of 50 ms, 200 ms and 600 ms:
The disk of dal takes D to sync.
Sea dies. 300 ms pass. Sjc dies.
For 4 s, the sites would restart at most one membership behind.
Three sites vote.
The living restart.
Writes resume as promised.
