# A deposed leader's last entries are overwritten, and then come back with an old
# disk. The new leader believes that it holds the right ones, and says to commit.
Leadership moves for speed after 60 min.
The cluster is down to ash, chi, dal and the witnesses. Chi takes the lead.
Messages from chi to the sites are lost. Messages from the sites to chi are lost.
The leader takes 50 writes, 1,000 a second.
The clients stop. 100 ms pass. The disk of chi is backed up.
Within 2 s, there is a new election.
Messages flow again. 1 s passes.
Chi returns on the backup.
Chi catches up.
The cluster recovers.
