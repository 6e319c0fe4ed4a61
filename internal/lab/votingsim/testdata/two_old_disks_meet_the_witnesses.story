# At three sites the panel has no vote, but it knows how far the log got.
The cluster is down to ash, chi, dal and the witnesses.
The disks of ash and chi are backed up. 2 s pass.
Dal dies. Within 5 s, only ash and chi vote. 2 s pass.
Ash and chi die at once.
Either nothing happens, or the witnesses restart, or the witnesses are isolated.
Ash and chi return on the backup. Dal returns.
For 2 s, nothing is answered. The network heals.
For 10 s, nothing is answered.
Dal refuses with "dal is behind what nyc, den, lax has seen".
The witnesses die.
For 10 s, nothing is answered.
An operator forces a recovery from dal.
The cluster recovers.
