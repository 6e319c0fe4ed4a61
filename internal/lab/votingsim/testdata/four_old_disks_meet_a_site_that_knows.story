# Four of five are a quorum by any test, but the fifth knows better, though it has restarted too.
The cluster is down to the sites.
The disks of ash, chi, dal and sjc are backed up. 2 s pass.
The sites die at once.
Pre-votes from sea to everyone are lost.
Ash, chi, dal and sjc return on the backup. Sea returns.
For 10 s, nobody leads.
Messages flow again.
Writes resume as promised.
The cluster recovers.
