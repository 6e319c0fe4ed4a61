# A forced recovery has told nyc and den, or chi and den. To the old era, those are as good as dead.
# Then one of them goes back to a disk from before, and with the third it would be a quorum.
# Three witnesses have a narrower rule: see last_site_restarts_beside_two_of_three_witnesses.
The cluster is down to chi, nyc and den.
The disks of chi and nyc are backed up.
Either call nyc A, or call chi A.
A and den die at once.
2 s pass. A returns on the backup.
For 10 s, nothing is answered.
