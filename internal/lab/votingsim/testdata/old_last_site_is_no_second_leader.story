# Chi was the last site once. It returns on its disk of that time, long after the cluster has grown back.
Either the cluster is down to chi, or the cluster is down to chi and nyc.
The disk of chi is backed up.
The cluster recovers.
Chi dies. Within 5 s, chi is voted out. 2 s pass.
Either chi is isolated, or chi and nyc are isolated.
Chi returns on the backup.
For 3 s, chi is not elected. Chi restarts.
For 3 s, chi is not elected. Chi restarts.
For 3 s, chi is not elected.
Within 1 s, writes go on.
The cluster recovers.
