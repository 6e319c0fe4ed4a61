# The witnesses' disks stall, and they lose power. The last site then goes back to
# an old disk. That is one old disk, so it must not cost an acknowledged write.
The cluster is down to chi and the witnesses.
For 4 rolls of the dice:
The clients stop. 300 ms pass.
The disk of chi is backed up. The disks of the witnesses stall.
The clients carry on. 1 s passes.
Chi returns on the backup. The witnesses restart. The disks of the witnesses recover.
4 s pass.
