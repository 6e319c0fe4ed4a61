# A suspect takes no stand-in: the lost disk alone could have told that its own is old.
The cluster is down to chi and nyc.
The disk of chi is backed up. 1 s passes.
Either chi restarts, or chi returns on the backup.
Nyc returns on an empty disk.
For 10 s, nothing is answered.
Chi refuses with "holdout vouch chi".
