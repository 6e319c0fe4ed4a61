# A forced recovery has told nyc and den, or chi and den. To the old era, those are as good as dead.
# Then one of them goes back to a disk from before, and with lax it would be a quorum.
# Format 7 has a narrower rule: see last_site_restarts_beside_two_of_three_witnesses.
The format is 6.
The cluster is down to chi and the witnesses.
The disks of chi and nyc are backed up.
Either call nyc A, or call chi A.
A and den die at once.
Either nothing happens, or lax restarts.
2 s pass. A returns on the backup.
For 10 s, nothing is answered.
