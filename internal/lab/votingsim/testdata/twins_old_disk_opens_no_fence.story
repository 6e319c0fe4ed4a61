# A forced recovery has told nyc and den, which is most of the panel. To the old era, those are as good as dead.
# Then nyc goes back to a disk from before, and with lax and either twin it would be a quorum.

Ash and chi share a region. The cluster starts. The only sites left are ash and chi.
The disk of nyc is backed up.
Nyc and den die at once.
Either nothing happens, or lax restarts, or ash and chi restart.
2 s pass. Nyc returns on the backup.
For 10 s, nothing is answered.
