# The last site may restart while a witness is away, but not on an old disk.
The cluster is down to chi and the witnesses.
Each entry point sends a request every 10 ms. The disk of chi is backed up.
For every one of the witnesses, called X:
# The last writes are recorded by X and only one other.
For every one of the witnesses but X, called Y:
Y is cut off from chi. 500 ms pass.
Chi and X die at once. The network heals. 2 s pass. Chi returns on the backup.
For 10 s, nothing is answered.
