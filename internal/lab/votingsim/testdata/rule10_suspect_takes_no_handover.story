# A handover skips the pre-vote. Ash wins a term without it, forgets that, and only
# then gets the word to take over. It would win the same term again.
The cluster starts. Chi takes the lead.
The clients stop. 300 ms pass. The disk of ash is backed up.
Takeovers from chi to ash are held back.
Pre-votes from the sites but ash to everyone are lost. Pre-votes from ash to chi are lost.
Heartbeats and appends from ash to everyone are lost.
Chi is asked to hand over to ash.
Within 2 s, ash is elected. 100 ms pass.
Pre-votes from ash to everyone are lost. Ash returns on the backup. 1.5 s pass.
Takeovers from chi to ash get through. What was held back arrives.
1 s passes.
Ash is not elected.
The cluster recovers.
