# The two went on for a moment without the third. Its disk is intact, but no log has those writes, and it says so too.
The cluster is down to ash, chi, dal and the witnesses.
Chi takes the lead.
The disks of ash and chi are backed up. 2 s pass.
Dal is isolated. 1 s passes.
Ash and chi die at once.
Ash and chi return on the backup. 5 s pass.
The network heals.
For 10 s, nothing is answered.
Dal refuses with "or else takes `holdout recover`".
An operator forces a recovery from dal.
The cluster recovers.
