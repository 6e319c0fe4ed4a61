# Raft would let a lone voter answer on its own word. The last site must not: only
# the panel can tell that its disk has gone back.
The cluster is down to chi and the witnesses.
The disk of chi is backed up.
Within 1 s, writes go on.
Chi returns on the backup.
Either nothing happens, or chi is cut off from the witnesses.
For 5 s, nobody leads.
