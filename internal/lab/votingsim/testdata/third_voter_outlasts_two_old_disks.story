# Two of three go back to old disks while the third is cut off. It has all that was acknowledged, and needs no operator.
The cluster is down to ash, chi, dal and the witnesses.
The disks of ash and chi are backed up. 2 s pass.
The clients stop. 300 ms pass.
Ash and chi die at once. Dal is isolated.
Ash and chi return on the backup.
For 10 s, nobody leads.
The network heals. The clients carry on.
Within 5 s, dal leads.
The cluster recovers.
