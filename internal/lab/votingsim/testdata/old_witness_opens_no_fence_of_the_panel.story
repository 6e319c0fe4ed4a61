# A forced recovery has told nyc and den, which is most of the panel. To the old era, those are as good as dead.
# Then nyc goes back to a disk from before, and with chi and lax it would be a quorum.
The cluster is down to chi and the witnesses.
The disk of nyc is backed up.
Nyc and den die at once.
Either nothing happens, or lax restarts, or chi restarts.
2 s pass. Nyc returns on the backup.
For 10 s, nothing is answered.
