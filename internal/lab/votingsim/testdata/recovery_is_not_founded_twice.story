# The founder's disk was copied just before the recovery, and comes back long after it.
The cluster is down to ash, chi, dal and the witnesses. 1 s passes.
The voters die at once. Sea returns. 1 s passes. The disk of sea is backed up.
An operator forces a recovery from sea.
The cluster recovers.
Sea is isolated. Sea returns on the backup.
For 10 s, sea is not elected.
The cluster recovers.
