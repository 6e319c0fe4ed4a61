# Chi sleeps through a forced recovery that tells nyc and den, and through nyc's return on a disk from before.
The cluster is down to chi and the witnesses.
The disk of nyc is backed up.
Chi is frozen. Nyc and den die at once. 2 s pass.
Nyc returns on the backup. 2 s pass.
Chi thaws.
For 10 s, nothing is answered.
