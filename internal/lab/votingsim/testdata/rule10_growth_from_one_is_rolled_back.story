# The last site takes a second one back while the panel hears nothing. The newcomer
# dies, and the first returns from before the growth. Had the two acknowledged
# anything by themselves, nobody would be left to say so.
The cluster is down to chi and the witnesses.
Ash returns. 3 s pass.
The clients stop. 300 ms pass. The disk of chi is backed up.
Within 10 s, a change is proposed.
Heartbeats from chi to the witnesses are lost. The clients carry on.
1 s passes.
Ash dies. Chi returns on the backup. Messages flow again.
Writes resume as promised.
The cluster recovers.
